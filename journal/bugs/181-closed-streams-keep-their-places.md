# Closed watermark streams kept their places

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** After 1,000 streams with an interval of ten minutes were opened and closed, the next got 429.

**Cause.** A stream looked for its client only after each pause.

**Fix.** The client's leaving ends the pause. `/v1/wait` never looked at all; it now waits in turns of 30 s and stops when its client has gone. `EXPLAIN ANALYZE` over HTTP is cancelled like a SELECT. The native port told no handler that its caller had gone; now its waits end in the same way, and so do its reads that have not had their first page.

**Cost.** A long wait asks the leaders again every 30 s.

**Test.** `StalledClientsTest.aStreamGivesUpItsPlaceWhenItsClientLeaves` and `aNativeFollowerEndsWithItsConnection`. The turns and EXPLAIN have no test.
