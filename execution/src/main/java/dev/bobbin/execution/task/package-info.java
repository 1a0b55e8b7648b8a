/** What a worker provides to a morsel, and the memory accounting of its operators. */
package dev.bobbin.execution.task;
