# A Python `bytes` parameter that is inserted into TEXT is stored as its escapes

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `INSERT INTO t VALUES ($1)` with `b"ab"` stored the text `\x61\x62` in a TEXT column. One DuckDB stores `ab`, and a producer's write refuses it.

**Cause.** HTTP's parameters are JSON, which has no bytes. The client sends their escapes, and the node cannot tell those from text.

**Fix.** HTTP takes `{"base64": ...}` as a parameter of type BLOB, and the client sends that. Escaping only what DuckDB does would have stored `ab` too, but let `b"12"` pass for a number.

**Cost.** The client's `bytes` parameters need nodes of this release. As in one DuckDB, a BLOB that becomes TEXT has escapes for the bytes that are not plain ASCII.

**Test.** `test_values.py::test_a_bytes_parameter_is_a_blob`, which replaces an expected failure.
