/** The interface through which statements change a catalog. */
package dev.bobbin.spi.write;
