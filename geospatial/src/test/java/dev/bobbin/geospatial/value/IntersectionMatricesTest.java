package dev.bobbin.geospatial.value;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;

class IntersectionMatricesTest {
    /** Returns an open or closed line whose segments are parallel to the axes, so that every crossing is exact. */
    private static LineString createLine(Random random) {
        int x = random.nextInt(6);
        int y = random.nextInt(6);
        return Geometries.FACTORY.createLineString(Stream.of(
                        new Coordinate(x, y),
                        new Coordinate(x + 1, y),
                        new Coordinate(x + 1, y + 1),
                        new Coordinate(x, y + 1),
                        new Coordinate(x, y))
                .limit(random.nextBoolean() ? 5 : random.nextInt(2, 5))
                .toArray(Coordinate[]::new));
    }

    private static Geometry createLines(Random random) {
        return Geometries.FACTORY.createMultiLineString(Stream.generate(() -> createLine(random))
                .limit(random.nextInt(1, 4))
                .toArray(LineString[]::new));
    }

    /** {@link Geometry#relate} builds the whole topology graph. */
    @Test
    void equalsTheMatrixOfTheTopologyGraph() {
        Random random = new Random(1);
        for (int round = 0; round < 5000; round++) {
            Geometry first = createLines(random);
            Geometry lines = createLines(random);
            Geometry second = switch (random.nextInt(3)) {
                case 0 -> lines;
                case 1 -> lines.getInteriorPoint();
                default -> lines.getEnvelope();
            };
            assertThat(IntersectionMatrices.computeMatrix(first, second))
                    .as("%s and %s", first, second)
                    .hasToString(first.relate(second).toString());
            assertThat(IntersectionMatrices.computeMatrix(second, first))
                    .as("%s and %s", second, first)
                    .hasToString(second.relate(first).toString());
        }
    }
}
