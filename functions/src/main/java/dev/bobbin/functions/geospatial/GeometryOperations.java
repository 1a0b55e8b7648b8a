package dev.bobbin.functions.geospatial;

import static dev.bobbin.functions.kernel.Errors.requireArgument;

import dev.bobbin.functions.kernel.Arguments;
import dev.bobbin.functions.kernel.ValueLimits;
import dev.bobbin.functions.signature.Declarations;
import dev.bobbin.geospatial.operation.Constructions;
import dev.bobbin.geospatial.operation.OrientedEnvelope;
import dev.bobbin.geospatial.operation.Overlays;
import dev.bobbin.geospatial.operation.Reprojector;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.GeometryErrors;
import dev.bobbin.geospatial.value.GeometryValue;
import dev.bobbin.geospatial.value.YieldPoints;
import java.util.List;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.precision.GeometryPrecisionReducer;
import org.locationtech.jts.simplify.TopologyPreservingSimplifier;

/** The functions that compute a new geometry. */
final class GeometryOperations {
    private GeometryOperations() {}

    static void declareFunctions(GeometryDeclarations functions) {
        addOverlay(functions, "st_intersection", "Points in both geometries", OverlayNG.INTERSECTION);
        addOverlay(functions, "st_union", "Points in either geometry", OverlayNG.UNION);
        addOverlay(
                functions, "st_difference", "Points in the first geometry but not in the second", OverlayNG.DIFFERENCE);
        addOverlay(functions, "st_symdifference", "Points in exactly one of two geometries", OverlayNG.SYMDIFFERENCE);
        functions.addCombination(
                "geometry_union",
                "Points in any of the geometries",
                true,
                parts -> parts.isEmpty() ? null : Overlays.computeUnion(parts));
        functions.addCombination("st_polygonize", "Polygons that lines enclose", true, Constructions::polygonizeLines);
        declareShapes(functions);
        declareEdits(functions);
        declareInterpolations(functions);
        addReprojection(
                functions.declarations().define("st_transform", "Geometry without Z in another EPSG coordinate system"),
                false);
        addReprojection(
                functions
                        .declarations()
                        .define("st_transformxy", "Geometry in another EPSG coordinate system, with the same Z"),
                true);
    }

    private static void addReprojection(Declarations.Builder function, boolean acceptsZ) {
        function.addBoundScalar("(geometry, integer) -> geometry", _ -> {
            Reprojector reprojector = new Reprojector();
            return (in, out) -> {
                GeometryValue value = GeometryArguments.getValue(in, 0);
                int srid = (int) in.getLong(1);
                requireArgument(
                        acceptsZ || !value.hasZ() || value.getSrid() == srid,
                        "Only ST_TransformXY accepts a geometry with Z");
                GeometryArguments.writeGeometry(out, reprojector.transformGeometry(value.getGeometry(), srid), srid);
            };
        });
    }

    private static void declareShapes(GeometryDeclarations functions) {
        functions.addUnary("st_boundary", "Boundary of a geometry", Geometry::getBoundary);
        functions.addUnary("st_centroid", "Center of mass", Geometry::getCentroid);
        functions.addUnary(
                "st_convexhull",
                "Smallest convex geometry around a geometry",
                geometry -> geometry.isEmpty() ? geometry : geometry.convexHull());
        functions.addUnary(
                "st_envelope",
                "Smallest axis-parallel rectangle around a geometry",
                geometry -> Constructions.createRectangle(geometry.getEnvelopeInternal()));
        functions.addUnary(
                "st_orientedenvelope", "Smallest rectangle around a geometry", OrientedEnvelope::computeRectangle);
        functions.addUnary(
                "st_minimumboundingcircle", "Smallest circle around a geometry", Constructions::computeBoundingCircle);
        functions.addUnary(
                "st_pointonsurface",
                "Point that lies in a geometry",
                geometry -> geometry.isEmpty() ? null : geometry.getInteriorPoint());
        functions.addTransform("st_buffer", "Points within a distance of a geometry", ", double", (geometry, in) -> {
            double distance = getDistance(in, "The distance");
            return distance == 0
                    ? geometry
                    : geometry.isEmpty() ? null : Constructions.computeBuffer(geometry, distance);
        });
        for (String tolerance : List.of("", ", double")) {
            functions.addTransform(
                    "st_voronoipolygons",
                    "Voronoi cells of the vertices, with an optional snapping tolerance",
                    tolerance,
                    (sites, in) ->
                            Constructions.computeVoronoiPolygons(sites, in.getCount() > 1 ? in.getDouble(1) : 0));
        }
    }

