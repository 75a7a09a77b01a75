# UPDATE and REPLACE WHERE add rows, and mark few

**Problem.** A table of customers could not be kept, nor a month restated. [Edits](edits.md) could remove rows, or add them to a table without a primary key. Doing both, with a key, raised four questions:

- How does an added row rank among its key's?
- Which old rows are marked?
- What keeps a row that ERASE or retention has taken from coming back in a new form? A leader holds batches back for those, but an edit passes no leader.
- How does a driver's transaction hold an UPDATE?

## The rank

| Option | Verdict |
|---|---|
| With a version column, by `_partition` as stored, so that an added row beats every streamed one of its version | Built first, in "Let edits add rows to keyed tables, past restores and 2^32". It needs no lookup. But an INSERT of over 32 MiB then beat a *later* small one, which was acknowledged and never seen. An outside test found that within minutes, from the manual's promise that an INSERT wins over earlier writes |
| By the time of the commit | It makes a cycle: two streamed rows rank by partition, and the edit could lie between them in time the other way round |
| Just after the edit's basis in the table's last partition | Chosen. That is where a small INSERT would have gone. It is a total order, and one rule for tables with and without a version |
| The same, as a hidden column in the files | No lookup either, but every writer, merge and outside reader would meet the column |
| Without a version, marks alone | Every INSERT would have to look its keys up, and a DELETE mark the losers too |

The chosen rank needs the basis of an added row's edit. Reading the log's pages for it would take 1,400 requests after 10,000 edits, on a cold node. So each run keeps its *steps*, 16 bytes for each change of basis, and a read searches them in place.
In DuckDB the search is unrolled over a list, one projection for each halving. An `ASOF` join would be shorter, but DuckDB may plan it as a nested loop when it takes the input for small. The two were not compared.
In the resolver only added rows pay a word for it.

**A producer's batch can lose to its own earlier INSERT, at equal versions.** That was weighed as a bug, and is now stated where the promises end. No rank can mend it: an edit must beat a streamed row of the last partition that it has read,
and that row beats every row of a lower partition, so a later batch there cannot beat the edit without a cycle. Ranking by time would change what stored cuts give. Refusing the INSERT would stop most producers' statements on such tables,
and refusing the batch would take a lookup for every row. Level 8 [mends most of it](bugs/batch-loses-to-an-edit.md), by a rank that depends on the key's other rows.

## Values that are not set

On the PostgreSQL port, an UPDATE respelled every `jsonb` of its rows: `{"b":1.50e1, "a":1, "a":2}` lost its order and a member, which other ports show. The translator knew the target only as TEXT, and so cast the value as PostgreSQL does to text.
It now knows a JSONB target, which also mends REPLACE WHERE and INSERT of a SELECT. `UntouchedValuesTest` takes extreme values of every type through five statements in both dialects. No other type changed.
CREATE TABLE AS keeps JSONB in DuckDB's dialect by the column's origin, which `KeyFlow` already knew. A computed or united column is JSON there.

## Marks

A mark hides every row of its key and version. So an UPDATE marks nothing, and its old rows lose as any others do. REPLACE WHERE marks only the old rows whose key has no new one, found by an anti join.
Without a version column a mark hides only its own row, so there it marks as a DELETE does, and can keep a plain condition in place of billions of positions.

The checks read the statement's files back. Testing the rows as they stream by would tie them to one node, and running the query twice would be wrong for `random()`. A plain UPDATE needs no check: a change of the key fails in its SELECT.

The first plan read the condition and the new rows at two fresh cuts. A row that is streamed in between would then be copied and stay, or go uncopied. So the source is planned twice, the second time at the condition's cut.

## ERASE and retention

| Option | Verdict |
|---|---|
| ERASE takes the edits' turn | Not enough, since a turn has no lease. Kept, or a flow of UPDATEs would starve the ERASE |
| The catalog refuses the ERASE if an edit came between | It cannot: the controller has stored the definition by then |
| A second ERASE for what came between | Not atomic, if its node dies between the two |
| The catalog refuses added rows while the ERASE's hold stands, and the ERASE then looks for any since its cut | Chosen. Holds already had a way to be withdrawn |
| A floor takes in the positions of a pending edit | If that edit is dropped, the next one's rows would be born expired |
| The catalog refuses old rows while a floor is due or has come since the read, and a floor waits for a pending edit | Chosen |

## Transactions

Running the statement again at COMMIT would allow any size, but could change other rows than it counted. So the new rows are held in memory, up to 32 MiB, and COMMIT proves that the old ones are still live.
A later statement does not see them. It is refused if it finds a changed row, or if its condition meets a held one. That is only tested if the condition names a column that was set, so `executemany` by key pays nothing, and `WHERE id = ? AND version = ?` works.

A held DELETE used to look only for other DELETEs. It now also fails if an edit has replaced its row, or both statements would report a row that only one can have had.

## What they cost

Three nodes of 2 GiB and the store shared four cores of an overloaded machine, at times with a build, so trust the CPU, which is that of all nodes and engines. The table had 4M rows, a primary key and no version.
UPDATEs and DELETEs of one row took turns, and a small INSERT came before every fourth. It is one run.

| Statements | UPDATE, median ms | DELETE, median ms | CPU ms for each | The table's files |
|---|---|---|---|---|
| 751 to 1,000 | 87 | 56 | 93 | 6 |
| 3,501 to 3,750 | 71 | 49 | 92 | 4 |
| 6,001 to 6,250 | 49 | 35 | 71 | 7 |
| 9,751 to 10,000 | 59 | 42 | 83 | 8 |

The first 750 were slower, on cold nodes. Ordinary merges fold the small files, and needed no change. Scans then ran in turn with those of a fresh copy, three times each:

| Read | CPU ms | The copy's | Median ms | The copy's |
|---|---|---|---|---|
| A filtered sum of squares | 101 to 151 | 123 to 130 | 77 to 105 | 52 to 59 |
| A GROUP BY of an expression | 176 to 192 | 165 to 199 | 142 to 186 | 71 to 93 |
| A filtered sum | 92 to 145 | 86 to 160 | 76 to 90 | 37 to 44 |
| One key | 24 to 38 | 15 to 24 | 20 to 23 | 11 to 12 |

**A scan takes the copy's CPU, but 1.5 to 2.3 times its time, where the aim is twice.** A shorter run showed why: the table's 4M rows lay in one file, which one node reads, and the copy's in three.
Before "Let DuckDB read files with deletion vectors, and remember them for cuts", 3,000 such edits made the first two scans take twice the CPU and three times the time.
[A later run](runs-history-and-edits.md#edits), which let both tables' merges end first, gave 1.2 to 1.7 times.
A lookup that a DELETE may reach still runs DuckDB, since `Winners` knows no marks.

Large statements, once each, on 4.5M rows in three days. Sums, views and changes were exact afterwards.

| Table | REPLACE WHERE of 1.5M rows by 1.35M: seconds, CPU seconds | UPDATE of 2.85M rows | The first scan afterwards |
|---|---|---|---|
| No primary key | 4.5, 9.7 | | 1.1, 1.8 |
| With a version column | 9.9, 19.7 | 9.2, 21.5 | 20, 39 |
| A primary key alone | 7.0, 11.7 | 7.4, 13.9 | 15, 30 |

That first scan looks up 4M keys beside the resolver, which does the same. The next took under a second. An edit knows its losers, and could hand them to the resolver. That is not built.
