/** Checks that the coordinators see the same files in directories that have no warehouse ID. */
package dev.bobbin.coordinator.mount;
