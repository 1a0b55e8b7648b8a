/** Window functions, including partitions that are divided among morsels. */
package dev.bobbin.execution.window;
