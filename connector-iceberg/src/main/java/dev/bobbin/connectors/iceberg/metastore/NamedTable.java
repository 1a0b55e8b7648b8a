package dev.bobbin.connectors.iceberg.metastore;

import org.apache.iceberg.TableMetadata;

/** A table's current metadata, and the name under which the catalog has it. */
public record NamedTable(QualifiedName name, TableMetadata metadata) {}
