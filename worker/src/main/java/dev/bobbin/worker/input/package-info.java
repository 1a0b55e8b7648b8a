/** Reads the saved stages that morsels consume, in an order that does not depend on their objects and blocks. */
package dev.bobbin.worker.input;
