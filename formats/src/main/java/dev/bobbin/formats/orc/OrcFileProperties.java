package dev.bobbin.formats.orc;

import com.github.benmanes.caffeine.cache.Interner;
import dev.bobbin.formats.orc.stream.OrcCodec;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import java.util.List;
import org.apache.orc.OrcProto;

/**
 * What all stripes of a file have in common.
 *
 * @param types by column ID, which is also the leaf index of a primitive field in {@code schema}
 * @param indexStride the number of rows for each entry of a row index; 0 without indexes
 * @param javaWriterVersion the number of the last fix in the Java writer; {@link Integer#MAX_VALUE} for other writers
 * @param isTrinoWriter whether Trino or Presto wrote the file
 */
record OrcFileProperties(
        OrcCodec codec,
        List<OrcProto.Type> types,
        ParquetField.Struct schema,
        int indexStride,
        WriterCalendar calendar,
        int javaWriterVersion,
        boolean isTrinoWriter) {
    private static final int PRESTO_WRITER_ID = 2;
    private static final int TRINO_WRITER_ID = 4;
    /** Most files of a table have the same properties. */
    private static final Interner<OrcFileProperties> INSTANCES = Interner.newWeakInterner();

    /** Spark stores a {@code timestamp_ntz} as a long, to which the file's calendar does not apply. */
    WriterCalendar getCalendar(int columnId) {
        return types.get(columnId).getKind() == OrcProto.Type.Kind.LONG ? WriterCalendar.GREGORIAN : calendar;
    }

    static OrcFileProperties create(OrcCodec codec, OrcProto.PostScript postscript, OrcProto.Footer footer) {
        ParquetField.Struct schema = OrcSchema.convertTypes(footer.getTypesList());
        boolean isJavaWriter = footer.getWriter() == 0;
        boolean declaresJulian = footer.getCalendar() == OrcProto.CalendarKind.UNKNOWN_CALENDAR
                ? isJavaWriter
                : footer.getCalendar() == OrcProto.CalendarKind.JULIAN_GREGORIAN;
        // Iceberg writes proleptic Gregorian values, but leaves the library's default in the footer.
        boolean isIceberg =
                schema.fields().stream().anyMatch(field -> field.header().id() != ParquetField.NO_ID);
        return INSTANCES.intern(new OrcFileProperties(
                codec,
                footer.getTypesList(),
                schema,
                footer.getRowIndexStride(),
                declaresJulian && !isIceberg ? WriterCalendar.JULIAN : WriterCalendar.GREGORIAN,
                isJavaWriter ? postscript.getWriterVersion() : Integer.MAX_VALUE,
                footer.getWriter() == TRINO_WRITER_ID || footer.getWriter() == PRESTO_WRITER_ID));
    }
}
