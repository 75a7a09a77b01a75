# A nested record stopped the sink for good

**Found by** an independent tester (a model), on the Kafka sink.

**How it showed.** An array nested 900 deep ended the task with `StackOverflowError`, again after each restart, and was never reported.

**Cause.** The parser took 1,000 levels, and the converter recursed through streams, at about ten frames a level.

**Fix.** The parser takes 512 levels, and the walks are loops. Values of other converters have the same bound. Our other parsers were bounded already.

| Smaller find | Fix |
|---|---|
| `-0` was stored as `0.0` in a DOUBLE | It is read as a fraction |
| A schema's `float` or `double` rounded a number, and a BIGINT took that | Such a field keeps its digits, and the column decides. Refusing it would have stopped producers that send long fractions for a REAL |
| A record of no bytes stopped the task, also with `tombstones=ignore` | It is a tombstone, as for Connect's own converter |
| A null decimal without a scale would have ended a task that makes columns (only read) | The converter refuses that schema |

**Cost.** A record of 513 to 1,000 levels is reported, where a TEXT column could take it before. Transforms see a string for a number that its type would round.

**Test.** `ExactJsonConverterTest`.
