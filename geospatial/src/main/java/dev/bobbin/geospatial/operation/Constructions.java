package dev.bobbin.geospatial.operation;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.value.Geometries;
import dev.bobbin.geospatial.value.GeometryErrors;
import dev.bobbin.geospatial.value.YieldPoints;
import java.util.ArrayList;
import java.util.List;
import org.locationtech.jts.algorithm.MinimumBoundingCircle;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.Lineal;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Point;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.linearref.LinearLocation;
import org.locationtech.jts.operation.linemerge.LineMerger;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.polygonize.Polygonizer;
import org.locationtech.jts.triangulate.DelaunayTriangulationBuilder;
import org.locationtech.jts.triangulate.IncrementalDelaunayTriangulator;
import org.locationtech.jts.triangulate.quadedge.QuadEdgeSubdivision;
import org.locationtech.jts.triangulate.quadedge.Vertex;

/** Builds geometries from others. */
public final class Constructions {
    /** Trino 368 approximates a circle by 96 segments, which is three times the default of JTS. */
    private static final int BUFFER_SEGMENTS_PER_QUADRANT = 24;

    private Constructions() {}

    /** Returns a line string, which is empty if there are fewer than two vertices. */
    public static Geometry createLine(List<Coordinate> vertices) {
        return Geometries.FACTORY.createLineString(
                vertices.size() < 2 ? new Coordinate[0] : vertices.toArray(Coordinate[]::new));
    }

    /** Returns a polygon, even if {@code box} has no area. */
    public static Geometry createRectangle(Envelope box) {
        return box.isNull()
                ? Geometries.FACTORY.createPolygon()
                : Geometries.FACTORY.createPolygon(new Coordinate[] {
                    new Coordinate(box.getMinX(), box.getMinY()),
                    new Coordinate(box.getMinX(), box.getMaxY()),
                    new Coordinate(box.getMaxX(), box.getMaxY()),
                    new Coordinate(box.getMaxX(), box.getMinY()),
                    new Coordinate(box.getMinX(), box.getMinY())
                });
    }

    /** Connects points, each of which must differ from the previous one. */
    public static Geometry connectPoints(List<Geometry> points) {
        List<Coordinate> vertices = listVertices(points);
        for (int i = 1; i < vertices.size(); i++) {
            if (vertices.get(i).equals3D(vertices.get(i - 1))) {
                throw GeometryErrors.create("The point at index %d duplicates the previous one", i + 1);
            }
        }
        return createLine(vertices);
    }

    /** Connects points and line strings. A vertex that ends one and starts the next appears once. */
    public static Geometry connectLines(List<Geometry> parts) {
        List<Coordinate> vertices = new ArrayList<>();
        for (Geometry part : parts) {
            if (!part.isEmpty()) {
                Geometries.checkType(part, part instanceof Point ? Point.class : LineString.class);
                List<Coordinate> added = List.of(part.getCoordinates());
                boolean repeats = !vertices.isEmpty() && vertices.getLast().equals3D(added.getFirst());
                vertices.addAll(added.subList(repeats ? 1 : 0, added.size()));
            }
        }
        return createLine(vertices);
    }

    public static Geometry createMultiPoint(List<Geometry> points) {
        return Geometries.FACTORY.createMultiPointFromCoords(
                listVertices(points).toArray(Coordinate[]::new));
    }

    private static List<Coordinate> listVertices(List<Geometry> points) {
        List<Coordinate> vertices = new ArrayList<>();
        for (Geometry point : points) {
            if (Geometries.castGeometry(point, Point.class).isEmpty()) {
                throw GeometryErrors.create("The point at index %d is empty", vertices.size() + 1);
            }
            vertices.add(point.getCoordinate());
        }
        return vertices;
    }

    /** The first of {@code lines} is the shell, and the others are holes. */
    public static Geometry createPolygon(List<Geometry> lines) {
        List<LinearRing> rings = lines.stream()
                .map(line -> Geometries.FACTORY.createLinearRing(
                        Geometries.castGeometry(line, LineString.class).getCoordinates()))
                .toList();
        return Geometries.FACTORY.createPolygon(
                rings.getFirst(),
                rings.stream().skip(1).filter(ring -> !ring.isEmpty()).toArray(LinearRing[]::new));
    }

