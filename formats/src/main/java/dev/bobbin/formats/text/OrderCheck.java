package dev.bobbin.formats.text;

import java.util.List;

/**
 * A {@code varchar} part of a column whose inspected values are in the right order as text, but do not show that the later ones are.
 *
 * @param path the indexes of the row fields that lead to the part
 */
public record OrderCheck(List<Integer> path, LocalNotations.Summary inspectedValues) {}
