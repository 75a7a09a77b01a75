# Confining SQL, and sharing a node between queries

## Problem

DuckDB runs inside the node, and must read the cache's files. Earlier experiments showed that its settings do not confine a user: files in
allowed folders could be read and overwritten, `repeat()` passed the memory limit sixfold, and one function call outran its timeout.

## Files and settings

A list of forbidden things would go stale with each release of DuckDB, so there are lists of allowed ones: tree nodes, functions, table
functions and types. The subtle way in is a table's name, since DuckDB takes an unknown one for a file. Checking names against the CTEs in
scope would work only while that check and DuckDB agreed on scope, as in `WITH RECURSIVE "x.csv" AS (FROM "x.csv" UNION ...)`. Instead every
table and CTE gets a generated name. A disagreement is then an error, not a file.

## Huge values

The size checks below were later replaced by [a process of its own](engine-process.md) for DuckDB.

| Option | Result |
|---|---|
| Put the call under a CASE that checks its size | Not tried: constant folding would run the inner call anyway |
| Replace an argument with `CASE WHEN too_big THEN error(...)` | `error` is volatile, so `PARTITION BY repeat(s, 2)` no longer bound. The 179th generated query found it |
| The same with a function of our own that always fails | Every checked call failed. Its argument was constant, so it was evidently run during planning, whatever the CASE said |
| **A function that takes the condition, and fails only if that holds** | Chosen |
| Run users' SQL in a separate process with a memory limit | Only reasoned about. It is the one complete answer, but hot rows would have to be copied across, and fragments run on every node |

A statement can also grow before it runs. DuckDB's parser copies the subject of `CASE x WHEN` for each WHEN, and 18 nested ones, in 700
characters, ran a 256 MiB engine out of memory. Macros such as `nullif`, select aliases and the size checks themselves copy in the same way. So
the copies are counted first, from tokens for CASE and from the tree for the rest.

### What escapes DuckDB's limit

My guess was that aggregates' states did, and I wrote a watcher that interrupted statements when the process grew. Its test failed, because DuckDB
had refused the query by itself. So I ran 16 hostile queries on a bare engine with 128 MB. `string_agg`, `mode`, `median`, `histogram` and chains
of subqueries all hit the limit, and LIKE patterns with many `%` took milliseconds. What passed 1.5 GB within two seconds was always **one
expression**: 31 nested `hex`, nested lambdas, `list_reduce` with a growing accumulator. An interrupt does not reach those, so the watcher was
useless and was never committed. One LIKE of a 100 kB pattern on 30 MB had not ended after ten minutes.

Every lambda now calls back into Java for each vector, which can throw. Nests of encodings, accumulators and long patterns get size checks.
This is still no sandbox: 100 nested `upper` over 2,048 rows of 256 KiB hold all their results at once (reasoned, not run).

## Admission

One limit on running queries would let a few scans of history starve the lookups that carry tokens. Two lanes fix that, but only if queries can
be told apart, and a plan cannot tell: `ts > '1970-01-01'` looks narrow. So the plan only picks the lane to start in, and time corrects it. A
query that has held a short place for a second yields it when another is waiting, and runs on among a bounded number of such queries. Nothing
needs a timer while there is room. These options were reasoned about and the rule is unit-tested; it was not measured under a mixed load.

The lanes are the coordinator's. Fragments that other coordinators send to a node are bounded only by `query.max_statements`.
