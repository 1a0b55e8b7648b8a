package dev.bobbin.geospatial.operation;

import org.locationtech.proj4j.BasicCoordinateTransform;
import org.locationtech.proj4j.CRSFactory;
import org.locationtech.proj4j.CoordinateReferenceSystem;
import org.locationtech.proj4j.CoordinateTransform;
import org.locationtech.proj4j.Proj4jException;
import org.locationtech.proj4j.ProjCoordinate;

/**
 * A system of the EPSG registry for which Proj4J reproduces the {@link ReferencePoints}. Some of its formulas and definitions are wrong by
 * kilometers. Geographic coordinates are in degrees from Greenwich. One thread uses it, and its errors are {@link Proj4jException}s.
 */
final class CoordinateSystem {
    private static final double PROJECTION_TOLERANCE_METERS = 1;

    /** The registry has several shifts for one datum, which differ by tens of meters. It also bounds the error far outside a system's area. */
    private static final double POSITION_TOLERANCE_METERS = 50;

    private static final double METERS_PER_DEGREE = 111_320;
    private static final CoordinateReferenceSystem WGS_84 =
            new CRSFactory().createFromParameters("WGS 84", "+proj=longlat +datum=WGS84");

    private final int srid;
    private final ReferencePoints reference;
    private final CoordinateReferenceSystem definition;
    private final CoordinateTransform projection;
    private final CoordinateTransform inverseProjection;
    private final CoordinateTransform shiftToWgs84;
    private final CoordinateTransform shiftFromWgs84;

    CoordinateSystem(int srid) {
        this.srid = srid;
        definition = new CRSFactory().createFromName("EPSG:" + srid);
        reference = ReferencePoints.findPoints(srid).orElseThrow(this::createUnconfirmedError);
        CoordinateReferenceSystem geographic = definition.createGeographic();
        projection = new BasicCoordinateTransform(geographic, definition);
        inverseProjection = new BasicCoordinateTransform(definition, geographic);
        shiftToWgs84 = new BasicCoordinateTransform(geographic, WGS_84);
        shiftFromWgs84 = new BasicCoordinateTransform(WGS_84, geographic);
        for (ReferencePoints.Position point : reference.points()) {
            if (!(measureDistance(applyTransform(projection, point.geographic()), point.projected())
                    <= PROJECTION_TOLERANCE_METERS)) {
                throw createUnconfirmedError();
            }
        }
    }

    private Proj4jException createUnconfirmedError() {
        return new Proj4jException(
                "SRID %d is not supported, because Proj4J does not reproduce its reference coordinates"
                        .formatted(srid));
    }

    boolean hasSameDatum(CoordinateSystem other) {
        return reference.datumId() == other.reference.datumId();
    }

    void checkDatumShift() {
        if (!reference.points().stream()
                .allMatch(point -> measureGeographicDistance(shiftToWgs84(point.geographic()), point.inWgs84())
                        <= POSITION_TOLERANCE_METERS)) {
            throw new Proj4jException("SRID %d has no confirmed shift to another datum".formatted(srid));
        }
    }

    ProjCoordinate shiftToWgs84(ProjCoordinate geographic) {
        return applyTransform(shiftToWgs84, geographic);
    }

    ProjCoordinate shiftFromWgs84(ProjCoordinate geographic) {
        return applyTransform(shiftFromWgs84, geographic);
    }

    /** Proj4J clamps longitudes, and its series diverge far from a central meridian. The opposite transformation shows both. */
    ProjCoordinate projectPoint(ProjCoordinate geographic) {
        ProjCoordinate projected = applyTransform(projection, geographic);
        checkError(measureGeographicDistance(applyTransform(inverseProjection, projected), geographic));
        return projected;
    }

    ProjCoordinate unprojectPoint(ProjCoordinate projected) {
        ProjCoordinate geographic = applyTransform(inverseProjection, projected);
        checkError(
                Math.abs(geographic.y) > 90 + 1e-9
                        ? Double.NaN
                        : measureDistance(applyTransform(projection, geographic), projected));
        return geographic;
    }

    private void checkError(double errorMeters) {
        if (!(errorMeters <= POSITION_TOLERANCE_METERS)) {
            throw new Proj4jException("a vertex is outside the domain of SRID " + srid);
        }
    }

    private static ProjCoordinate applyTransform(CoordinateTransform transform, ProjCoordinate point) {
        ProjCoordinate result =
                transform.transform(wrapLongitude(transform.getSourceCRS(), point), new ProjCoordinate());
        return wrapLongitude(transform.getTargetCRS(), result);
    }

    private static ProjCoordinate wrapLongitude(CoordinateReferenceSystem system, ProjCoordinate point) {
        // The margin keeps the sign of a longitude of 180 degrees with a rounding error.
        return system.isGeographic() && Math.abs(point.x) > 180 + 1e-9
                ? new ProjCoordinate(Math.IEEEremainder(point.x, 360), point.y, point.z)
                : point;
    }

    private double measureDistance(ProjCoordinate first, ProjCoordinate second) {
        return definition.isGeographic()
                ? measureGeographicDistance(first, second)
                : Math.hypot(first.x - second.x, first.y - second.y)
                        / definition.getProjection().getFromMetres();
    }

    /** Is accurate for points that are near each other. */
    private static double measureGeographicDistance(ProjCoordinate first, ProjCoordinate second) {
        double eastDegrees = Math.IEEEremainder(first.x - second.x, 360) * Math.cos(Math.toRadians(first.y));
        return METERS_PER_DEGREE * Math.hypot(eastDegrees, first.y - second.y);
    }
}