    /** Returns the most specific kind of collection that can have {@code elements}. */
    public static Geometry collectElements(List<Geometry> elements) {
        GeometryFactory factory = Geometries.FACTORY;
        return elements.size() != 1
                ? factory.buildGeometry(elements)
                : switch (elements.getFirst()) {
                    case Point point -> factory.createMultiPoint(new Point[] {point});
                    case LineString line -> factory.createMultiLineString(new LineString[] {line});
                    case Polygon polygon -> factory.createMultiPolygon(new Polygon[] {polygon});
                    default -> Geometries.createCollection(elements);
                };
    }

    public static Geometry computeBuffer(Geometry geometry, double distance) {
        return YieldPoints.callCancelably(() -> geometry.buffer(distance, BUFFER_SEGMENTS_PER_QUADRANT));
    }

    /** JTS takes the only vertex of several equal points for the end of a ring, and drops it. Their hull is one point. */
    public static Geometry computeBoundingCircle(Geometry geometry) {
        return new MinimumBoundingCircle(geometry.convexHull()).getCircle();
    }

    public static Geometry mergeLines(Geometry lines) {
        LineMerger merger = new LineMerger();
        if (lines instanceof Lineal) {
            merger.add(lines);
        }
        return Geometries.FACTORY.buildGeometry(merger.getMergedLineStrings());
    }

    public static Geometry polygonizeLines(List<Geometry> lines) {
        Polygonizer polygonizer = new OrderedPolygonizer();
        polygonizer.add(lines);
        return polygonizer.getGeometry().norm();
    }

    public static Geometry computeVoronoiPolygons(Geometry sites, double tolerance) {
        GeometryErrors.checkRange("The tolerance", tolerance, 0, Double.MAX_VALUE);
        if (sites.getEnvelopeInternal().maxExtent() == 0) {
            return Geometries.createCollection(List.of());
        }
        Envelope box = new Envelope(sites.getEnvelopeInternal());
        box.expandBy(box.getDiameter());

        Geometry rectangle = Geometries.FACTORY.toGeometry(box);
        // A cell is convex, but its rounded vertices can make its ring cross itself.
        return Geometries.createCollection(
                Geometries.listElements(triangulateSites(sites, box, tolerance).getVoronoiDiagram(Geometries.FACTORY))
                        .stream()
                        .map(Geometry::convexHull)
                        .map(cell -> box.contains(cell.getEnvelopeInternal())
                                ? cell
                                : Overlays.computeOverlay(rectangle, cell, OverlayNG.INTERSECTION))
                        .toList());
    }

    private static QuadEdgeSubdivision triangulateSites(Geometry sites, Envelope box, double tolerance) {
        QuadEdgeSubdivision triangles = new QuadEdgeSubdivision(box, tolerance);
        IncrementalDelaunayTriangulator triangulator = new IncrementalDelaunayTriangulator(triangles);
        triangulator.forceConvex(false);
        for (Coordinate site : DelaunayTriangulationBuilder.extractUniqueCoordinates(sites)) {
            ThreadControl.yieldIfNeeded();
            triangulator.insertSite(new Vertex(site));
        }
        return triangles;
    }

    /** Returns the points at the first {@code count} multiples of {@code fraction} of the length of a line that is not empty. */
    public static List<Geometry> interpolatePoints(Geometry line, double fraction, int count) {
        Coordinate[] vertices = Geometries.castGeometry(line, LineString.class).getCoordinates();
        GeometryErrors.checkRange("The fraction", fraction, 0, 1);
        double totalLength = line.getLength();
        List<Geometry> points = new ArrayList<>();
        int end = 1;
        double startLength = 0;
        for (int multiple = 1; multiple <= count; multiple++) {
            double targetLength = multiple * fraction * totalLength;
            for (;
                    end < vertices.length - 1
                            && startLength + vertices[end - 1].distance(vertices[end]) <= targetLength;
                    end++) {
                startLength += vertices[end - 1].distance(vertices[end]);
            }
            double segmentFraction = targetLength >= totalLength
                    ? 1
                    : (targetLength - startLength) / vertices[end - 1].distance(vertices[end]);
            points.add(Geometries.FACTORY.createPoint(
                    LinearLocation.pointAlongSegmentByFraction(vertices[end - 1], vertices[end], segmentFraction)));
        }
        return points;
    }
}
