# An import changed values

**Found by** an independent tester (a model), on imports and exports.

**How it showed.**

| In the file | In the table |
|---|---|
| The strings `12345678.9` and `1e-60` | The REALs 12345679 and 0 |
| The string `10:00:00 BST` | The time of Dhaka. `CST` was Chicago's summer time |
| A decimal of 19 digits in a VARIANT, or in JSON within a list | Its nearest double |
| 1000-01-01 in Spark's old calendar | 1000-01-06 |
| A page whose CRC does not fit | 6318 for 2222 |
| A struct with `a` and `A`, or a duration that had become a folder | The key `A_1`, and a bare count |

**Cause.** DuckDB's casts are lenient, and a regular expression for each type tried to notice when. Its `to_json` parses any JSON within a value again, with doubles. It reads neither Spark's marks nor CRCs.

**Fix.** Strings no longer go through DuckDB's casts. `SpelledValues` reads them with the HTTP port's parser, and refuses a float that neither is the number nor prints as it. `SqlType.jsonOf` spells nested values by their type, and copies JSON's text.
`ForeignSchema`, `OldCalendar` and `PageChecksums` judge the file. Early days of the old calendar are refused and not converted, since some of them, such as 1000-02-29, have no equal. BSON is read as bytes, and a map without values is refused by name.

**Cost.** Strings with a zone's abbreviation, and floats printed with more digits than they need, are now refused. Each page's header is read twice. No file that Spark itself wrote in the old calendar was tried.
Three imports of 2M rows of strings into BIGINT, DOUBLE and TIMESTAMP took 0.7 to 1.5 s on four shared cores, and no less before.

About 100 files of apache/parquet-testing were imported before and after. Only six differed: two with wrong checksums, two variants with long decimals, the map without values, and BSON, where that run found a mistake in the fix.

**Test.** `python/tests/test_copy.py`, `ForeignSchemaTest`, and `DuckEngineTest.variantsAndJsonKeepTheirDigitsAtAnyDepth`.
`python/tests/test_same_values.py` sends the same seeded values through HTTP, both clients, the sink's conversion, `load`, COPY and an export. The new Python tests failed on the old code.
