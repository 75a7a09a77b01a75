# Wrong answers that come from DuckDB

**Problem.** A tester (a model) ran DuckDB's later test files against our 2.0.0, and found seven kinds of everyday SQL with wrong answers. Two of them made a DELETE take rows that did not match.
Our own comparisons could not see any of this, since their judge was the same DuckDB with the same optimizer.

**Decision.** Take 2.0.1, the newest release. Keep each remaining fault from DuckDB by the narrowest rewrite that is sound, and refuse only rare syntax that has no rewrite. Add judges that do not share the optimizer.

## What 2.0.1 changed

It mends five of the seven, the LEFT form of the overlap join, the LATERAL aggregate with ORDER BY, and the text of 2^81. We had expected to guard the last two ourselves.

It broke three assumptions of ours. Its parser refuses ESCAPE after SIMILAR TO, which the PostgreSQL port needs. It no longer works out a LIMIT as it binds, which `LateConversions` used to try a constant; `range()` does that now. And it proves that `x % 7 = 8` is false, so the tests' endless query ended at once.

| What crosses a rolling upgrade | Finding |
|---|---|
| Partial rows of aggregates, and views' pieces | They are plain SQL values, never DuckDB's states |
| `hash()`, by which nodes divide rows and a DELETE proves its rows | The same for scalar types. A test now pins it |
| Guards | Rewrites use only functions that 2.0.0 has, so an old node can run them. An old node still gives its old wrong answers, also in the fragments that it runs for a new one |
| Views built by 2.0.0 | They may hold wrong values, and have to be made again |
| Stored conditions | Plain ones compare one column with constants. Two such constants that differ only in `30 DAY` and `1 MONTH`, or a text of level 5 that met one of the faults, now take the rows that were meant. We found no way to keep the old, wrong rows |

## How the faults were found

1,573 test files on queries had changed between 2.0.1 and DuckDB's main branch of 31 December 2026. A throwaway runner gave their 16,628 queries to our library with our settings, and tried each mismatch again without each optimizer.
53 files had a mismatch that the optimizer caused, and 226 had another. Most of those are new features, sequences, other time zones or types that we do not allow. A second pass over 176 files that write Parquet found nothing more.
Slow test files, and those that need data files or other extensions, were not run. Errors, of which 385 were internal ones, were not followed up.

### Guarded

Each has a statement in `duckdb-faults.txt` or `DuckEngineTest`, which was wrong without its guard. The exception is the first row of each group: that statement was wrong on a
cluster of three processes, but not in the test's cluster, for a reason that we did not find. So the test also checks that its plan has the guard.

