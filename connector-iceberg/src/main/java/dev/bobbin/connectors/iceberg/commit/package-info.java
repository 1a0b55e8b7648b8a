/** Commits a change exactly once, and removes its unused files. */
package dev.bobbin.connectors.iceberg.commit;
