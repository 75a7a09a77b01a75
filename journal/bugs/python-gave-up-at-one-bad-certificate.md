# Python gave up at one node's bad certificate

**Found by** an independent tester (a model), by reading the clients.

**How it showed.** A call failed with `UNAUTHENTICATED`, though the next node would have answered.

**Cause.** A certificate's failure was final, so that a wrong `ca_file` is reported at once.

**Fix.** Nothing has been sent by then, so the same attempt goes on to the other addresses. It is final if all fail so.

**Cost.** With a wrong `ca_file` and a node that is down, the call can end with `UNAVAILABLE` at its timeout.

**Test.** `test_a_bad_certificate_is_final_only_if_every_node_has_one`.
