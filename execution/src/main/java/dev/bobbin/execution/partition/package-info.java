/** Assigns the output rows of a morsel to the partitions of an exchange. */
package dev.bobbin.execution.partition;
