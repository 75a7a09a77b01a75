# A planned stop broke open calls

**Found by** a developer (a model), by reading, while looking into reads that failed in a restart at half the peak.

**Cause.** After its handover, a node closed its ports at once. The Java client sends a read again, so no scene had shown it. But HTTP calls, PostgreSQL statements and blocks, and results of several pages were cut off,
and a load balancer had no time to see `/ready` turn.

**Fix.** `OpenCalls` counts them. On SIGTERM, a node that clients have used in the last 10 s serves for 3 s more, with `Connection: close`. Then it refuses new calls with `UNAVAILABLE` or SQLSTATE 57P01, and waits for the open ones.

**Cost.** Such a stop takes 3 to 10 s longer. Calls that outlast that are still broken. It is skipped when fewer than two nodes stay on duty.

**Test.** `PlannedStopTest`. [The runs](../runs-floods.md) also cover the node's return.
