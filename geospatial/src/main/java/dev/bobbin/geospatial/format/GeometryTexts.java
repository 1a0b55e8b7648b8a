package dev.bobbin.geospatial.format;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.bobbin.core.result.BoundedText;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.GeometryErrors;
import dev.bobbin.geospatial.value.GeometryValue;
import dev.bobbin.geospatial.value.YieldPoints;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.util.GeometryEditor;
import org.locationtech.jts.geom.util.LinearComponentExtracter;
import org.locationtech.jts.geom.util.PointExtracter;
import org.locationtech.jts.io.ParseException;
import org.locationtech.jts.io.WKTReader;
import org.locationtech.jts.io.geojson.GeoJsonReader;
import org.locationtech.jts.io.geojson.GeoJsonWriter;
import org.locationtech.jts.io.kml.KMLReader;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Converts geometries to and from WKT, EWKT, GeoJSON and KML. The parsers of JTS recurse, so the nesting is checked first. */
public final class GeometryTexts {
    private static final int MAX_DEPTH = 200;
    private static final int MAX_VERTEX_COUNT = 1 << 20;
    private static final long BYTES_PER_ELEMENT = 40;
    private static final long BYTES_PER_CONTAINER = 120;
    private static final CharMatcher CONTAINER_STARTS = CharMatcher.anyOf("([{:<");
    private static final Pattern SRID_PREFIX =
            Pattern.compile("\\s*SRID\\s*=\\s*([^;\\s]*)\\s*;", Pattern.CASE_INSENSITIVE);
    private static final Pattern TEXT_AFTER_EMPTY =
            Pattern.compile("[^(]*?\\bEMPTY\\b\\s*+\\S", Pattern.CASE_INSENSITIVE);
    private static final Pattern KML_COORDINATES = Pattern.compile("<(\\w++:)?coordinates\\b");

    private GeometryTexts() {}

    /** Parsed text takes many times its size, so the limit on a geometry's size comes too late. */
    private static void checkParsedSize(String text, int commasPerVertex) {
        long commaCount = CharMatcher.is(',').countIn(text);
        if (commaCount / commasPerVertex > MAX_VERTEX_COUNT) {
            throw GeometryErrors.create("The geometry exceeds the limit of %d vertices", MAX_VERTEX_COUNT);
        }
        ThreadControl.checkArraySize(
                BYTES_PER_ELEMENT * commaCount + BYTES_PER_CONTAINER * CONTAINER_STARTS.countIn(text));
    }

    public static Geometry parseWkt(String text) {
        checkParsedSize(text, 1);
        int depth = 0;
        for (int i = 0; i < text.length(); i++) {
            char character = text.charAt(i);
            depth += character == '(' ? 1 : character == ')' ? -1 : 0;
            // JTS skips a comment, and ignores whatever follows the first geometry.
            if (depth > MAX_DEPTH
                    || character == '#'
                    || (character == ')' && depth <= 0 && !text.substring(i + 1).isBlank())) {
                throw GeometryErrors.create("Invalid WKT: %s", text);
            }
        }
        if (TEXT_AFTER_EMPTY.matcher(text).lookingAt()) {
            throw GeometryErrors.create("Invalid WKT: %s", text);
        }
        try {
            return new WKTReader(YieldPoints.createPlainFactory()).read(text);
        } catch (ParseException | RuntimeException e) {
            throw GeometryErrors.create("Invalid WKT (%s): %s", e.getMessage(), text);
        }
    }

    public static Geometry parseEwkt(String text) {
        Matcher prefix = SRID_PREFIX.matcher(text);
        if (!prefix.lookingAt()) {
            return parseWkt(text);
        }
        Integer srid = Ints.tryParse(prefix.group(1));
        if (srid == null) {
            throw GeometryErrors.create("Invalid SRID in EWKT: %s", text);
        }
        Geometry geometry = parseWkt(text.substring(prefix.end()));
        geometry.setSRID(srid);
        return geometry;
    }

