# A retention floor is a time and a cut

**Problem.** A table had one floor, which never fell and applied to every row. After retention was lengthened, a backfill was
acknowledged as durable, hidden from its own token, and deleted seconds later. One node's clock being 30 days ahead for 3 s did the same
to current rows. Each read also worked out a floor from its own node's clock, so no two cuts had the same one, and no kept rollup was ever found again.

The options below were reasoned about, not measured. What was chosen is checked by `RetentionSimulation`, which catches three planted bugs.

| Question | Option | Why not |
|---|---|---|
| What a floor covers | Every row, until retention is changed | Nothing closes it after a jump of the clocks |
| | **The rows up to a cut** | Chosen. It costs a position for each partition, and rows that arrive too old are read until a floor covers them |
| What a token holds | The number of the version that set the floor | Every replay would have to look it up, and replaced floors are gone |
| | **The floors themselves** | Chosen. Such a token is about twice as long; the floors come last, where an old client ignores them |
| A full list | Join two floors | Either rows go early, or rows that views still hold come back |
| | **Set no more until one is replaced** | Chosen: rows stay longer, which is allowed |
| Rows that arrive too old | A floor for each commit that has some | One meter whose clock says 1970 would expire every cut within seconds, for ever |
| | Wait for the next day's floor | A mistaken load would stay visible for a day |
| | **At once, then with doubling gaps** | Chosen: at most 19 floors a day |
| Views and indexes | Apply the floors inside pieces | A view's partials have no positions. An index's rows do, but its manifest would have to record which floors each dropped piece lay under |
| | **Pieces answer from the highest floor on, and the table for what is older** | Chosen. No stored piece changes. It was already done for the bucket across the floor |

**The price.** History that is loaded after a lengthening, and is older than the highest floor, is read from the table by views and searches.
A search of a table with a floor also makes one scan for such rows, unless its filter on time rules them out. Files that may hold removed
rows are filtered in Java, so DuckDB knows nothing of floors.
