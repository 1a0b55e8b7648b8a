/** The Iceberg catalog as the planner and the workers call it. */
package dev.bobbin.connectors.iceberg.catalog;
