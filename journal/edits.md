# An edit commits in the catalog, and a counter in a log announces it

**Problem.** A table took 200 DELETEs in its life, since [each](delete.md) stayed in its definition, and none could be sent again safely. DELETE, UPDATE, REPLACE WHERE, a large INSERT,
CREATE TABLE AS and COPY FROM are to be one mechanism: an *edit*, which removes some rows of a table and adds others, at once and durably. Three things were open:

- How does a read learn of an edit? A schema version is a second commit point, and it takes 11 s while a node is down.
- How does a status call, which fences in a log, fence a commit in the catalog?
- When may a failed edit's objects be deleted?

Two protocols answer these. The first was only simulated. Its package `sim.edits` was removed by "Delete the model of the edits' protocol that lost". The second was built, and [the manual](../docs/internals/edits.md) describes it.

## Why the second was built

Reading the log's code for the first protocol showed what it would cost. It needs three new kinds of record, a reservation in every producer's state, and a number in every answer of a leader.
Each of those lies in the snapshots, the producer pages, the catalog's state files, the mirrors' pulls and the batches. The second changes one line of the sequencer and no format of the log.

| Question | First protocol | Second protocol |
|---|---|---|
| What fences an edit? | A reservation in the log, which a status call closes. The order in the catalog decides | The edit waits in the catalog, and then takes its sequence as a batch without rows. The log decides, by the rules that it already has |
| An edit whose node dies | Is closed by its leader | Is finished by whoever meets it. Aborting it would raise the generation of a producer that has asked for nothing |
| Who tells a read? | Each leader, beside its position | The generation of one reserved producer, which is a replicated number that only rises |
| An edit that is committed but not announced | No read may take it from its own catalog, nor may the Iceberg catalog or `durable` | A read that knows of it announces it first, in the same call. So a restore needs no step either |
| Garbage | Goes by the reservation's state | Goes as a merge's files do. The turn protects a running statement's |
| Commits of the catalog, with a producer and without | 1 and 1, if the seals share them | 4 and 2, and one more if the rows that it read were not durable |
| A fresh read of an edited table | No further call | One more call, after the leaders' round, which concurrent reads share. Followers cannot stand in for that leader |

So the second is slower in two places. The seal of the record could commit the pending edit, without a change of format.

**A wrong first draft** asked for the count beside the leaders' round, to save the trip. A producer that deletes and then writes could then be read with its write and without its DELETE.

To save the call safely, the count would have to lie in the last partition, where INSERTs go, and a producer's leader would have to give the number of the edit whose sequence it took, also after a failover. That is the first protocol's answer again, and is not built.

### Stale reads

With `stale_ok` and the count's partition down, a read first took the catalog's count. It could so have an edit that was never acknowledged, and that a later read lacked. It cannot just leave the last edit out, since that may be acknowledged.

