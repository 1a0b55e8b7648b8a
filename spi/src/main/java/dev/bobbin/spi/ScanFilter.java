package dev.bobbin.spi;

import dev.bobbin.functions.expression.RowSelector;
import java.util.List;

/**
 * One conjunct of a scan's filter.
 *
 * @param columns indexes into the request's columns
 * @param selector takes batches that have exactly these columns
 */
public record ScanFilter(List<Integer> columns, RowSelector selector) {}
