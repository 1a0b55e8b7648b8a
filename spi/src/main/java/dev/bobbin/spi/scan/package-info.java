/** What the scans of all catalogs share: filters, pruning and read-ahead. */
package dev.bobbin.spi.scan;
