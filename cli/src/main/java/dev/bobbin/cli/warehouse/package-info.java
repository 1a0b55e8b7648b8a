/** The commands that prepare the storage of Iceberg catalogs. */
package dev.bobbin.cli.warehouse;