    private static void declareEdits(GeometryDeclarations functions) {
        functions.addUnary("st_normalize", "Geometry with its vertices and parts in canonical order", Geometry::norm);
        functions.addUnary("st_linemerge", "Lines joined at their common ends", Constructions::mergeLines);
        functions.addUnary("st_force2d", "Geometry without Z", GeometryOperations::removeZ);
        for (String z : List.of("", ", double")) {
            functions.addTransform(
                    "st_force3d", "Geometry with each missing Z set to a value, or to 0", z, (geometry, in) -> {
                        double value = in.getCount() > 1 ? in.getDouble(1) : 0;
                        requireArgument(Double.isFinite(value), "The Z coordinate must be finite");
                        return Geometries.editVertices(
                                geometry, vertex -> vertex.setZ(Double.isNaN(vertex.getZ()) ? value : vertex.getZ()));
                    });
        }
        functions.addTransform(
                "simplify_geometry", "Geometry with fewer vertices, within a tolerance", ", double", (geometry, in) -> {
                    double tolerance = getDistance(in, "The tolerance");
                    return tolerance == 0 ? geometry : TopologyPreservingSimplifier.simplify(geometry, tolerance);
                });
        functions.addTransform(
                "st_reduceprecision",
                "Geometry with its vertices rounded to a grid size",
                ", double",
                (geometry, in) -> {
                    GeometryErrors.checkRange("The grid size", in.getDouble(1), Double.MIN_NORMAL, Double.MAX_VALUE);
                    return GeometryPrecisionReducer.reduce(
                            geometry, YieldPoints.wrapPrecisionModel(new PrecisionModel(1 / in.getDouble(1))));
                });
        functions.addScalar(
                "st_setsrid",
                "Geometry with another SRID and the same coordinates",
                "(geometry, integer) -> geometry",
                (in, out) -> GeometryArguments.writeGeometry(
                        out, GeometryArguments.getGeometry(in, 0), (int) in.getLong(1)));
    }

    private static void declareInterpolations(GeometryDeclarations functions) {
        functions.addTransform(
                "line_interpolate_point",
                "Point at a fraction of a line string's length",
                ", double",
                (line, in) -> line.isEmpty()
                        ? null
                        : Constructions.interpolatePoints(line, in.getDouble(1), 1)
                                .getFirst());
        functions.addScalar(
                "line_interpolate_points",
                "Points at each multiple of a fraction of a line string's length",
                "(geometry, double) -> array(geometry)",
                (in, out) -> {
                    Geometry line = GeometryArguments.getGeometry(in, 0);
                    double fraction = in.getDouble(1);
                    int count = fraction == 0 ? 1 : ValueLimits.checkElementCount((long) (1 / fraction));
                    GeometryArguments.writeGeometries(
                            out,
                            line.isEmpty() ? null : Constructions.interpolatePoints(line, fraction, count),
                            line.getSRID());
                });
    }

    private static void addOverlay(GeometryDeclarations functions, String name, String description, int operation) {
        functions.addBinary(
                name,
                description,
                "(geometry, geometry) -> geometry",
                (first, second, _, out) -> GeometryArguments.writeGeometry(
                        out,
                        Overlays.computeOverlay(first.getGeometry(), second.getGeometry(), operation),
                        Geometries.combineSrids(first.getSrid(), second.getSrid())));
    }

    static Geometry removeZ(Geometry geometry) {
        return Geometries.editVertices(geometry, vertex -> vertex.setZ(Double.NaN));
    }

    private static double getDistance(Arguments in, String name) {
        GeometryErrors.checkRange(name, in.getDouble(1), 0, Double.MAX_VALUE);
        return in.getDouble(1);
    }
}
