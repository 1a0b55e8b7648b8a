/** Adapts the Iceberg library's types, files, threads and errors for the packages below this one. */
package dev.bobbin.connectors.iceberg;
