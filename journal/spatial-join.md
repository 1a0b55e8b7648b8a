# Geospatial functions and the spatial join

## Problem

Analysts join positions with zones, and Bobbin had no geometry. The target was 100 million points in 10,000 polygons faster than Trino,
also for outer joins and for a build side that cannot be broadcast.

## Values

A value is little-endian extended WKB. A point's coordinates and a polygon's edges are read in place, so the most frequent tests never
create a JTS object. The decoder is ours, since that of JTS has no limit on nesting.

JTS cannot be canceled, and the overlay of two lines of 10,000 vertices can have millions of nodes. Every 128th decoded vertex is
therefore a subclass whose `equals2D` and `getZ` yield, and so does the precision model, through which the buffer's vertices pass.

That missed geometries of many parts. With 20,000 vertices, the longest CPU time between two yields was 16 s for the buffer of triangles, 9 s for
the nearest points of two multipoints, and 3.6 s for an intersection. So coordinate sequences yield too, when they are created and at every
32nd read. JTS also caught the cancellation of a buffer and retried with less precision, so a cancellation now passes through it as an `Error`.
Loops that only read fields get their yield points by [instrumentation](bugs/geometry-operation-delays-cancel.md).

`IndexedFacetDistance` filled a 2 GB worker's heap for two sets of 10,000 parallel segments, since it queues pairs of nodes. For two circles
of 1,000 vertices on a busy machine it takes 71 µs, a search for each facet 2,543 µs, and the depth-first search that replaced it 53 µs.

A predicate used to index whichever operand was reused. For invalid polygons JTS then gives different answers, so a join of 300 by 500 shapes
differed by up to 26 pairs between plans. Now the larger operand is always indexed. A reused polygon of 1,000 vertices still takes 1.1 µs a test,
but one that is tested once takes 34 to 49 µs instead of 11 to 16 µs. Tests of a point and a polygon are unchanged.

## The operator

A new plan node would have needed its own outer joins, chunks, grids and shared inputs. A `MatchCursor` inherits them all, so the spatial join is
a hash join whose filter has a `SpatialCondition`. The rows of each equality key are contiguous in one packed R-tree, and a search is restricted to
their range. A row whose operand fails gets an infinite box, so the ordinary filter decides whether its error counts.

CPU time for each point of the target join, on a busy machine:

| Step | Time | In the profile |
|---|---|---|
| Each candidate is tested at once, in a grid of its polygon | 950 ns | 56% in a chain of dependent cache misses: locator, cell, edge list, vertices |
| Candidates are located in batches, with one loop for each link of the chain | 590 ns | the box tests are now 38% |
| A box is two words, tested by two subtractions instead of four comparisons of floats | 570 ns | the box tests fall from 2,009 to 1,175 samples; the machine's load hid most of that |

## Deferred errors

Error deferral evaluates a condition again above its join. For `ST_Contains(ST_GeometryFromText(wkt), ...)` that parses a polygon for each
pair, and carries its text through exchanges. The first attempt exempted spatial conditions, which weakened the manual's rule on errors and
left correlated sub-queries slow. `SpatialDeferral` instead computes each input row's error and SRID below the join, and defers a check of those.

## Large build sides

| Option | Why not |
|---|---|
| The existing grid of tasks, with an index for each chunk | Each probe row searches every chunk. It remains the fallback after a wrong estimate. |
| Trino's: repeat both sides in a KDB tree's cells, and keep a pair only in one | A left row in several cells rules out outer and semi joins, and users must store the tree. |
| Fixed tiles | The unit and the density of the data are unknown. |

These were rejected by reasoning, not built. In the chosen plan a left row has one cell, and a right row goes to each cell whose left rows'
envelope it meets. It is made of ordinary aggregates and joins, so skewed cells are divided like any frequent key. It costs a second scan of each
input, and a few huge left geometries widen their cells.

An outer join that preserves its small input broadcasts it twice, and finds its unmatched rows by the condition's columns. For a spatial
condition those become digests, since grouping by a polygon's text would hash kilobytes for each pair.

## Measurements

All are from four cores of a busy machine, with one worker. Trino is version 368, the newest whose geospatial plugin was available. Half of the
points lie in clusters with Zipf frequencies, and the polygons are WKT in Parquet.

| Join of 100 million points | Bobbin | Trino 368 |
|---|---|---|
| 10,000 polygons of 100 vertices | 17 to 25 s | 364 s, with the same result, in one run that shared its cores with a build |
| The same, as a left join from the polygons | 39 s, one run | not run |
| 1,000,000 polygons of 12 vertices, partitioned | 62 s, one run | not run |

Trino 483's operator was tried through a minimal plugin of three functions. It took 137 s of CPU for 5 million points, which may be a defect
of that setup, so it is no baseline. A ray in memory needs perhaps 50 ns, so Bobbin's 570 ns are far from the limit. The tree search is the
largest part that remains.

The functions ran alternately, three times each, as whole queries:

| Query | Bobbin, s | Trino 368, s |
|---|---|---|
| `ST_GeometryFromText` and `ST_Area`, 10,000 polygons | 0.65 to 0.74 | 0.41 to 0.52 |
| Parsing and `ST_AsText`, 3,000 polygons | 0.35 to 0.56 | 0.67 to 0.85 |
| Parsing and `to_geojson_geometry`, 3,000 polygons | 0.27 to 0.35 | 0.28 to 0.32 |
| `ST_Buffer`, 500 polygons | 0.25 to 0.37 | 0.92 to 1.20 |
| `geometry_union_agg`, 100 polygons | 0.13 to 0.21 | 1.77 to 1.91 |
| `ST_Contains` of a constant, 1 million points | 0.10 to 0.19 | 1.08 to 1.31 |
| Spherical `ST_Distance`, 500,000 points | 0.12 to 0.19 | 0.36 to 0.39 |
| `bing_tile_at` and its quadkey, 3 million points | 0.34 to 0.43 | 1.45 to 1.54 |

The WKT parser of JTS is slower than Esri's. Of 7,584 results over sample geometries and positions, 194 differed at first. Four rules were then
changed to Trino's, and `docs/geospatial.md` lists the remaining kinds.

`FunctionSpeedTest` gave these CPU times for each row of the other new families, in one run:

| Function | Bobbin, ns | Trino 483, ns |
|---|---|---|
| `word_stem` | 183 | 218 |
| `render` | 107 | 89 |
| `bar` | 336 | 290 |
| `make_set_digest` | 171 | 806 |
