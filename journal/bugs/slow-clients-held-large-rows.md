# Clients that stopped within a large row kept other reads waiting

**Found by** the developers (models), as a known issue.

**How it showed.** Clients stopped reading in the middle of a row of over 512 KiB. Once they held a 64th of `node.memory`, other reads of such rows waited 30 s and got `OVERLOADED`.

**Cause.** The row was encoded straight to the socket, so it stayed on the heap, and kept its turn, for as long as its client took.

**Fix.** JSON, CSV, Arrow, PostgreSQL's rows and `COPY` encode such a row into the spill folder, let go of it, and send it from there in pieces of 64 KiB. The native port already let go of a page that it had sent.

**Dropped on paper.** Dropping a stopped client when another waits would break the pause that `node.stall_timeout` allows. Mapping the row from its spool frees the batch, but not its encoding.

**Cost.** Each such row is written to a file and read once more, also for a quick client; that was not measured. Without room in the spill folder it is sent from memory, as before.

**Tests.** `StoppedReadersTest` fails in each form without the fix. On a real node of 1.5 GiB, 30 clients stopped in a row of 12 MB, another read passed, and all then got the whole row.
With 40, five were ended by the rule for queries that overstay among the short ones.
