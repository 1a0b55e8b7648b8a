package dev.bobbin.geospatial.operation;

import static dev.bobbin.geospatial.format.GeometryTexts.parseWkt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.locationtech.jts.geom.Geometry;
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
}
