/** Parses CSV and JSON Lines files, and infers the types of their columns. */
package dev.bobbin.formats.text;
