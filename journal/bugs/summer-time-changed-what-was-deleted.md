# Summer time changed what was deleted

**Found by** an independent tester (a model), on what the code assumes of DuckDB.

**How it showed.** With `hour(ts::TIMETZ AT TIME ZONE 'Europe/London') = 6`, a pending ERASE removed the rows of another hour once summer time had begun. A DELETE hid other rows, and a materialized view differed from its SELECT.

**Cause.** A TIMETZ has no date, so DuckDB takes the zone's offset of the present. Our list of functions goes by name, and the other overloads of `timezone` are sound.

**Fix.** If a condition or a view calls `timezone`, DuckDB's binder is asked which overload it is, and this one is refused. The zone `'UTC'` passes. Freezing the day's offset was the other way, but the zone can be a column, and a view would still differ from its SELECT.

**Cost.** An existing view of this kind must be dropped and made again. A stored DELETE of this kind does not say on which day it ran. Feature level 6 [guesses that](../positions.md), and takes the conversion in DELETE and ERASE again.

**Test.** `DeleteConditionsTest.nothingIsStoredThatSummerTimeWouldChange`.
