# Python did not retry an answer that was cut inside its head

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** Behind a proxy that closes connections, `write` raised `JSONDecodeError`, with no outcome.

**Cause.** `http.client` takes the end of the stream for the end of the head, and gives an empty body.

**Fix.** Every answer of a node has a body, so one without is UNAVAILABLE with outcome `unknown`.

**Cost.** None.

**Tests.** `test_an_answer_that_is_cut_anywhere_is_asked_for_again`.
