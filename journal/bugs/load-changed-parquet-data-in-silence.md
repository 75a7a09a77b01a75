# `load` changed some Parquet data without a word

**Found by** an independent tester (a model), as a lead.

**How it showed.** Beside `kw`, a column or nested field `kW` became `kW_1`. A nested DECIMAL(24,24) became `[.000...]`, which is no JSON. A folder `took=3600` of a pandas duration became the number 3600. Nanoseconds were cut, and a decimal with a fraction was rounded into an existing REAL or DOUBLE column.

**Cause.** DuckDB renames namesakes and spells such decimals so. Only the file's own columns were searched for durations. Times are stored in microseconds, which the manual said only of CSV and JSON.

**Fix.** Names come from the file's schema, so namesakes are refused as in CSV. The decimal gets its zero. A folder that counts what pandas' metadata calls a duration is refused. Times are still cut, as in every write, but `load` names each such column, in any format. It also names a column whose decimals lose digits; refusing those would leave no way to load them into a table of floats.

**Cost.** Files with namesakes must be written again. A second `load` of a file with such a decimal reads it otherwise than the first, so it stops and adds nothing.

**What is not fixed.** With `store_schema=False` a file has no metadata, and a duration is a plain INT64. The same goes for the folders of an Arrow table that never was a frame. DuckDB cuts an INT96 before `load` sees it, so such a column is named whether it had nanoseconds or not.

**Tests.** `FaithfulLoadTest.parquetNamesThatDifferOnlyInCaseAreNotChanged`, `aNestedDecimalWithoutWholeDigitsIsJson` and `aFolderThatCountsADurationIsRefused`; `LoadTest.aLoadNamesTheColumnsWhoseNanosecondsItCuts`, `aLoadNamesAColumnWhoseNanosecondsItCannotSee` and `aLoadNamesTheColumnsWhoseDecimalsItRounds`.
