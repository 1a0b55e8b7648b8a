package dev.bobbin.geospatial.format;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.GeometryValue;
import dev.bobbin.geospatial.value.WkbEncoder;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.locationtech.jts.geom.Coordinate;

class GeometryTextsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            MULTIPOINT (EMPTY, (1 2), EMPTY) | MULTIPOINT ((1 2))
            MULTILINESTRING ((1 2, 3 4), EMPTY) | MULTILINESTRING ((1 2, 3 4))
            POLYGON ((0 0, 1 0, 1 1, 0 0), EMPTY) | POLYGON ((0 0, 1 0, 1 1, 0 0))
            GEOMETRYCOLLECTION (POINT EMPTY, MULTIPOINT ((1 2), EMPTY)) | GEOMETRYCOLLECTION (POINT EMPTY, MULTIPOINT ((1 2)))
            """)
    void geoJsonOmitsTheEmptyMembersThatItCannotRepresent(String text, String expected) {
        assertThat(GeometryTexts.parseGeoJson(GeometryTexts.formatGeoJson(GeometryTexts.parseWkt(text))))
                .hasToString(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{\"type\": \"Point\", \"coordinates\": [1]}",
                "{\"type\": \"LineString\", \"coordinates\": [[], [1, 2]]}"
            })
    void refusesAnIncompletePosition(String text) {
        assertThatThrownBy(() -> GeometryTexts.parseGeoJson(text)).hasMessageContaining("fewer than two numbers");
    }

    @Test
    void refusesTooManyVerticesBeforeItParsesThem() {
        assertThatThrownBy(() -> GeometryTexts.parseWkt("MULTIPOINT (" + "0 0,".repeat(1_100_000) + "0 0)"))
                .hasMessageContaining("limit of 1048576 vertices");
    }

    @Test
    void stopsWritingAHugeText() {
        byte[] line = WkbEncoder.encodeValue(
                GeometryTexts.parseWkt("LINESTRING (" + "1e308 1e308,".repeat(120_000) + "0 0)"), 0);
        assertThatThrownBy(() -> GeometryTexts.formatWkt(new GeometryValue(line, 0, line.length, false)))
                .hasMessageContaining("text of the geometry exceeds");
    }

    @Test
    void refusesTextAfterAnEmptyGeometry() {
        assertThatThrownBy(() -> GeometryTexts.parseWkt("POINT EMPTY, POINT (1 2)"))
                .hasMessageContaining("Invalid WKT");
    }

    @Test
    void refusesKmlWithARingThatWouldBeSkipped() {
        String polygon =
                "<Polygon><outerBoundaryIs>%1$s</outerBoundaryIs><innerBoundaryIs>%1$s%2$s</innerBoundaryIs></Polygon>";
        String ring = "<LinearRing><coordinates>0,0 1,0 1,1 0,0</coordinates></LinearRing>";
        assertThat(GeometryTexts.parseKml(polygon.formatted(ring, "")).getNumPoints())
                .isEqualTo(8);
        assertThatThrownBy(() -> GeometryTexts.parseKml(polygon.formatted(ring, ring)))
                .hasMessageContaining("2 of its 3 coordinates elements");
    }

    @Test
    void wktKeepsEveryBitOfACoordinate() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            Coordinate vertex = new Coordinate(
                    random.nextDouble(-1, 1), Math.scalb(random.nextDouble(), random.nextInt(-1074, 1023)));
            byte[] bytes = WkbEncoder.encodeValue(Geometries.FACTORY.createPoint(vertex), 0);

            assertThat(GeometryTexts.parseWkt(GeometryTexts.formatWkt(new GeometryValue(bytes, 0, bytes.length, false)))
                            .getCoordinate())
                    .isEqualTo(vertex);
        }
    }

    @Test
    void checksTheMemoryOfNestedArraysBeforeItParsesThem() {
        String text = "{\"type\": \"Point\", \"coordinates\": [1, 2], \"x\": [" + "[[[[[[[[[[]]]]]]]]]],".repeat(20_000)
                + "1]}";
        ThreadControl smallHeap =
                new ThreadControl(() -> {}, sizeBytes -> checkState(sizeBytes < 16 << 20, "Needs %s bytes", sizeBytes));

        assertThatThrownBy(() -> smallHeap.call(() -> GeometryTexts.parseGeoJson(text)))
                .hasMessageContaining("Needs");
    }
}
