package dev.bobbin.geospatial.value;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.CoordinateFilter;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryCollection;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.MultiLineString;
import org.locationtech.jts.geom.MultiPoint;
import org.locationtech.jts.geom.MultiPolygon;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;

/**
 * Encodes geometries as WKB. Every SQL value passes through it, so every X and Y of a value is finite.
 * Values are compared and hashed as bytes, so it adds 0 to each coordinate, which replaces a negative zero.
 */
public final class WkbEncoder {
    /** The size of a value that is a point without Z and SRID. */
    public static final int POINT_BYTES = WkbFormat.HEADER_BYTES + 2 * Double.BYTES;

    private static final int MAX_SIZE_BYTES = 1 << 24;
    private static final Coordinate EMPTY_VERTEX = new Coordinate(Double.NaN, Double.NaN);

    private final ByteBuffer output;
    private final boolean extended;
    private boolean hasZ;

    private WkbEncoder(Geometry geometry, int srid, ByteOrder order, boolean extended) {
        this.extended = extended;
        long maxSizeBytes = measureGeometry(geometry, 0) + Integer.BYTES;
        checkSize(maxSizeBytes * 2 / 3);
        output = ByteBuffer.allocate((int) maxSizeBytes).order(order);
        writeGeometry(geometry, srid);
        checkSize(output.position());
    }

    /** Returns the SQL value of {@code geometry}, whose own SRID is ignored. */
    public static byte[] encodeValue(Geometry geometry, int srid) {
        return new WkbEncoder(geometry, srid, ByteOrder.LITTLE_ENDIAN, true).getBytes();
    }

    /** Returns ISO WKB, or extended WKB with the geometry's SRID, in Trino's byte order. */
    public static byte[] encodeBigEndian(Geometry geometry, boolean extended) {
        return new WkbEncoder(geometry, extended ? geometry.getSRID() : 0, ByteOrder.BIG_ENDIAN, extended).getBytes();
    }

    /** Writes the {@link #POINT_BYTES} of the SQL value of a point with finite coordinates. */
    public static void writePoint(double x, double y, byte[] target, int offset) {
        target[offset] = 1;
        GeometryValue.INTS.set(target, offset + 1, WkbFormat.POINT);
        GeometryValue.DOUBLES.set(target, offset + WkbFormat.HEADER_BYTES, x + 0.0);
        GeometryValue.DOUBLES.set(target, offset + WkbFormat.HEADER_BYTES + Double.BYTES, y + 0.0);
    }

    /** Returns the SQL value of a line string whose envelope is {@code box}, limited to finite coordinates. */
    public static byte[] encodeDiagonal(Envelope box, int srid) {
        ByteBuffer output = ByteBuffer.allocate(
                        WkbFormat.HEADER_BYTES + (srid == 0 ? 1 : 2) * Integer.BYTES + 4 * Double.BYTES)
                .order(ByteOrder.LITTLE_ENDIAN);
        writeHeader(output, WkbFormat.LINE_STRING, srid);
        output.putInt(2);
        for (double bound : new double[] {box.getMinX(), box.getMinY(), box.getMaxX(), box.getMaxY()}) {
            output.putDouble(Math.clamp(bound, -Double.MAX_VALUE, Double.MAX_VALUE) + 0.0);
        }
        return output.array();
    }

    private static void writeHeader(ByteBuffer output, int type, int srid) {
        output.put((byte) (output.order() == ByteOrder.LITTLE_ENDIAN ? 1 : 0));
        output.putInt(srid == 0 ? type : type | WkbFormat.SRID_FLAG);
        if (srid != 0) {
            output.putInt(srid);
        }
    }

    private static void checkSize(long sizeBytes) {
        if (sizeBytes > MAX_SIZE_BYTES) {
            throw GeometryErrors.create("The geometry exceeds the limit of %d bytes", MAX_SIZE_BYTES);
        }
    }

    private byte[] getBytes() {
        return Arrays.copyOf(output.array(), output.position());
    }

    /** Sets {@code hasZ}, and returns an upper bound of the encoded size. */
    private long measureGeometry(Geometry geometry, int depth) {
        WkbFormat.checkDepth(depth);
        long sizeBytes = WkbFormat.HEADER_BYTES + Integer.BYTES;
        if (geometry instanceof GeometryCollection) {
            for (int i = 0; i < geometry.getNumGeometries(); i++) {
                sizeBytes += measureGeometry(geometry.getGeometryN(i), depth + 1);
            }
            return sizeBytes;
        }
        geometry.apply((CoordinateFilter) this::inspectVertex);
        long ringCount = geometry instanceof Polygon polygon ? polygon.getNumInteriorRing() + 1 : 0;
        return sizeBytes + ringCount * Integer.BYTES + 3L * Double.BYTES * Math.max(1, geometry.getNumPoints());
    }

    private void inspectVertex(Coordinate vertex) {
        if (!vertex.isValid() || Double.isInfinite(vertex.getZ())) {
            throw GeometryErrors.create("Coordinates must be finite, but are %s", vertex);
        }
        hasZ |= !Double.isNaN(vertex.getZ());
    }

    private void writeGeometry(Geometry geometry, int srid) {
        int zCode = !hasZ ? 0 : extended ? WkbFormat.Z_FLAG : WkbFormat.ISO_DIMENSION_STEP;
        writeHeader(output, getType(geometry) + zCode, srid);
        switch (geometry) {
            case Point point -> writeVertex(point.isEmpty() ? EMPTY_VERTEX : point.getCoordinate());
            case LineString line -> writeVertices(line);
            case Polygon polygon -> {
                int ringCount = polygon.isEmpty() ? 0 : polygon.getNumInteriorRing() + 1;
                output.putInt(ringCount);
                for (int i = 0; i < ringCount; i++) {
                    writeVertices(i == 0 ? polygon.getExteriorRing() : polygon.getInteriorRingN(i - 1));
                }
            }
            default -> {
                output.putInt(geometry.getNumGeometries());
                Geometries.listElements(geometry).forEach(element -> writeGeometry(element, 0));
            }
        }
    }

    private static int getType(Geometry geometry) {
        return switch (geometry) {
            case Point _ -> WkbFormat.POINT;
            case LineString _ -> WkbFormat.LINE_STRING;
            case Polygon _ -> WkbFormat.POLYGON;
            case MultiPoint _ -> WkbFormat.MULTI_POINT;
            case MultiLineString _ -> WkbFormat.MULTI_LINE_STRING;
            case MultiPolygon _ -> WkbFormat.MULTI_POLYGON;
            default -> WkbFormat.COLLECTION;
        };
    }

    private void writeVertices(LineString line) {
        output.putInt(line.getNumPoints());
        for (Coordinate vertex : line.getCoordinates()) {
            writeVertex(vertex);
        }
    }

    private void writeVertex(Coordinate vertex) {
        output.putDouble(vertex.x + 0.0).putDouble(vertex.y + 0.0);
        if (hasZ) {
            // The conversion gives every NaN the same bits.
            output.putLong(Double.doubleToLongBits(vertex.getZ() + 0.0));
        }
    }
}
