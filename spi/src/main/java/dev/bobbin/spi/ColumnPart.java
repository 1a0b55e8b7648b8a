package dev.bobbin.spi;

import java.util.List;

/**
 * A column, or a nested part of it.
 *
 * @param path the indexes of the row fields that lead to the part; the elements of an array and the values of a map add none
 */
public record ColumnPart(String columnName, List<Integer> path) {}
