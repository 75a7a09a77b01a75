# A write carries the name that its writer used

**Problem.** A write that named its table by ID went to that table, whatever had become of the name. After two tables swapped names, open producers
filled the retired table, and dropping it lost their rows. Only a write that was looked up by name and overtaken by the swap was refused.

**Rule.** New rows are refused while another live table has the writer's name. `StaleWrites` judges that and altered columns in one step. Retries and status calls
still go by the ID. A swap back lets the writer go on, and so does a plain rename or a view of the old name.

| Option | Result |
|---|---|
| Refuse after any rename | Stops producers that are doing no harm |
| Keep former names, and refuse writes by ID once one is taken | Also refuses whoever writes to the retired table on purpose |
| Let the client watch the route | Rows land until it hears |
| Send the name | Chosen. HTTP has it in the path. The native write gains it at level 7, which the route announces |

A tester (a model) found that a producer which was opened before the level was raised never heard of the raise, since a client asks for its route only when in doubt. That is the usual order of an upgrade.
A client with open producers now asks every 2 s until the route announces level 7.

**Not covered.** Java clients of earlier releases send no name. Rows that arrive between the two renames go to the old table. A producer that has followed a plain rename keeps its first name,
so a later swap of the second name does not stop it. That holds for Java and Python, and was ruled no fault: the writer never used that name, and its rows reach the table that it opened.

| Way to stop it all the same | Why not |
|---|---|
| It takes the new name in place of the old | Between a swap's two renames it would take the retired table's, and lose the guard that matters |
| It sends every name that it has followed, and retries once to learn each | Exact, but it changes the meaning of a write on two ports, after level 7 was frozen |
| Nodes remember former names | They are stored nowhere, so a restart would forget them |

## Statements

A DELETE with a producer and a sequence named its table only in its text. Retried after a swap, it met a table that had never seen the sequence, and emptied it.

| Option | Result |
|---|---|
| The node asks the tables that once had the name | It needs former names, and takes a nightly job's sequence 0 on a table that was made anew for a retry |
| The clients parse the table's name out of the text | Two more parsers, which must agree with the node's on every statement |
| The client asks `SHOW TARGET OF` once, and sends the ID | Chosen. It costs one round trip, and also stops a node of 0.5.0 from ignoring the sequence |

Three more ways led to the same loss. The node itself started a waiting statement again on the name's new table. The caller's own retry asked for the target afresh. And a status call went by the name.
So a statement with a sequence never changes its table, and a client keeps the ID of each one that it has left in doubt.

**A retry without the ID cannot be told.** A node could ask every other table whether it has that sequence with that checksum, which needs no former names. But a nightly job that makes its table anew and starts at 0 sends the same bytes, and would be refused
for as long as yesterday's table is kept. A purged table could not answer, and each statement would depend on all tables' leaders. Demanding the ID does not help either, since another process would look it up afresh. So the promises end there, and `StaleWritesTest` pins it.

## Equal versions

Between equal versions the highest partition wins, and a write without a producer took a random one. Splitting a batch by key would end its atomicity, and ordering by a clock would change what stored cuts give.
So such writes to a keyed table all take the last partition, where they also win over rows that were stored anywhere before. The price is that one partition carries them all.
