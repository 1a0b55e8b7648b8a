/** Creates Iceberg catalogs from their configuration keys. */
package dev.bobbin.connectors.iceberg.config;
