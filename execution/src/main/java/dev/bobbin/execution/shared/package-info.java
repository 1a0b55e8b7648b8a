/** Inputs that the morsels of a stage compute once for each worker, such as broadcast build sides. */
package dev.bobbin.execution.shared;
