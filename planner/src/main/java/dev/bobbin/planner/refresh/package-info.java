/** Decides which rows the refresh of a materialized view recomputes. */
package dev.bobbin.planner.refresh;
