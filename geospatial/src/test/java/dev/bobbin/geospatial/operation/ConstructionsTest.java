package dev.bobbin.geospatial.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.bobbin.geospatial.format.GeometryTexts;
import dev.bobbin.geospatial.value.Geometries;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.algorithm.MinimumBoundingCircle;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.io.WKTWriter;

class ConstructionsTest {
    /** Returns points of a slanted grid with decimal coordinates, many of which are equal or nearly collinear. */
    private static Geometry createGridPoints(Random random) {
        double stepX = random.nextInt(-9, 10) / 10.0;
        double stepY = random.nextInt(-9, 10) / 10.0;
        int rowCount = random.nextInt(1, 4);
        return Geometries.FACTORY.createMultiPointFromCoords(Stream.generate(() -> {
                    int column = random.nextInt(6);
                    int row = random.nextInt(rowCount);
                    return new Coordinate(-73.9 + column * stepX - row * stepY, 40.7 + column * stepY + row * stepX);
                })
                .limit(random.nextInt(1, 15))
                .toArray(Coordinate[]::new));
    }

    private static double measureGreatestDistance(Geometry points, Geometry shape) {
        assertThat(shape.isEmpty()).as("The shape of %s is empty", points).isFalse();
        return Geometries.streamParts(points).mapToDouble(shape::distance).max().orElseThrow();
    }

    /** Tries the direction from each point to each other. */
    private static double findLeastArea(Geometry points) {
        return Stream.of(points.getCoordinates())
                .flatMap(from -> Stream.of(points.getCoordinates()).map(to -> Math.atan2(to.y - from.y, to.x - from.x)))
                .map(angle -> AffineTransformation.rotationInstance(-angle)
                        .transform(points)
                        .getEnvelopeInternal())
                .mapToDouble(Envelope::getArea)
                .min()
                .orElseThrow();
    }

    @Test
    void anOrientedEnvelopeIsTheSmallestRectangleAroundItsPoints() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            Geometry points = createGridPoints(random);
            Geometry rectangle = OrientedEnvelope.computeRectangle(points);
            assertThat(measureGreatestDistance(points, rectangle))
                    .as("%s", points)
                    .isLessThan(1e-9);
            assertThat(rectangle.getArea()).as("%s", points).isLessThan(findLeastArea(points) + 1e-9);
            assertThat(rectangle.getLength())
                    .as("%s", points)
                    .isLessThan(8 * new MinimumBoundingCircle(points).getRadius() + 1e-9);
        }
    }

    /** The circle is a polygon of 32 chords. */
    @Test
    void aBoundingCircleSurroundsItsPoints() {
        Random random = new Random(2);
        for (int round = 0; round < 2000; round++) {
            Geometry points = createGridPoints(random);
            Geometry circle = Constructions.computeBoundingCircle(points);
            assertThat(measureGreatestDistance(points, circle))
                    .as("%s", points)
                    .isLessThanOrEqualTo(0.005 * points.getEnvelopeInternal().getDiameter());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MULTILINESTRING Z ((0 0 1, 1 0 2), (1 0 3, 1 1 4), (1 1 5, 0 1 6), (0 1 7, 0 0 8))",
                "MULTILINESTRING ((0 0, 4 0), (4 0, 2 3), (2 3, 0 0), (2 1, 2.5 4), (2.5 4, 1.5 1), (1.5 1, 2 1))"
            })
    void equalLinesGiveEqualPolygons(String lines) {
        assertThat(Stream.generate(() -> Constructions.polygonizeLines(List.of(GeometryTexts.parseWkt(lines))))
                        .limit(200)
                        .map(new WKTWriter(3)::write)
                        .distinct())
                .hasSize(1)
                .allMatch(text -> text.contains("POLYGON"));
    }

    @Test
    void voronoiCellsCoverTheirBoxAndHaveTheNearestSite() {
        Random random = new Random(3);
        for (int round = 0; round < 2000; round++) {
            Geometry points = round == 0
                    ? GeometryTexts.parseWkt("MULTIPOINT ((0 0), (0.1 0), (0.2 0), (0.3 0))")
                    : createGridPoints(random);
            Geometry cells = Constructions.computeVoronoiPolygons(points, 0);
            List<Coordinate> sites =
                    Stream.of(points.getCoordinates()).distinct().toList();

            assertThat(cells.getNumGeometries()).as("%s", points).isEqualTo(sites.size() == 1 ? 0 : sites.size());
            assertThat(cells.getArea())
                    .as("%s", points)
                    .isCloseTo(cells.getEnvelopeInternal().getArea(), within(1e-6));
            for (Geometry cell : Geometries.listElements(cells)) {
                assertThat(cell.isValid()).as("%s of %s", cell, points).isTrue();
                assertThat(sites)
                        .as("%s of %s", cell, points)
                        .anyMatch(site -> Stream.of(cell.getCoordinates())
                                .allMatch(vertex -> sites.stream()
                                        .allMatch(other -> vertex.distance(site) <= vertex.distance(other) + 1e-6)));
            }
        }
    }
}
