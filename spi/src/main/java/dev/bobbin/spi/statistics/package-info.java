/** Estimates the statistics of columns from samples and file metadata. */
package dev.bobbin.spi.statistics;
