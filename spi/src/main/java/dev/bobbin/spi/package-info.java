/** What every catalog offers: tables, views, statistics and scans. */
package dev.bobbin.spi;
