/** Turns a plan fragment into operators for one morsel. {@link dev.bobbin.execution.StageExecution} is the entry point. */
package dev.bobbin.execution;