| Option | Verdict |
|---|---|
| The stale read tells the other nodes | Misses one that is cut off from it, such as the count's own leader |
| A new leader reads the catalog first | Misses a leader that is only slow, and needs the store |
| Announce an edit as due before its commit | Reads would need the store, as in the last row of the table [below](#who-tells-a-read) |
| Note the announcement in the catalog some seconds later, and fail the read in between | Free, but a DELETE just before two nodes die would stop stale reads until they are back |
| Note it before the acknowledgment | Chosen. It takes one more commit, after the turn has ended |

`EditCommitterTest` fails without it, first at seed 33. The price is real. Blocks of 120 DELETEs alternated between this build and the one before UPDATE, on an overloaded machine. The last four medians were 73, 60, 58 and 42 ms, against 54, 44, 41 and 34.

**Outside readers.** The Iceberg catalog at first showed an edit some milliseconds before it was announced. Such an edit was never lost, since the commit is final and a pending edit is not shown. But a later read on a node that had not heard of it could lack it.
Handing out the version before it would need publications of old versions. So a load now confirms the edits that its node knows of, after one more look at the pointer, and fails if it cannot. `UnannouncedEditTest` shows that.

**What is left open.** Each edit leaves a tenure of about 25 bytes in the producers' state, which is paged out as any producer's are.

### Testing the steps

`EditCommitterTest` runs the production code against a model of the logs and a catalog in memory. Requests are lost, lose their answers or arrive late, every statement is sent twice at once, and a third of the runs have a restore.

Seeds 1 to 20,000 break no promise. These bugs were planted by hand:

| Rule that was taken out | Seeds of 3,000 that fail |
|---|---|
| A read raises the count to the edits that it knows of | 3,000 |
| A statement without rows has another checksum | 2,736 |
| An edit is announced before it is acknowledged | 1,923. At first none, since every reader knew the newest version |
| No edit passes a pending one | 1,558 |
| An edit's number must be the next | 1,078 |
| A status call or retry finishes the pending edit | 748 |
| After a restore, a pending edit takes no sequence | 5. At first none, since the model made every fence durable |

The test first took 93 s for 600 seeds. It paused an actor by yielding 40 times, between a platform thread and virtual ones, and made a `Background` for each node. With a queue by time, on virtual threads, it takes 0.9 s.

### Keeping the positions

| Option | Verdict |
|---|---|
| One object for each edit | A read's cost grows with the edits |
| One set of all dead rows, written again by each edit | Each DELETE costs as much as all before it, and an earlier cut needs its own copy |
| Sets by day, with each row's edit number | A read at any cut must filter by the number, so no set can be sent as it is |
| Runs that fold by eight, and keep their parts | Chosen. After 10,000 edits a fresh cut has at most 32 sets, and any range under 64 sets and 8 pages. Positions are stored once for each level |

### What DELETEs cost

Three nodes of 2 GiB and the store shared four cores of a busy machine, at times with a test run. The table had 4M rows in 16 partitions, and no primary key. Each statement deleted one row by its `key`. It is one run, so trust the CPU, which is that of all nodes and engines.

| DELETEs | Median ms | p99 ms | CPU ms |
|---|---|---|---|
| 1 to 500, on cold nodes | 59 | 113 | 121 |
| 3,001 to 3,500 | 23 | 36 | 33 |
| 9,501 to 10,000 | 35 | 75 | 33 |
| 100 more, with a producer | 81 | 351 | 81 |

Scans of that table then ran in turn with those of a fresh copy, three times each:

| Scan | CPU ms | The copy's | Median ms | The copy's |
|---|---|---|---|---|
| A filtered sum of squares | 105 to 121 | 42 to 51 | 69 to 83 | 26 to 27 |
| A GROUP BY of an expression | 126 to 136 | 66 to 77 | 87 to 98 | 40 to 48 |
| A filtered sum | 79 to 84 | 67 to 85 | 65 to 76 | 57 to 68 |

**The first two miss the aim of twice the copy's time.** The edits' number is not the cause: planning took 14 ms against 11, and the mask is one set. Any mask makes a worker decode the file in Java and send the rows to the engine, where DuckDB otherwise reads the file itself.
That is 12 ns a row, beside 5 ns for the whole scan of these very regular columns. The third scan is decoded in Java either way. DuckDB has since been given deletion vectors, and [the later figures](update.md#what-they-cost) have that.

### Added rows

Rows that an edit adds lie in one more partition. These ways to avoid that were reasoned about:

| Way | Why not |
|---|---|
| Reserve a range of positions in a log, and fill it later | Rows would appear below cuts that were already read, and pieces would have holes |
| Write ahead of a log's end, and let the log leap there at the commit | A stream that passes the range fails the edit, and `since` counts on positions without gaps |
| Epoch 0 of the ordinary partitions | It serves only a new table |

The extra position appears only once a table has such rows, so no other table's cuts, roots or tokens change. The price is that arrays of two lengths meet.
The model test found one place that was missed: a scan of given ranges first asks the hot tier for all of them.

An INSERT with a producer is always an edit. Otherwise its retry could be a batch once and an edit the next time, and the two would need one checksum.
An INSERT that outgrows its batch keeps its running SELECT, so nothing is computed twice. It then holds a place among the running queries while it waits for its turn, which the edit before it may need, and so it waits only 5 s.

On the same busy machine, a table of 24M readings took 15 s to store, on cold nodes. A bill of its 3M meters then ran three times, in turn with its SELECT, whose rows were only summed. The stored rows had the SELECT's count and sum of hashes.

| | Seconds | CPU seconds |
|---|---|---|
| The SELECT | 2.4, 1.3 and 1.5 | 8.3, 4.0 and 4.3 |
| CREATE TABLE AS | 3.4, 2.8 and 2.8 | 9.5, 7.1 and 7.3 |

**That was twice the SELECT, where the aim is 1.2 times.** [Parts now write their own rows](imports.md#measurements). Storing adds about 1.4 s, which is not broken down: two changes of definitions, and one thread that sorts and writes 3M rows.
This SELECT is far cheaper than [the real bill's](create-table-as.md#measurements), which was not run again.

### Positions without end

Added rows first stayed in epoch 0, since a position whose low half is 0 is taken for a start record. So a table took 2^32 of them, and a restore gave the lost ones' positions out again.
They now skip those positions and fill one epoch after another, so only a restore leaves a gap, and the last edit lists the gaps.

| Where a restore leaps to | Verdict |
|---|---|
| The next epoch | A lost import may have used that up |
| The epoch of the table's logs | Right until a table has used more epochs than its logs. Then it is the row above |
| That, plus the epochs that its rows have used up | Chosen. It leaps as far as the logs did: a thousand epochs or more |

The model test also passed once with a build whose first added row lay 45 before an epoch's end.

### Two queues

An import held its turn while it wrote, and so held up DELETEs. Numbering the rows at the commit would need an offset beside every file, which outside readers would not apply.
But a DELETE gives out no position. So statements that add rows queue for positions, and join the queue for commits only with their files. An UPDATE needs both from the start.
The INSERT must give up its place among the running queries before that second wait, since the DELETE ahead of it may need one.

### Failed copies

The stage `erased` did not cover the files into which a failed statement had copied the rows. They lie in another table's folder.

| Option | Verdict |
|---|---|
| The statement deletes them | Not if its node dies, nor while its commit may still land |
| Each ERASE scrubs every table | It lists the whole store |
| A note in the source's folder, which stays | Each ERASE would end the snapshots of every table that is filled from it |
| A note that the statement deletes once it has committed | Chosen. It costs a PUT and a DELETE for each source |

### Short reads

Mirrors and batches were off for good once a table had added rows. A mirror could load such rows, but every node that has one would read each import.
The last edit now has the latest time of any added row, and a mirror answers for later times, as it does beside DELETEs. That holds for views too. A batch also takes added rows from its base snapshot, and is dropped if that has too few or too many.
One bound for a table is crude: a single added row of today takes all earlier times off the mirrors.

### CREATE TABLE AS with a producer

Its edit takes the sequence in the staging table's log, so a retry finds it in whichever table has the name. A status call cannot fence it, since without a table there is no log to hold a generation.

## The first protocol

Edits' rows lie in one more partition, which has no log. Its positions are a counter in the catalog: each edit takes one for each row, and one for itself.

| Step | Where | What happens |
|---|---|---|
| 1. Reserve | The producer's log | A record holds the sequence for this statement's checksum. A retry joins it. The producer's batches wait meanwhile |
| 2. Take a turn | The committer's memory | The edit gets the newest version, and so its first position. Turns only spare wasted work, and need no lease |
| 3. Read | All leaders | Its *basis* is their replicated positions and the catalog's last edit. The leaders hurry their seals while it computes |
| 4. Write | The store | Files are named after the reservation |
| 5. Commit | The pointer | The reservation must be durable, open and without an outcome. The basis must be durable and have the last edit. No ERASE or floor may have come since. The seals can share this PUT |
| 6. Settle | The producer's log | A record uses the sequence, and names the edit's end. Then the edit is acknowledged |

**Reads.** Each leader gives the highest edit that its log has settled, beside its position. The cut takes the highest, and is raised to that edit's basis. The basis is durable, so
nobody is asked twice. A read thus makes no new call, and a table without edits pays one zero in each answer. The leader settles from a version that it holds, so a reader that lacks the version can get it there in a store outage.

**Status calls.** One that finds a reservation appends a *close*, which is sealed like any record. The order in the catalog then decides: the edit came before the close, or never will. The leader settles from the first version that shows either,
however old that is, and the call goes on as for a batch. A leader also closes a reservation whose coordinator seems to be gone, and may be wrong about that.

**Garbage.** A file goes once some version has its reservation durable and no longer open, and does not name the file. No clock is involved.

**Restores.** A restored log starts by announcing the catalog's last edit. The loss of all disks loses no edit, and open reservations come back with the producers' state.

### Who tells a read

Three other ways were built into the model, in `8e145037`. Each ran seeds 1 to 1,000, which have edits under way nearly all the time, and a new committer about every 8 s.

| Way | Seeds in which a read went back | Reads that needed the store while it was up | Reads refused while it was down |
|---|---|---|---|
| **The producer's log, after the commit** | 0 | 0 | 0 of 36,306 |
| The committer, from memory | 782 | 2.4% | 6.7% |
| The committer, with a perfect lease; a new one reads the pointer first | 156 | 2.1% | 7.1% |
| The reservation says that an edit is due, and reads then ask the store | 0 | 68% | 87% |

The log's zeros for the store follow from its design, and the model takes it for granted that the announcing leader's version can be had. The first column is what was tested.

The third row was a surprise. A lease is not enough, because a deposed committer's PUT can land after its successor has read the pointer. The successor would have to *write* the pointer before it answers,
and every read of the table would wait for that, through a whole outage.

These were only reasoned about:

| Way | Why not |
|---|---|
| A schema version for each edit, or announcing in the definition as floors do | It waits for every node or its lease, and the definition grows |
| A real log for the edits' partition, with its record as the commit point | Failover, waits and tokens would come free. But files hold positions, and a position holds its epoch, so each change of leader would fail a long edit, and an edit would end at 2^32 rows. The catalog could no longer refuse an edit either |
| The edit as one record of the producer's own partition | Sequences would come free. But edits then have no common order, so a cut could have an UPDATE without the one that it read |
| The basis must be durable before the edit reads | The first draft. It puts a whole commit before each edit, and the condition at step 5 gives the same |

**The price.** Between steps 5 and 6, an edit that is not yet acknowledged is in the store but in no read. So the Iceberg catalog and the `durable` watermark must stop at the announced edit, and a `stale_ok` read must not take a later one from the catalog.
A status call for an edit that is in doubt needs the store. Each edit adds two small records to a log.

### What the simulation shows

A run has four producers and a table that is plain, has a version column, or has a key and one partition. For 20 s, messages and requests to the store are lost, repeated or seconds late. Committers are deposed without hearing of it, one leader's seals stall,
the store goes down, rows are erased, all disks are lost, and backups are restored, while the old cluster runs on. An INSERT goes as a batch or as an edit on each attempt.
Every read is compared with the statements run one after another on a plain list.

Seeds 1 to 30,000 committed 346,210 edits, and broke no promise. Each of 18 planted bugs is found:

| Rule that was taken out | Seeds of 1,000 that fail | How it shows |
|---|---|---|
| A status call first ends the reservation | 234 | `not_written`, and then the edit commits |
| A batch waits for a reservation | 213 | An INSERT is there twice |
| A close counts only once it is durable | 574 | Both of those |
| A commit needs an open reservation | 981 | Both, and files are missing |
| A reservation takes one commit | 54 | Two attempts both commit |
| The basis has the last edit | 151 | An UPDATE is lost |
| The basis is durable | 16 | An UPDATE outlives the row that it read |
| No ERASE or floor came between | 19 | An erased row comes back |
| An old incarnation stops committing | 91 | A lost reservation commits |
| Acknowledge only after settling | 21 | A read lacks an acknowledged edit |
| Reads take no edit from their own catalog | 6 | A later read on another node lacks it |
| A cut is raised to its edits' basis | 92 | A row shows in both forms |
| A restore announces the last edit | 280 | Durable edits vanish from reads |
| Files go only once their reservation is durable | 958 | Committed files are missing |
| A replaced row is not marked | 324 | The mark hides the new row too |
| An UPDATE or REPLACE whose row would lose fails | 236 | It reports a row that nobody sees |
| Without a version, an edit's row ranks just after its basis | 346 | It hides later writes |
| An ERASE's boundary covers edits' rows | 394 | Erased rows stay |

"The basis is durable" was first missed in 300 seeds, and found in only 26 of 8,000, because all seals were equally quick. Stalling one leader's seals made it five times as common.

### What it leaves out

- The logs are taken as perfect, since their own simulation covers them. ERASEs and floors reach all nodes at once.
- Views, indexes, mirrors, merges, ALTER, swaps, CREATE TABLE AS, and an ERASE of another table that an edit reads.
- Statements of more than one key or row, and the folding of marked positions.
- Edits without a producer. They should hold a reservation without a name, so that they leave nothing in the producers' state.
- Positions after a backup is restored. The edits' counter must leap there, and the history's fork must record its end. The model only forgets earlier tokens.
- Long edits. One holds its turn while it writes, so an import must be many short ones.
