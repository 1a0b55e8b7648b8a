package dev.bobbin.formats.text;

import dev.bobbin.core.vector.VectorBuilder;
import java.util.Iterator;
import java.util.function.BiPredicate;

/** The rows of a range of a text file. */
public interface TextRecords extends Iterator<TextRecord> {
    /**
     * Returns a fast path for {@link TextRecord#findValue} on the rows of this iterator. It appends a value that has its
     * canonical spelling straight from the file's bytes. For any other, it appends nothing and returns false.
     */
    BiPredicate<TextRecord, VectorBuilder> createCanonicalAppender(TextColumn column);
}
