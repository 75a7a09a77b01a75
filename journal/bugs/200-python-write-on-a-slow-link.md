# Python could not write a batch that took over 2 s to send

**Found by** an independent tester (a model), on the clients.

**How it showed.** 16 MB over a link of 4 MB/s failed for the whole timeout of 60 s.

**Cause.** urllib3 sends the body under the connect timeout, and the socket applies that to the whole body. Behind it stood two more fixed times: 5 s for an attempt, and 1 s for a probe of the node over the same full link.

**Fix.** All three grow with the body, as for a link of 100 kB/s, within the caller's timeout; the probe's up to 5 s. The Java producer's 10 s for an attempt grows in the same way.

**Cost.** A frozen node is left after 6 s instead of 2 s while a large batch is sent to it.

**Test.** `test_a_large_body_may_take_long_to_send`. None covers the Java change.
