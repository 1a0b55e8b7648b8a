/** An S3-compatible server with the latency, bandwidth and faults of object storage, for tests and benchmarks. */
package dev.bobbin.testing.objectstore;
