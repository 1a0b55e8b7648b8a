# Large results

## Problem

A result counted against its user's quota for two minutes after it was read, so the third of three extracts failed. Pages also crossed the
client's network as uncompressed JSON, although the spool holds them in zstd.

## Freeing received pages

A request for page n acknowledges the earlier pages, and a spooled segment has its own acknowledgement. The leader keeps these in memory
only, so a page costs no log entry, and a failover only delays a release. They are used in a shortage, for a result with one reader.

On a spool of 240 MB, extracts of 46 MB through JDBC failed from the third on. Now five of five succeed, with inline and with spooled
segments.

That release broke the promise that a token can be fetched again, and was [removed](bugs/read-pages-freed-early.md). An extract now waits.

## Encodings

Figures are from four cores of a busy machine. The builds took turns. Each cell has the median and range in seconds: of four runs from
the first row to the last for JDBC, and of three whole queries for Python. All checksums were equal.

| Client and link | Before | Inline segments | Spooled segments | Plain rows with `Accept-Encoding` |
|---|---|---|---|---|
| JDBC 483, 600,572 rows, loopback | 2.2 (2.0 to 2.2) | **1.9** (1.7 to 2.5) | 1.9 (1.9 to 2.3) | gzip: 3.9 (3.3 to 4.1) |
| JDBC, 150,000 rows, 100 Mbit/s | 1.9 (1.8 to 2.0) | **1.1** (1.0 to 1.3) | | gzip: 1.4 (1.1 to 1.9) |
| Python 0.333, 150,000 rows, loopback | 2.6 (2.5 to 2.9) | **3.2** (2.4 to 3.4) | 2.8 (1.8 to 3.2) | zstd: 2.3 (2.0 to 2.7) |
| Python, 150,000 rows, 100 Mbit/s | 7.2 (4.8 to 7.3) | **7.1** (4.9 to 7.8) | | zstd: 4.3 (3.5 to 4.8) |

The defaults are bold. On loopback the [clients are the limit](client-protocol.md#large-exports), so JDBC gains most on a slow link. Python gains
nothing from LZ4 segments. It was faster with `encoding=None`, but only some installations accept zstd.

Small results are as fast as before. With 200 alternating queries on fresh clusters, the medians of `SELECT 1` were 48.4, 47.7 and 49.4 ms
before, and 48.5, 47.8 and 50.2 ms after. A run on the clusters that had served the extracts gave 54.1 and 59.1 ms.

- **`Accept-Encoding` alone** does not suit JDBC, which accepts only gzip. The gateway compresses while the client waits. A client that
  offers no segments and accepts only gzip still pays that on a fast network, unless it disables compression.
- **Spooled segments by default** gain nothing, since both clients fetch them one after another. They add failures: the Java client's
  `OkHttpSegmentLoader` has no retry loop, and Python's `TrinoRequest.unauthenticated` drops `verify`. They need `spooling_enabled`.
- **The client's first offer**, which is `json+zstd`, was the first default. Eight threads in one Python process then got `ZstdError`,
  because client 0.333 shares one decompressor among them. Only Trino's Java clients now get zstd unless a client offers it without LZ4.

## Faults

JDBC and Python each read 600,572 rows in all three forms at once, while the leader was killed, a spool node was paused and then killed, and
the gateway restarted. All six checksums matched a run without faults. JDBC 468 and 475 read both kinds of segments too.

The first gateway treated one oversized page as an unreachable spool, and had the leader relay every segment of the cluster for 30 s.
