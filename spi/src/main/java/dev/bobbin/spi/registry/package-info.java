/** Finds the connectors on the class path, and creates a node's catalogs from its configuration. */
package dev.bobbin.spi.registry;
