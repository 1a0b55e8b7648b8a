package dev.bobbin.geospatial.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.locationtech.proj4j.ProjCoordinate;

/**
 * What PROJ computes for some points in the area of use of one coordinate system. {@code record_reference_points.py} writes them.
 *
 * @param datumId equal for the systems of one datum
 */
record ReferencePoints(int datumId, List<Position> points) {
    private static final Supplier<Map<Integer, String>> LINES_BY_SRID = Suppliers.memoize(ReferencePoints::readLines);

    /**
     * @param geographic in degrees from Greenwich, on the system's datum
     * @param inWgs84 NaN if no shift without a grid is known
     */
    record Position(ProjCoordinate geographic, ProjCoordinate projected, ProjCoordinate inWgs84) {}

    static Optional<ReferencePoints> findPoints(int srid) {
        return Optional.ofNullable(LINES_BY_SRID.get().get(srid)).map(ReferencePoints::parseLine);
    }

    private static Map<Integer, String> readLines() {
        try {
            return Resources.readLines(Resources.getResource(ReferencePoints.class, "reference-points.txt"), UTF_8)
                    .stream()
                    .filter(line -> !line.startsWith("#"))
                    .collect(Collectors.toMap(line -> Integer.parseInt(line, 0, line.indexOf(' '), 10), line -> line));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ReferencePoints parseLine(String line) {
        List<Double> numbers =
                Splitter.on(' ').splitToStream(line).map(Double::valueOf).toList();
        return new ReferencePoints(
                numbers.get(1).intValue(),
                Lists.partition(numbers.subList(2, numbers.size()), 6).stream()
                        .map(point -> new Position(
                                new ProjCoordinate(point.get(0), point.get(1)),
                                new ProjCoordinate(point.get(2), point.get(3)),
                                new ProjCoordinate(
                                        point.get(0) + point.get(4) / 1e5, point.get(1) + point.get(5) / 1e5)))
                        .toList());
    }
}
