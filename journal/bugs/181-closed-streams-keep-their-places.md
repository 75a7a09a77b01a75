# Closed watermark streams kept their places

**Found by.** An independent tester (a model), on limits and guards.

**How it showed.** After 1,000 streams with an interval of ten minutes were opened and closed, the next got 429.

**Cause.** A stream looked for its client only after each pause.

**Fix.** The client's leaving ends the pause. `/v1/wait` never looked at all; it now waits in turns of 30 s and stops when its client has gone. `EXPLAIN ANALYZE` over HTTP is cancelled like a SELECT. A native client's wait still keeps its place until its own timeout.

**Cost.** A long wait asks the leaders again every 30 s.

**Test.** `StalledClientsTest.aStreamGivesUpItsPlaceWhenItsClientLeaves`. The turns and EXPLAIN have no test.
