/** The operating system's process of a node. */
package dev.bobbin.core.process;