| DuckDB's fix | Fault | Guard |
|---|---|---|
| `9bfc45a9d48`, `896e9932939` | A SEMI or ANTI join of two inequalities and a further condition loses rows and NULLs | `FaultyJoins` |
| `f5c1733d0b2`, `1c1610f7b04` | After a subquery in an outer join's ON, a join without an equality reads the wrong columns | `FaultyJoins` puts a join with one row between them. In 1,800 combinations of joins, 38 to 48 were wrong and over 260 failed without it, and none with it |
| `5ab7a94a118` | `date_trunc('hour', a_date)` in a comparison | `MendingMacros` |
| `b0281f2a0a6` | `date_sub` of months is bounded by a file's first and last time | `MendingMacros` |
| `782fbe7b434` | `(?:)` in a pattern acts as an anchor | `MendingMacros` |
| `5710880cf22` | `a_timestamptz - INTERVAL '1 month 1 hour'` takes the hour first, and can miss by days | `MixedIntervals`. The PostgreSQL port was right |
| `4a108f2e878`, `b6cc6f52d6b`, `f73b7955116` | One key of GROUP BY in two spellings; several empty grouping sets | `RepeatedKeys` |
| `a310298318b` | The first row of each group of a join shows the key for a window's column | `FaultyExpressions` |
| `5ec4842ba32` | `IN` with a subquery among its elements drops rows | `FaultyExpressions` |
| `e1a2fe38c14` | A high `approx_quantile` of negative values is 0 | `FaultyExpressions`, if the fractions are constants |
| `ed14bca899e`, `39f71b49731`, `6ee90655a61` | `arg_min_nulls_last` and its twin; `quantile(... ORDER BY x DESC)`; `rank(ORDER BY x)` outside its frame | `FaultyExpressions` |
| `80aee1d387d` | A cast to TIMETZ is bounded by a file's first and last time | `FaultyExpressions` |
| `7e20e7fc6e9`, `ebbef0460e8` | Two `random()` in a WHERE are one; a random filter moves below an `unnest` | `FaultyBlocks` |
| `1806fd54440`, `27631ae488c` | DISTINCT sees only the first field of an unnested struct; a LIMIT on a union in a recursion | `FaultyBlocks` |
| `19f15b91081`, `f975ffbb96e` | An aggregate that is moved below a join makes a decimal sum 100 times too large, or a `product` NaN | `partial_aggregate_pushdown` is off. Only the second could be shown on Parquet |
| `173319b3334` | `'0.0000000001234e10'` as a narrow DECIMAL is 0 | `FaultyExpressions`, if it is a constant in a cast |
| `a7ceaafaf0c`, `3c1e71c80a0` | `ts::DATE = 'infinity'` inside an OR; `strptime` keeps the offset of the row before | `FaultyExpressions`, if the day and the formats are constants. We could show the first only in a select list |
| `969d33d9df5` | `ORDER BY #2` beside an unnested struct | `FaultyBlocks` |
| `e03aca01813`, `dfb65d6d153`, `9db5b3dab15` | Collations with a filter above EXCEPT, in a list's ORDER BY, and in `prefix` and `suffix` | `FaultyCollations` |
| `a4367d99c64`, `8bbc6e9fcd0` | The parser drops a part of `a IN (b IN (SELECT ...))`, and one of two WITH clauses | `FaultySyntax` refuses them by their tokens, since the tree no longer shows them |
| `8cc761c6353`, `ccbf1f45d43`, `f49305aecde`, `422942ddb83` | `lead` and `lag` with their own ORDER BY and IGNORE NULLS; ANY under a language's collation; `COLUMNS(lambda ...)` over FULL JOIN USING | `FaultySyntax` refuses them |

### Out of reach

| Why | Faults |
|---|---|
| The engine's zone is UTC | `date_trunc`, `date_diff` and casts where the clocks change |
| No such type or function | UNION, VARIANT, BIGNUM, TIME_NS, sequences, `USING KEY`, `EXPORT_STATE`, `JOIN BY` |
| The engine has no tables | Row group pruning, indexes, transactions, ILIKE on a column known to be ASCII |
| Not with our settings or calls | IEJoin with `IS NOT DISTINCT FROM` (`prefer_range_joins`), window self-joins, scans that filter on `filename` |
| Guarded earlier | Outer ASOF joins, `least` and `greatest` of intervals |

### Rare, and guarded later

These need rare syntax or extreme values, and were at first only listed in the manual, since a guard on the form alone would have slowed everyday statements. `TypedRewrite` ended that: it asks the binder for the types, so only the faulty ones are touched.
A statement with `median`, or with casts to DECIMAL that might be of text, takes one more binding when it is planned. Each had a test that pinned its wrong answer, and now pins the right one or the refusal.

| DuckDB's fix | Fault | Now |
|---|---|---|
| `9ee2271f31b` | `median` and `quantile_cont` of a DECIMAL with values of 16 to 18 digits | A result of over 53 bits fails. Widening every such column took 317-332 ms against 185-241 for 5M rows, and rounds where the narrow form truncates, which changed 2,437 of 10,000 everyday medians |
| `173319b3334` | Zeros after the point, with a positive exponent, in a column's text | The text is rewritten to begin with its first digit. The advice had been to go through `DECIMAL(38, s)`, but that loses digits too, with more zeros |
| `5710880cf22` | A step back of months and hours in `range` | It fails |
| `5710880cf22` | A sum with a volatile interval, two spellings or two types | The interval is computed once in a lambda, and each block is asked by itself |
| `f49305aecde`, `9db5b3dab15` | ANY and `suffix`, if the collation comes with a subquery's column | Any collation in the statement counts. ANY is refused |
| `3b6384fe040`, `f612bbf8efb` | `5 + ~2 & 12`; `regexp_extract` with names and the option `k` | Refused |
| `c14062d5e48`, `7439f6a7953` | TRY_CAST of years past 294,000 in a comparison; quarters before the year 1 | Rewritten |
| `94a94435f44`, `0c65d29ae34`, `ae08bafd775` | `fill` of integers; a running `list` of fixed arrays; `unnest` of an aggregate in a correlated subquery | Rewritten. `HAVING true` and `GROUP BY ()` did not mend the last, but a HAVING on the count does |
| `7c5445c3774`, `f75023d839a`, `6f485c957b6` | Intervals that compare as equal: inside constant lists, in `entropy`, and in `min(x, n)` | Rewritten. A materialized view with two such lists is refused |
| `52b59b7729e`, `d216a4f94a7`, `2ac1f8d2778`, `dff7d2cab96` | `json_merge_patch` of a non-object; a JSON key of digits in brackets; `strip_accents` with a zero byte; a field of a NULL from `list_select` | Rewritten |

