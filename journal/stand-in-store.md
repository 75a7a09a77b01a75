# The stand-in store and local processes

## The store

Commits rest on an atomic conditional PUT, and tests need faults that real servers cannot be asked for: a lost reply,
and a write that lands after its caller has given up. So the store is a small server on the JDK's HTTP server.

Keys as paths would be easy to browse, and were rejected by reasoning: `a` and `a/b` cannot both exist, long keys exceed
name limits, and every `..` is a risk. Files are named by the key's hash, and carry key and ETag in a footer, so one rename
replaces content and version together. The price is reading every footer at start.

The ETag is the content's MD5, as on S3, though a counter would be cheaper. A counter would hide the bug in which a
pointer returns to an earlier content and a stale `If-Match` succeeds. With MD5, SHA-256 and fsync, one upload ran at 140 to
210 MB/s on a busy shared machine.

A request is received whole and then applied, as two steps, so that a fault can put seconds between them. Calls are
matched on their exact query parameters: otherwise `DELETE key?tagging` would delete the object.

The AWS SDK for Java checks the signing code in the tests. pyarrow 25 wrote, read, listed and deleted a 30 MB Parquet file.

## Local processes

`cluster.json` outlives its processes, and pids are reused. Comparing start times was considered, but the JDK derives
them from the wall clock. Each process instead carries its folder in a JVM flag, and a pid counts only while its command
line has that flag. This also treats a zombie as stopped. The class path travels in the environment, since the JDK
reads back only one page of a command line.

The launcher script builds into a new folder and swaps it in. Overwriting jars in place would corrupt running nodes.
