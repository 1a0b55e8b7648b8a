package dev.bobbin.geospatial.operation;

import dev.bobbin.core.error.BobbinException;
import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.GeometryErrors;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;

/** Transforms geometries between the coordinate systems of the EPSG registry. X is the longitude or easting. One thread uses it. */
public final class Reprojector {
    private static final int MAX_CACHED_COUNT = 256;

    private record SridPair(int source, int target) {}

    private final Map<SridPair, UnaryOperator<ProjCoordinate>> transforms = new HashMap<>();

    /** Keeps each Z as it is. */
    public Geometry transformGeometry(Geometry geometry, int targetSrid) {
        SridPair srids = new SridPair(geometry.getSRID(), targetSrid);
        if (srids.source() == 0 || targetSrid == 0) {
            throw GeometryErrors.create(
                    "Cannot transform from SRID %d to %d, since 0 is unspecified", srids.source(), targetSrid);
        }
        if (srids.source() == targetSrid) {
            return geometry;
        }
        if (transforms.size() == MAX_CACHED_COUNT) {
            transforms.clear();
        }
        UnaryOperator<ProjCoordinate> transform = transforms.computeIfAbsent(srids, Reprojector::createTransform);
        return Geometries.editVertices(geometry, vertex -> {
            try {
                ProjCoordinate result = transform.apply(new ProjCoordinate(vertex.x, vertex.y));
                vertex.setX(result.x);
                vertex.setY(result.y);
            } catch (Proj4jException | IllegalStateException e) {
                throw createError(srids, e);
            }
        });
    }

    private static UnaryOperator<ProjCoordinate> createTransform(SridPair srids) {
        ThreadControl.yieldIfNeeded();
        try {
            CoordinateSystem source = new CoordinateSystem(srids.source());
            CoordinateSystem target = new CoordinateSystem(srids.target());
            if (source.hasSameDatum(target)) {
                return point -> target.projectPoint(source.unprojectPoint(point));
            }
            source.checkDatumShift();
            target.checkDatumShift();
            return point ->
                    target.projectPoint(target.shiftFromWgs84(source.shiftToWgs84(source.unprojectPoint(point))));
        } catch (RuntimeException e) {
            throw createError(srids, e);
        }
    }

    private static BobbinException createError(SridPair srids, RuntimeException cause) {
        return GeometryErrors.create(
                "Cannot transform from SRID %d to %d: %s", srids.source(), srids.target(), cause.getMessage());
    }
}
