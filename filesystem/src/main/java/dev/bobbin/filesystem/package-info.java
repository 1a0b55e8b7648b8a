/** Reads, writes and lists files, on the local file system and on S3. */
package dev.bobbin.filesystem;
