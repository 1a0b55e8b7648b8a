package dev.bobbin.formats.parquet;

import static java.util.Objects.requireNonNull;

import dev.bobbin.core.type.Type;
import dev.bobbin.core.vector.DictionaryVector;
import dev.bobbin.core.vector.FlatVector;
import dev.bobbin.core.vector.Vector;
import dev.bobbin.core.vector.VectorBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Joins the pieces of one batch that come from several pages of a chunk. They stay dictionary-encoded as long as all of them
 * are. A later piece's dictionary is the earlier one, or that with a null entry at its end.
 */
final class PieceJoiner {
    private final Type type;
    private final int[] ids;
    private final boolean sharesEntries;
    private int rowCount;
    private @Nullable FlatVector dictionary;

    /** Null while all pieces are dictionary-encoded. */
    private @Nullable VectorBuilder values;

    private int copiedEntryCount;
    private int firstCopiedEntry;

    /**
     * @param ids has an entry for every row
     * @param sharesEntries whether dictionary entries are too long to copy for each row that refers to them
     */
    PieceJoiner(Type type, int[] ids, boolean sharesEntries) {
        this.type = type;
        this.ids = ids;
        this.sharesEntries = sharesEntries;
    }

    void addPiece(Vector piece) {
        if (values == null && piece instanceof DictionaryVector encoded) {
            dictionary = encoded.getBase();
            System.arraycopy(encoded.ids(), 0, ids, rowCount, piece.size());
        } else {
            if (values == null) {
                values = VectorBuilder.create(type, ids.length);
                if (dictionary != null) {
                    copyValues(new DictionaryVector(rowCount, dictionary, ids), 0, values);
                }
            }
            copyValues(piece, rowCount, values);
        }
        rowCount += piece.size();
    }

    /** With {@code sharesEntries}, it also sets each row's ID to the index of its value in {@code target}. */
    private void copyValues(Vector piece, int firstRow, VectorBuilder target) {
        if (sharesEntries && piece instanceof DictionaryVector encoded) {
            if (encoded.getBase().size() > copiedEntryCount) {
                copiedEntryCount = encoded.getBase().size();
                firstCopiedEntry = target.size();
                target.appendAll(encoded.getBase());
            }
            for (int i = 0; i < piece.size(); i++) {
                ids[firstRow + i] = firstCopiedEntry + encoded.ids()[i];
            }
            return;
        }
        for (int i = 0; sharesEntries && i < piece.size(); i++) {
            ids[firstRow + i] = target.size() + i;
        }
        target.appendAll(piece);
    }

    Vector build() {
        if (values == null) {
            return new DictionaryVector(rowCount, requireNonNull(dictionary), ids);
        }
        return sharesEntries ? values.build().gather(ids, rowCount) : values.build();
    }
}
