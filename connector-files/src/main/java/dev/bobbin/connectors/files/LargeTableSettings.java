package dev.bobbin.connectors.files;

import org.jspecify.annotations.Nullable;

/**
 * @param indexLocation the directory of the schema indexes, or null to keep them only in memory
 * @param maxFooterCount the most files of one table or selection whose footers a coordinator holds
 * @param maxSearchedBytes the bytes of a text table, in equal shares from its files, that are searched for later values of the columns that the inspected rows leave open
 */
public record LargeTableSettings(@Nullable String indexLocation, int maxFooterCount, long maxSearchedBytes) {
    public static final LargeTableSettings DEFAULT = new LargeTableSettings(null, 10_000, 128 << 20);
}
