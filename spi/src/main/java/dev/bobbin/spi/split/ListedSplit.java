package dev.bobbin.spi.split;

import dev.bobbin.plan.stage.Split;

/** @param minRowCount summed over the splits up to this one, a lower bound of their rows before filters; 0 if unknown. A LIMIT ends the listing by it. */
public record ListedSplit(Split split, long minRowCount) {}
