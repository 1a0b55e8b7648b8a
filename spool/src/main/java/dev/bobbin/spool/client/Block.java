package dev.bobbin.spool.client;

import java.nio.ByteBuffer;

/**
 * A verified block.
 *
 * @param objectIndex that of its {@link ObjectRange}
 * @param offset the bytes of the object's earlier blocks in the partitions that are read
 * @param data valid until its window is closed
 */
public record Block(int objectIndex, long offset, int partition, int rowCount, ByteBuffer data) {}
