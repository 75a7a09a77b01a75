# A write carries the name that its writer used

**Problem.** A write that named its table by ID went to that table, whatever had become of the name. After two tables swapped names, open producers
filled the retired table, and dropping it lost their rows. Only a write that was looked up by name and overtaken by the swap was refused.

**Rule.** New rows are refused while another live table has the writer's name. `StaleWrites` judges that and altered columns in one step. Retries and status calls
still go by the ID. A swap back lets the writer go on, and so does a plain rename or a view of the old name.

| Option | Result |
|---|---|
| Refuse after any rename | Stops producers that are doing no harm |
| Keep former names, and refuse writes by ID once one is taken | Alone, it also refuses whoever writes to the retired table on purpose. See below |
| Let the client watch the route | Rows land until it hears |
| Send the name | Chosen. HTTP has it in the path. The native write gains it at level 7, which the route announces |

A tester (a model) found that a producer which was opened before the level was raised never heard of the raise, since a client asks for its route only when in doubt. That is the usual order of an upgrade.
A client with open producers now asks every 2 s until the route announces level 7.

**Not covered.** Java clients of earlier releases send no name. Rows that arrive between the two renames go to the old table.

## Statements

A DELETE with a producer and a sequence named its table only in its text. Retried after a swap, it met a table that had never seen the sequence, and emptied it.

| Option | Result |
|---|---|
| The node asks the tables that once had the name | It needs former names, and takes a nightly job's sequence 0 on a table that was made anew for a retry |
| The clients parse the table's name out of the text | Two more parsers, which must agree with the node's on every statement |
| The client asks `SHOW TARGET OF` once, and sends the ID | Chosen. It costs one round trip, and also stops a node of 0.5.0 from ignoring the sequence |

Three more ways led to the same loss. The node itself started a waiting statement again on the name's new table. The caller's own retry asked for the target afresh. And a status call went by the name.
So a statement with a sequence never changes its table, and a client keeps the ID of each one that it has left in doubt.

## Former names

Two failures were first called rules: a producer that had followed a rename wrote to the retired table after the next swap, and a retry without the ID was new to the copy.
From level 8 a definition keeps its last 32 former names, in order (`FormerNames`).

New rows are refused while another table has the writer's name or a later one. Whoever names the retired table by its present name still passes.

A retry without the ID has the same bytes as the first request of a job that makes its table anew, so it cannot be accepted or skipped. It can be refused, with both IDs. Only a producer's first request
to a table is checked, and only if the name has a former holder, so other writes cost nothing more.

| Writer | What a former holder must know of it | It goes on by |
|---|---|---|
| HTTP, `tidewater sql` | Sequence 0 with the same checksum, or a later sequence at all | `table_id` |
| The sink | A bookmark of the topic, and the table had rows when the sink came to it | An offset that an operator sets |
| `load` | The file's producer or markers, and the table had had rows when `load` came to it | `--allow-missing` or `--again` |
| `load s3://` | The file, and the table's first rows were not imported | Other files, or another name |

A table that was dropped under its name counts only if its successor got that by a rename. Otherwise every script that drops and creates its table would be refused.

**Not covered.** A purged table cannot answer, and one that has had 32 later batches has forgotten the checksum of sequence 0. A client in a new process sends the ID that it has just looked up,
which the node takes for a decision. Refusing that would stop the nightly jobs that the clients' pages describe.

## Equal versions

Between equal versions the highest partition wins, and a write without a producer took a random one. Splitting a batch by key would end its atomicity, and ordering by a clock would change what stored cuts give.
So such writes to a keyed table all take the last partition, where they also win over rows that were stored anywhere before. The price is that one partition carries them all.
