package dev.bobbin.spi.write;

import dev.bobbin.spi.Table;

/** A write that replaces or copies the files of {@code source}, and must be given exactly its rows, each with its {@link dev.bobbin.spi.HiddenColumns#LINEAGE} if it has any. */
public record Compaction(WritePlan write, Table source) {}