    public static String formatWkt(GeometryValue value) {
        String text = BoundedText.formatWkt(value.getGeometry(), value.hasZ() ? 3 : 2);
        return text.replace(" Z(", " Z (").replace(" ZEMPTY", " Z EMPTY");
    }

    public static String formatEwkt(GeometryValue value) {
        return (value.getSrid() == 0 ? "" : "SRID=" + value.getSrid() + ";") + formatWkt(value);
    }

    public static Geometry parseGeoJson(String text) {
        checkParsedSize(text, 2);
        String type;
        try {
            // Jackson limits the nesting.
            JsonNode document = JsonMapper.shared().readTree(text);
            type = document.path("type").asString("");
            checkPositions(document);
        } catch (JacksonException e) {
            throw GeometryErrors.create("Invalid GeoJSON: %s", e.getOriginalMessage());
        }
        if (type.startsWith("Feature")) {
            throw GeometryErrors.create("Invalid GeoJSON: a %s is not a geometry", type);
        }
        try {
            return requireNonNull(new GeoJsonReader(YieldPoints.createPlainFactory()).read(text));
        } catch (ParseException | RuntimeException e) {
            throw GeometryErrors.create("Invalid GeoJSON: %s", e.getMessage());
        }
    }

    /** JTS reads a missing coordinate as 0. */
    private static void checkPositions(JsonNode node) {
        if (node.isObject()) {
            checkPositions(node.path("coordinates"));
            checkPositions(node.path("geometries"));
            return;
        }
        boolean hasPositions =
                node.valueStream().anyMatch(element -> element.path(0).isNumber());
        if ((node.size() == 1 && node.path(0).isNumber())
                || (hasPositions && node.valueStream().anyMatch(JsonNode::isEmpty))) {
            throw GeometryErrors.create("Invalid GeoJSON: a position has fewer than two numbers");
        }
        node.forEach(GeometryTexts::checkPositions);
    }

    public static String formatGeoJson(Geometry geometry) {
        GeoJsonWriter writer = new GeoJsonWriter();
        writer.setEncodeCRS(false);
        return writer.write(removeEmptyMembers(geometry));
    }

    /** GeoJSON has no empty position, line or ring, and JTS writes nothing between the commas for one. */
    private static Geometry removeEmptyMembers(Geometry geometry) {
        return geometry.getClass() == GeometryCollection.class
                ? Geometries.createCollection(Geometries.listElements(geometry).stream()
                        .map(GeometryTexts::removeEmptyMembers)
                        .toList())
                : new GeometryEditor().edit(geometry, new GeometryEditor.NoOpGeometryOperation());
    }

    public static Geometry parseKml(String text) {
        checkParsedSize(text, 2);
        // Without a document type there are no entities, which could name files or URLs.
        if (text.contains("<!DOCTYPE")
                || Iterables.size(Splitter.on("MultiGeometry").split(text)) > 2 * MAX_DEPTH + 1) {
            throw GeometryErrors.create(
                    "Invalid KML: it has a DOCTYPE or more than %d MultiGeometry elements", MAX_DEPTH);
        }
        Geometry geometry;
        try {
            geometry = requireNonNull(new KMLReader(YieldPoints.createPlainFactory()).read(text));
        } catch (ParseException | RuntimeException e) {
            throw GeometryErrors.create("Invalid KML (%s): %s", e.getMessage(), text);
        }
        // JTS skips a second ring of one boundary, a ring outside a polygon, and whatever follows the first geometry.
        long elementCount = KML_COORDINATES.matcher(text).results().count();
        int readCount = PointExtracter.getPoints(geometry).size()
                + LinearComponentExtracter.getLines(geometry).size();
        if (readCount < elementCount) {
            throw GeometryErrors.create(
                    "Unsupported KML: %d of its %d coordinates elements form one geometry. Give each ring a boundary element of its own, and put several geometries in a MultiGeometry",
                    readCount, elementCount);
        }
        return geometry;
    }
}
