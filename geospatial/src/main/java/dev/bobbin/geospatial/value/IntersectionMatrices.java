package dev.bobbin.geospatial.value;

import java.util.stream.Stream;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.operation.relateng.RelateNG;

/** Computes the DE-9IM matrix of two geometries. */
public final class IntersectionMatrices {
    private IntersectionMatrices() {}

    /**
     * Once JTS has found a line's end in the other geometry's exterior, it skips the lines outside that geometry's envelope, even if that end is
     * no boundary. No named relation depends on the entries that it then omits.
     */
    public static IntersectionMatrix computeMatrix(Geometry first, Geometry second) {
        IntersectionMatrix matrix = RelateNG.relate(first, second);
        if (hasLineEndOutsideEnvelope(first, second)) {
            matrix.setAtLeast(Location.BOUNDARY, Location.EXTERIOR, Dimension.P);
        }
        if (hasLineEndOutsideEnvelope(second, first)) {
            matrix.setAtLeast(Location.EXTERIOR, Location.BOUNDARY, Dimension.P);
        }
        return matrix;
    }

    /** A polygon of {@code geometry} that covers such an end has a boundary outside the envelope too. */
    private static boolean hasLineEndOutsideEnvelope(Geometry geometry, Geometry other) {
        Geometry lines = Geometries.FACTORY.createMultiLineString(Geometries.streamParts(geometry)
                .filter(LineString.class::isInstance)
                .toArray(LineString[]::new));
        return Stream.of(lines.getBoundary().getCoordinates())
                .anyMatch(end -> !other.getEnvelopeInternal().intersects(end));
    }
}
