/** Runs the blocking calls of connectors in the background, and checks shared directories. */
package dev.bobbin.spi.io;
