/** One record for each kind of statement, which decides on an update from the catalog's current state. */
package dev.bobbin.connectors.iceberg.change;
