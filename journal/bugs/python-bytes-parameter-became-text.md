# A Python `bytes` parameter that is inserted into TEXT is stored as its escapes

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `INSERT INTO t VALUES ($1)` with `b"ab"` stored the text `\x61\x62` in a TEXT column. One DuckDB stores `ab`, and a producer's write refuses it.

**Cause.** HTTP's parameters are JSON, which has no bytes. The client sends their escapes, and the node cannot tell those from text.

**Not fixed yet.** Escaping only what DuckDB does would store `ab`, but would let `b"12"` pass for a number. A parameter that carries its type would settle it, and has not been built.

**Expected to fail.** `test_values.py::test_expected_failure_of_a_bytes_parameter_that_is_inserted_into_text`.
