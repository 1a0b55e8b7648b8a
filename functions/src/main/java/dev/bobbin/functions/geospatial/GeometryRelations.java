package dev.bobbin.functions.geospatial;

import static dev.bobbin.functions.kernel.Errors.requireArgument;

import dev.bobbin.functions.kernel.Output;
import dev.bobbin.geospatial.measure.DistanceMetric;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.IntersectionMatrices;
import dev.bobbin.geospatial.value.SpatialPredicate;
import java.util.Locale;
import java.util.regex.Pattern;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.linearref.LengthIndexedLine;
import org.locationtech.jts.operation.relateng.RelateNG;
import org.locationtech.jts.operation.relateng.RelatePredicate;

/** The functions that compare two geometries. */
final class GeometryRelations {
    private static final String TEST = "(geometry, geometry) -> boolean";
    private static final String MEASURE = "(geometry, geometry) -> double";
    private static final Pattern MATRIX_PATTERN = Pattern.compile("[TF012*]{9}", Pattern.CASE_INSENSITIVE);

    private GeometryRelations() {}

    static void declareFunctions(GeometryDeclarations functions) {
        for (SpatialPredicate predicate : SpatialPredicate.values()) {
            functions.addBinary(
                    predicate.getFunctionName(),
                    describePredicate(predicate),
                    TEST,
                    (first, second, _, out) -> out.writeBoolean(predicate.test(first, second)));
        }
        functions.addBinary(
                "st_disjoint",
                "Whether geometries have no common point",
                TEST,
                (first, second, _, out) -> out.writeBoolean(!SpatialPredicate.INTERSECTS.test(first, second)));
        functions.addBinary(
                "st_equals",
                "Whether geometries have the same points",
                TEST,
                (first, second, _, out) -> out.writeBoolean(areEqual(first.getGeometry(), second.getGeometry())));
        functions.addBinary(
                "st_relate",
                "Whether geometries match a DE-9IM pattern",
                "(geometry, geometry, varchar) -> boolean",
                (first, second, in, out) -> {
                    String pattern = in.getString(2);
                    requireArgument(
                            MATRIX_PATTERN.matcher(pattern).matches(),
                            "A DE-9IM pattern has nine of the characters TF012*");
                    out.writeBoolean(IntersectionMatrices.computeMatrix(first.getGeometry(), second.getGeometry())
                            .matches(pattern.toUpperCase(Locale.ROOT)));
                });
        functions.addBinary(
                "st_distance",
                "Least distance in the plane",
                MEASURE,
                (first, second, _, out) ->
                        GeometryArguments.writeMeasure(out, DistanceMetric.PLANAR.measureDistance(first, second)));
        functions.addBinary(
                "line_locate_point",
                "Fraction of a line's length at which it is nearest to a point",
                MEASURE,
                (line, point, _, out) ->
                        GeometryArguments.writeMeasure(out, locatePoint(line.getGeometry(), point.getGeometry())));
        functions.addBinary(
                "geometry_nearest_points",
                "Point of each geometry that is nearest to the other",
                "(geometry, geometry) -> row(geometry, geometry)",
                (first, second, _, out) -> writeNearestPoints(first.getGeometry(), second.getGeometry(), out));
    }

    private static String describePredicate(SpatialPredicate predicate) {
        return switch (predicate) {
            case CONTAINS -> "Whether the second geometry lies in the first, and not only on its boundary";
            case WITHIN -> "Whether the first geometry lies in the second, and not only on its boundary";
            case INTERSECTS -> "Whether geometries have a common point";
            case TOUCHES -> "Whether geometries meet, but their interiors do not";
            case CROSSES -> "Whether interiors meet in a lower dimension, and neither contains the other";
            case OVERLAPS -> "Whether interiors meet in their own dimension, and neither contains the other";
        };
    }

    private static boolean areEqual(Geometry first, Geometry second) {
        return (first.isEmpty() && second.isEmpty()) || RelateNG.relate(first, second, RelatePredicate.equalsTopo());
    }

    private static double locatePoint(Geometry line, Geometry point) {
        if (line.isEmpty() || point.isEmpty()) {
            return Double.NaN;
        }
        Geometries.checkType(line, Lineal.class);
        Geometries.checkType(point, Point.class);
        return new LengthIndexedLine(line).indexOf(point.getCoordinate()) / line.getLength();
    }

    private static void writeNearestPoints(Geometry first, Geometry second, Output out) {
        if (first.isEmpty() || second.isEmpty()) {
            out.writeNull();
            return;
        }
        Coordinate[] vertices = DistanceMetric.findNearestPoints(first, second);
        for (int field = 0; field < 2; field++) {
            GeometryArguments.writeGeometry(
                    out.getField(field),
                    Geometries.FACTORY.createPoint(vertices[field]),
                    Geometries.combineSrids(first.getSRID(), second.getSRID()));
        }
        out.finish();
    }
}
