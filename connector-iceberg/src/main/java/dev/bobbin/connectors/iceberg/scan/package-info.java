/** Plans the splits of an Iceberg snapshot and reads their live rows. */
package dev.bobbin.connectors.iceberg.scan;
