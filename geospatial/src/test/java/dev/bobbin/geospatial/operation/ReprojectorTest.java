package dev.bobbin.geospatial.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.geospatial.value.Geometries;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;

/** The expected coordinates are those of PROJ 9. */
class ReprojectorTest {
    private static Coordinate transformPoint(int source, double x, double y, int target) {
        Geometry point = Geometries.FACTORY.createPoint(new Coordinate(x, y));
        point.setSRID(source);
        return new Reprojector().transformGeometry(point, target).getCoordinate();
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            4326, 286, 40.7, 3857, -8237642.319, 4968191.93, 0.01
            4326, 286, 40.7, 4269, -74.0, 40.7, 1e-05
            4326, -2.93, 54.89, 27700, 340443.751, 555424.913, 1
            27700, 340000, 555000, 3857, -326926.235, 7339797.353, 1
            27700, 340000, 555000, 29903, 524846.21, 416023.225, 1
            4326, -46.63, -23.55, 31983, 333624.181, 7394647.522, 0.01
            32760, 314109.2, 5426672.4, 4326, 174.77999955, -41.28999955, 1e-07
            4326, -74, 40.7, 2263, 984250.0, 194305.339, 5
            4490, 116, 40, 4326, 116, 40, 1e-07
            4326, -100, 40, 2163, 0, -555797.97, 0.01
            4326, -100, 40, 3785, -11131949.08, 4865942.28, 0.01
            4267, -99, 40, 26714, 500000.0, 4427547.18, 0.01
            4326, 0, -90, 3031, 0.0, 0.0, 0.01
            4326, 10, 52, 3035, 4321000.0, 3210000.0, 0.01
            4326, 2.35, 48.85, 2154, 652301.565, 6861302.726, 0.01
            4326, 5.1, 52.1, 28992, 135321.218, 456900.428, 1
            4326, -179.5, -17, 3460, 2186329.948, 3999163.733, 1
            """)
    void transformsAPoint(
            int source, double x, double y, int target, double expectedX, double expectedY, double tolerance) {
        assertThat(transformPoint(source, x, y, target).distance(new Coordinate(expectedX, expectedY)))
                .isLessThan(tolerance);
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            4326, -46.63, -23.55, 5880, SRID 5880 is not supported
            3994, 6291629.1, -3799409.4, 4326, SRID 3994 is not supported
            4326, 114.94, 4.89, 29873, SRID 29873 is not supported
            4326, 2.35, 48.85, 4807, SRID 4807 is not supported
            4326, 80, 20, 27700, outside the domain of SRID 27700
            4267, -120, 37, 4326, SRID 4267 has no confirmed shift
            4326, 0, 91, 3857, outside the domain of SRID 4326
            3857, 30000000, 0, 4326, outside the domain of SRID 3857
            """)
    void refusesAnUnconfirmedResult(int source, double x, double y, int target, String message) {
        assertThatThrownBy(() -> transformPoint(source, x, y, target)).hasMessageContaining(message);
    }
}
