package dev.bobbin.formats.orc;

import com.github.benmanes.caffeine.cache.Interner;
import dev.bobbin.formats.orc.stream.OrcCodec;
import dev.bobbin.formats.parquet.ParquetField;
import dev.bobbin.formats.parquet.type.WriterCalendar;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
    /** The Java writer of ORC 1.4, which is newer than that of Hive 2. */
    static final int ORC_135 = 6;

    private static final long FIRST_DAY_OF_YEAR_1 = LocalDate.of(1, 1, 1).toEpochDay();
    private static final long FIRST_JULIAN_DAY_OF_YEAR_1 = FIRST_DAY_OF_YEAR_1 - 2;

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
        // Iceberg writes proleptic Gregorian values, but leaves the library's default in the footer.
        boolean isIceberg =
                schema.fields().stream().anyMatch(field -> field.header().id() != ParquetField.NO_ID);
        return INSTANCES.intern(new OrcFileProperties(
                codec,
                footer.getTypesList(),
                schema,
                footer.getRowIndexStride(),
                isIceberg ? WriterCalendar.GREGORIAN : findCalendar(postscript, footer),
                isJavaWriter ? postscript.getWriterVersion() : Integer.MAX_VALUE,
                footer.getWriter() == TRINO_WRITER_ID || footer.getWriter() == PRESTO_WRITER_ID));
    }

    /** Of the Java writers that name no calendar, only Hive 3.1 has the proleptic one, but Spark 2 and others use the same library. */
    private static WriterCalendar findCalendar(OrcProto.PostScript postscript, OrcProto.Footer footer) {
        if (footer.getCalendar() != OrcProto.CalendarKind.UNKNOWN_CALENDAR || footer.getWriter() != 0) {
            return footer.getCalendar() == OrcProto.CalendarKind.JULIAN_GREGORIAN
                    ? WriterCalendar.JULIAN
                    : WriterCalendar.GREGORIAN;
        }
        if (postscript.getWriterVersion() < ORC_135
                || footer.getMetadataList().stream()
                        .anyMatch(item -> item.getName().equals("org.apache.spark.version"))) {
            return WriterCalendar.JULIAN;
        }
        // The usual early date is 0001-01-01, which stands for an open range. Its number shows the calendar.
        long firstDay = footer.getStatisticsList().stream()
                .mapToLong(OrcFileProperties::findFirstDay)
                .min()
                .orElse(0);
        if (firstDay == FIRST_JULIAN_DAY_OF_YEAR_1) {
            return WriterCalendar.JULIAN;
        }
        return firstDay == FIRST_DAY_OF_YEAR_1 ? WriterCalendar.GREGORIAN : WriterCalendar.UNKNOWN;
    }

    /** Returns at most 0, which is also the minimum of absent statistics. */
    private static long findFirstDay(OrcProto.ColumnStatistics statistics) {
        return Math.min(
                statistics.getDateStatistics().getMinimum(),
                Math.floorDiv(statistics.getTimestampStatistics().getMinimumUtc(), TimeUnit.DAYS.toMillis(1)));
    }
}
