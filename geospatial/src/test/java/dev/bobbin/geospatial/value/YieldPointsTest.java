package dev.bobbin.geospatial.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.bobbin.core.thread.ThreadControl;
import dev.bobbin.geospatial.measure.DistanceMetric;
import dev.bobbin.geospatial.operation.Constructions;
import dev.bobbin.geospatial.operation.Overlays;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.LineString;
import org.locationtech.jts.geom.PrecisionModel;
import org.locationtech.jts.noding.SegmentStringUtil;
import org.locationtech.jts.noding.snapround.SnapRoundingNoder;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.simplify.TopologyPreservingSimplifier;

class YieldPointsTest {
    /** The operands cross themselves and each other millions of times, so no operation ends soon unless it is canceled. */
    @Test
    void longOperationsCanBeCanceled() {
        GeometryValue first = createRandomLine(1);
        GeometryValue second = createRandomLine(2);
        assertCancelable(
                () -> Overlays.computeOverlay(first.getGeometry(), second.getGeometry(), OverlayNG.INTERSECTION));
        assertCancelable(() -> Overlays.computeUnion(List.of(first.getGeometry(), second.getGeometry())));
        assertCancelable(() -> Constructions.computeBuffer(first.getGeometry(), 1e-6));
        assertCancelable(() -> SpatialPredicate.OVERLAPS.test(first, second));
    }

    @Test
    void nearestPointSearchesCanBeCanceled() {
        Geometry first = decodeAsValue(Geometries.FACTORY.createMultiPointFromCoords(
                createRandomLine(1).getGeometry().getCoordinates()));
        Geometry second = decodeAsValue(Geometries.FACTORY.createMultiPointFromCoords(
                createRandomLine(2).getGeometry().getCoordinates()));
        assertCancelable(() -> DistanceMetric.findNearestPoints(first, second));
        assertCancelable(() -> first.distance(second));
    }

    /** JTS compares each part of a buffer with all previous ones. */
    @Test
    void bufferYieldsBetweenItsParts() {
        Coordinate[] centers = new Coordinate[20];
        Arrays.setAll(centers, index -> new Coordinate(3 * index, 0));
        Geometry points = Geometries.FACTORY.createMultiPointFromCoords(centers);
        assertThat(countYieldsInMethod("buildSubgraphs", () -> points.buffer(1, 1)))
                .isGreaterThanOrEqualTo(centers.length);
    }

    @Test
    void comparisonOfParallelSegmentsYields() {
        LineString[] segments = new LineString[200];
        Arrays.setAll(
                segments,
                x -> Geometries.FACTORY.createLineString(
                        new Coordinate[] {new Coordinate(x, 0), new Coordinate(x + 999, 999)}));
        Geometry lines = decodeAsValue(Geometries.FACTORY.createMultiLineString(segments));
        assertThat(countYieldsInMethod("intersectChains", lines::isSimple)).isPositive();
    }

    @Test
    void locationOfManyPointsYields() {
        Geometry circle =
                Geometries.FACTORY.createPoint(new Coordinate(0.5, 0.5)).buffer(1);
        Coordinate[] points = createRandomLine(1).getGeometry().getCoordinates();
        assertThat(countYieldsInMethod(
                        "locatePointInRing",
                        () -> Arrays.stream(points)
                                .filter(point -> PointLocation.isInRing(point, circle.getCoordinates()))
                                .count()))
                .isPositive();
    }

    /** The retry of a buffer creates this noder, with a precision model that does not yield. */
    @Test
    void snapRoundingYields() {
        Coordinate[] vertices = new Coordinate[5000];
        Arrays.setAll(vertices, index -> new Coordinate(10 * index, 10 * (index % 2)));
        Geometry line = Geometries.FACTORY.createLineString(vertices);
        assertThat(countYieldsInMethod("snapSegment", () -> {
                    new SnapRoundingNoder(new PrecisionModel(1))
                            .computeNodes(SegmentStringUtil.extractNodedSegmentStrings(line));
                    return line;
                }))
                .isPositive();
    }

    @Test
    void simplificationYields() {
        Coordinate[] vertices = new Coordinate[2000];
        Arrays.setAll(vertices, index -> new Coordinate(index, index * index));
        Geometry line = Geometries.FACTORY.createLineString(vertices);
        assertThat(countYieldsInMethod("simplifySection", () -> TopologyPreservingSimplifier.simplify(line, 0)))
                .isPositive();
    }

    @Test
    void assignmentOfHolesYields() {
        List<Geometry> triangles = IntStream.range(0, 100)
                .mapToObj(index -> Constructions.createLine(List.of(
                        new Coordinate(3 * index, 0),
                        new Coordinate(3 * index + 1, 0),
                        new Coordinate(3 * index + 999, 999),
                        new Coordinate(3 * index, 0))))
                .toList();
        assertThat(countYieldsInMethod("findEdgeRingContaining", () -> Constructions.polygonizeLines(triangles)))
                .isPositive();
    }

    private static Geometry decodeAsValue(Geometry geometry) {
        byte[] bytes = WkbEncoder.encodeValue(geometry, 0);
        return WkbDecoder.decode(bytes, 0, bytes.length);
    }

    private static int countYieldsInMethod(String methodName, Supplier<Object> operation) {
        AtomicInteger yieldCount = new AtomicInteger();
        Runnable yieldHook = () -> {
            if (StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals(methodName)))) {
                yieldCount.incrementAndGet();
            }
        };
        new ThreadControl(yieldHook, _ -> {}).call(operation);
        return yieldCount.get();
    }

    private static void assertCancelable(Supplier<Object> operation) {
        AtomicInteger yieldCount = new AtomicInteger();
        ThreadControl canceled = new ThreadControl(
                () -> {
                    yieldCount.incrementAndGet();
                    throw new CancellationException();
                },
                _ -> {});
        assertThatThrownBy(() -> canceled.call(operation))
                .isInstanceOfSatisfying(
                        CancellationException.class,
                        error -> assertThat(GeometryErrors.translate(error)).isSameAs(error));
        assertThat(yieldCount).as("Number of cancellations thrown").hasValue(1);
    }

    private static GeometryValue createRandomLine(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Coordinate[] vertices = new Coordinate[10_000];
        Arrays.setAll(vertices, _ -> new Coordinate(random.nextDouble(), random.nextDouble()));
        byte[] bytes = WkbEncoder.encodeValue(Geometries.FACTORY.createLineString(vertices), 0);
        GeometryValue line = new GeometryValue(bytes, 0, bytes.length, false);
        assertThat(line.getGeometry().getNumPoints()).isEqualTo(vertices.length);
        return line;
    }

    @Test
    void triangulationYieldsForEachSite() {
        Geometry sites = Geometries.FACTORY.createMultiPointFromCoords(
                Arrays.copyOf(createRandomLine(1).getGeometry().getCoordinates(), 100));

        assertThat(countYieldsInMethod("triangulateSites", () -> Constructions.computeVoronoiPolygons(sites, 0)))
                .isGreaterThanOrEqualTo(100);
    }
}