That work showed that **materialized views had only the macros**, and none of the guards of the planner. Those that are made from feature level 7 on have them all.

A tester (a model) found that the first version broke more than it mended. It made such text fail, also in a TRY_CAST and where DuckDB was right. Its `strip_accents` had a lambda, which lost a collation and which no materialized view may have.
That and `list_select` are now macros, which the planner does not see.

### Text with an exponent

That left text such as `0.0000000001234e10` as a parameter, or without a cast. We had thought that only a cast function of our own could reach it. But the bound plan, which `TextUses` reads for fractions and times, shows where any constant goes.

The fault was also wider than its name. Of 42,000 random texts with exponents, cast to seven DECIMALs, 2,968 with leading zeros were off by more than the last place. Others without zeros were cut in place of rounded (`94.0978e2` gave 9409),
and 1,661 with a negative exponent, such as `39858e-5`, gave NULL. None went wrong in an INTEGER or BIGINT. So beginning the text at its first digit was not enough, and it is now spelled without any exponent.

| Where the text is | Now |
|---|---|
| A constant or parameter | Spelled plainly if the bound plan makes it a DECIMAL. If it is also read as text and could lose digits, the statement is refused |
| A column or JSON under a cast, also by way of TEXT | Spelled plainly in SQL. Forty zeros on each side make one formula serve every exponent |
| A column or JSON that is compared with a DECIMAL, or is `lag`'s default for one | The same. A decimal parameter there gets a plan of its own, and leaves the short paths |
| A column that `USING`, a `NATURAL` join, a `PIVOT` or a recursive `WITH` converts | Refused, by the bound plan. No expression holds that conversion |
| In a list or struct, or under `json_transform` or `cast_to_type` | The row fails if its text has an exponent and more digits than the DECIMAL |

That last check reads the whole value's text, and a second reader (a model) found two faults in its first pattern. It took a hash such as `a123456789012e4f` in any other field for a number, which one random trace ID in 380 would have met. And it passed negative exponents.
A search over digits and exponents showed when those give NULL: when the digits before the point outnumber the DECIMAL's whole digits. So a double as programs print it passes, unless the DECIMAL has no whole digit. A tester then found `0.002e2`, which gave NULL although it is short. Guessing patterns had failed twice, so about 35,000 random texts were cast to each of 16 DECIMALs and compared with `BigDecimal`. The two patterns let up to 677 wrong values through for one type. All began `0.0` and had a positive exponent, and with a third pattern for those, none is left.

A cast function of our own would be the one closed rule. It takes a registration for each of 779 types and DuckDB's whole grammar of numbers, puts a call into Java on every such cast, and still misses JSON. It was not built.

The first version made only the scaled parameter a literal. `DifferentialSqlTest` found that `coalesce($1, $2)` then gave its text type to the open parameter, so all of that statement's parameters become literals.

It also took a constant for a converted one wherever no subquery could stand in for it, as `TextUses` does for parameters. A tester (a model) found within minutes that `'1.5e3'` in a lambda or a PIVOT's list became `'1500'`. A cast to TEXT now stands in, which can stand anywhere.

Refusing every comparison of text with a DECIMAL would have been simpler, but stops `doc -> 'volts' > 229.5` and a string parameter that passes through a CTE. The mend costs one binding when a plan is made, if one side may be text and the other a DECIMAL.
Tables' own columns are known by name, so that takes an alias or a computed operand, in a statement that has a DECIMAL. It was not timed. The places were found by trying 21 forms on plain DuckDB, so there may be another. Any other is [now refused](bugs/text-casts-judged-by-the-plan.md).

**Views of earlier releases** with one of the five refused forms went on with DuckDB's answer. Their reads are now refused as a new statement is (`FaultyViewsTest`).

Two entries of the first list had no wrong answer to pin. TIMESTAMP_NS to TIMESTAMP_S (`a7c4f8ccfc6`) is an error, and we could not show the text of `-nan` (`b9a4326224b`) without a table of DuckDB's own.

