package dev.bobbin.geospatial.operation;

import static dev.bobbin.geospatial.format.GeometryTexts.parseWkt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.bobbin.geospatial.value.Geometries;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineSegment;
import org.locationtech.jts.operation.overlayng.OverlayNG;

class OverlaysTest {
    /** The collection's other member crosses the part at a point that a double cannot represent. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LINESTRING (0 0, 5 1) | LINESTRING (0 0, 5 1), LINESTRING (0 4, 4 0)
            POINT (5 1) | LINESTRING (0 0, 10 2), LINESTRING (0 4, 4 0)
            LINESTRING (0 0, 5 1) | LINESTRING (0 0, 5 1), POLYGON ((0 4, 4 0, 9 9, 0 4))
            LINESTRING (0 0, 5 1) | POLYGON ((0 0, 5 1, 0 9, 0 0)), LINESTRING (0 4, 4 0)
            LINESTRING (0 0, 5 1) | POLYGON ((0 0, 5 1, 5 -9, 0 0)), LINESTRING (0 4, 4 0)
            POLYGON ((0 0, 5 1, 0 9, 0 0)) | POLYGON ((0 0, 5 1, 0 9, 0 0)), LINESTRING (0 4, 4 0)
            POLYGON ((0 0, 5 1, 5 -9, 0 0)) | POLYGON ((0 0, 5 1, 5 -9, 0 0)), LINESTRING (0 4, 4 0)
            """)
    void aCollectionCoversWhatOneMemberCovers(String partText, String members) {
        Geometry part = parseWkt(partText);
        Geometry collection = parseWkt("GEOMETRYCOLLECTION (" + members + ")");
        assertThat(Overlays.computeOverlay(part, collection, OverlayNG.DIFFERENCE)
                        .toText())
                .endsWith("EMPTY");
        Geometry intersection = Overlays.computeOverlay(part, collection, OverlayNG.INTERSECTION);
        assertThat(intersection.isEmpty()).isFalse();
        assertThat(intersection.getDimension()).isEqualTo(part.getDimension());
        assertThat(intersection.getLength()).isCloseTo(part.getLength(), within(1e-9));
    }

    /** The union of the members has rounded vertices, which are not on the edges that {@code part} shares with one member. */
    @Test
    void overlappingPolygonsKeepTheirEdges() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            List<Geometry> members = Stream.generate(
                            () -> createPolygon(createVertex(random), createVertex(random), random))
                    .limit(3)
                    .toList();
            Coordinate[] ring = members.getFirst().getCoordinates();
            Geometry part = switch (round % 4) {
                case 0 -> members.getFirst();
                case 1 -> Geometries.FACTORY.createLineString(new Coordinate[] {ring[0], ring[1]});
                case 2 -> Geometries.FACTORY.createPoint(new LineSegment(ring[0], ring[1]).midPoint());
                default -> createPolygon(ring[0], ring[1], random);
            };
            Geometry collection = Geometries.createCollection(members);
            Geometry expected = Overlays.computeUnion(members.stream()
                    .map(member -> Overlays.computeOverlay(part, member, OverlayNG.INTERSECTION))
                    .toList());

            for (Geometry actual : List.of(
                    Overlays.computeOverlay(part, collection, OverlayNG.INTERSECTION),
                    Overlays.computeOverlay(
                            collection, Geometries.createCollection(List.of(part)), OverlayNG.INTERSECTION))) {
                String description = "%s and %s give %s".formatted(part, collection, actual);
                assertThat(actual.isEmpty()).as(description).isFalse();
                assertThat(actual.getDimension()).as(description).isEqualTo(expected.getDimension());
                assertThat(actual.getArea()).as(description).isCloseTo(expected.getArea(), within(1e-9));
                assertThat(actual.distance(
                                Geometries.FACTORY.createPoint(new LineSegment(ring[0], ring[1]).midPoint())))
                        .as(description)
                        .isLessThan(1e-9);
            }
            if (members.getFirst().covers(part)) {
                assertThat(Overlays.computeOverlay(part, collection, OverlayNG.DIFFERENCE)
                                .isEmpty())
                        .as("%s without %s", part, collection)
                        .isTrue();
            }
        }
    }

    private static Coordinate createVertex(Random random) {
        return new Coordinate(random.nextInt(20), random.nextInt(20));
    }

    private static Geometry createPolygon(Coordinate first, Coordinate second, Random random) {
        Geometry triangle =
                Geometries.FACTORY.createPolygon(new Coordinate[] {first, second, createVertex(random), first});
        return triangle.getArea() > 0
                ? triangle
                : createPolygon(first, first.equals(second) ? createVertex(random) : second, random);
    }
}
