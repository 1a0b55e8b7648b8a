/** The catalogs that compute their rows by split: TPC-H, TPC-DS and freight. */
package dev.bobbin.connectors.generator;
