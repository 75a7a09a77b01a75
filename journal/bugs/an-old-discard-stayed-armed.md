# A `discard-logs` that had timed out could allow a later restore

**Found by** an independent tester (a model), on the operator's tools, by reading. A developer (a model) reproduced it in a test.

**How it showed.** The command was given while the controller's leader waited to read the record. The cluster went on, and that leader would have overruled its next objection to a restore unasked.

**Cause.** The operator's word was kept until an incarnation started, also if the wait ended otherwise.

**Fix.** It is forgotten when that wait ends. A call that is still open is repeated, and is then recorded as in any running cluster.

**Cost.** None.

**Test.** `OperatorsWordTest`.
