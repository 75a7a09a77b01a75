# The watermark stream went backward, and kept a stale token

**Found by** an independent tester (a model), on watermarks.

**How it showed.** A view that was dropped and made again within one interval fell to 0 in a `changes` event. After a DELETE or ERASE on a quiet table no event came, so reads at the stream's token showed deleted rows or got `CUT_EXPIRED`.

**Cause.** The stream told stages apart by name, and compared positions but not tokens, which also carry the schema version and the floors.

**Fix.** Stages are compared by ID, so a new view brings a whole `watermarks` event. A changed token is a change. That costs one more event for each ALTER, DELETE or floor.

**Test.** `WatermarkJsonTest`. It was written with the fix; the tester's script showed the failures.