The sign of a floating-point zero can also change in a join or a correlated subquery. To SQL they are one value.

## What the guards cost

Plain DuckDB on four shared cores, with 5M rows of Parquet. Each figure is the best and the worst of three runs, in ms.

| Query | Before | Chosen | Rejected |
|---|---|---|---|
| A filter on `date_trunc('month', a_date)` | 7-13 | 6, casting only for parts below a day | 86-169, always casting |
| A filter on `date_trunc('day', ts)` | 8-11 | 9-10 | 29-40 without `expression_rewriter` |
| `sum(date_sub(...))` | 122-133 | 123-139 | |
| `regexp_matches` | 139-147 | 136-146 | |
| The latest row of 20,000 meters | 128-140 | The same. It is rewritten only beside a join and a second window | 615-713 without `top_n_window_elimination` |
| A sum by a joined table's column | 36-38 | 42-48 without `partial_aggregate_pushdown` | 54-61 without `statistics_propagation` |
| Inner overlap join, 50,000 rows a side | 67-81 | The same | 9,316 with nested loops only (one run) |
| ANTI overlap join with a further condition, 20,000 rows a side (one run) | 50, wrong | 40 | 5,400 by NOT EXISTS |
| The same as a SEMI join (one run) | 50, wrong | **5,400** by EXISTS | |

`merge_join_threshold` looked like the switch for IEJoin, but SEMI and ANTI joins ignore it. We then sent both through EXISTS, believing that it would use an inner IEJoin. It does not: DuckDB plans a
correlated subquery as a WITH query, and uses no IEJoin inside one. That makes EXISTS safe, and quadratic. ANTI has a fast form that is right. SEMI has none, so it now costs what the same question as `WHERE EXISTS` always did.

Replacing the operator `TIMESTAMPTZ + INTERVAL` through the C API works, and would catch every interval. We dropped it, since stored DELETEs hold such constants, and would have taken other rows after the upgrade.

## Guards that need a type

Our first guard for `date_trunc` was a macro with an overload for DATE. It was worse than the fault. DuckDB picks an overload before it can bind an aggregate, a window, an `unnest` or an alias, and lets the unknown type match DATE.
So `date_trunc('hour', lag(ts) OVER ())` gave midnight, and a DELETE took rows that did not match. A tester (a model) found it before any release. Our tests had given the function only columns.
The macro now has no types. It asks `typeof`, and turns a DATE's hour into its day. It agreed with DuckDB without its optimizer in 1,188 comparisons of 33 parts.

An interval in a column can be told from a number only by its type. `MixedIntervals` asks the binder: it wraps a sum in a struct, and takes a field whose name is right only if `typeof` gives the wanted types.
So the whole statement binds or not, and aliases, lambdas and correlated names need no code of ours. That is one more binding for each distinct sum without a constant, and only if months can reach it.
At first any month in the statement was enough. On a busy machine, that took a new statement with two sums from 24 to 30 ms, so months that only a WHERE makes no longer count for other sums.

## The new judges

`test_random_queries.py` draws joins of every kind, subqueries, views, WITH queries, groups, windows, times, and conditions of DELETE. It sends them to a running cluster, and compares with PostgreSQL 18, and with DuckDB without its optimizer.

The second judge shares three faults that lie outside the optimizer: subqueries in ON, mixed intervals, and repeated keys. It reported our right answers as wrong, so only PostgreSQL judges those forms.

On the last release, with DuckDB 2.0.0:

| Judge | Wrong | Seeds |
|---|---|---|
| PostgreSQL, queries | 30 of 300 | 0, 18, 25, 38, 41, 44, 50, 68, 78, 83, 88, 94, 99, 110, 112, 132, 145, 151, 152, 166, 202, 205, 210, 227, 244, 250, 261, 263, 265, 279 |
| DuckDB, queries | 28 of 300 | 24, 25, 38, 41, 50, 65, 88, 92, 94, 99, 110, 132, 145, 148, 151, 152, 202, 205, 210, 212, 227, 244, 261, 263, 265, 271, 279, 286 |
| Each, DELETE | 3 of 12 | 8, 9, 11 |

20,000 seeds on a plain 2.0.1 that read Parquet found only the overlap join (235 times) and the hour of a date (42 times).
With the guards, 1,500 queries and 60 DELETEs for each judge had no wrong answer and no error.
