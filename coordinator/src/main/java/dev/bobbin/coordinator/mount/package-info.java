/** Checks that the coordinators see the same files of each catalog. */
package dev.bobbin.coordinator.mount;
