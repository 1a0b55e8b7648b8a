package dev.bobbin.connectors.write;

import dev.bobbin.connectors.Table;

/** A write that replaces the files of {@code source}, and must be given exactly its rows, each with its {@link dev.bobbin.connectors.HiddenColumns#LINEAGE} if it has any. */
public record Compaction(WritePlan write, Table source) {}
