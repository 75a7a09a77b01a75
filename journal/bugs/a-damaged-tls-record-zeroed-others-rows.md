# One connection's damaged TLS record zeroed other clients' rows

**Found by** an independent tester (a model), on the clients and connectors, through a proxy that flipped bits. 0.3.0 has the same code.

**How it showed.** With TLS on, a record was damaged on one connection. Rows that other clients were writing, on sound connections, were acknowledged and stored with zeros in place of their values.

**Cause.** The JDK decrypts a record where it lies. If the tag does not match, `GaloisCounterMode` (25.0.3) clears the output: in an array from the record's
start, but in a direct buffer from the buffer's own start. Netty gives it a view of a whole pooled chunk, so all that lay before the record was cleared. That was any
connection's unfinished request, answer or frame, also after its checksum had passed.

**Fix.** Both ends copy what they read into a heap buffer before it is decrypted. The PostgreSQL port, the store's client and the command line use the JDK's own sockets, which share no buffers.

Leaving out the AES-GCM suites was rejected, since some clients have no other. Wrapping the engine to slice its buffers would save the copy, but takes some thirty delegating methods.

**Cost.** With TLS, one more copy of each byte received. It was not timed.

**Test.** `DamagedTlsRecordTest`. On three real nodes, eight writers ran for 20 s beside 1,300 damaged records. Before the fix 671,744 of 40 million values were stored as 0, and 425 writes failed. After it there were none of either.
