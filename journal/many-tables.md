# Many tables with a trickle

**Problem.** 500 tables with a trickle and a view each took 2.5 cores and 686 store requests a second. The aim was 0.6 cores and 150, with durable
lag under 30 s and every check in a commit kept. **Both are missed**: about 460 requests remain, and the floor of this design is 360.

`bench/many-tables` is the scene: three nodes, and one row for each table every 5 s, over HTTP through any node. It ends by checking every table and view.
The stand-in store counts the requests. Each side is one run, on a shared machine with a load of 50 to 110 on 32 cores, so trust the counts and not the CPU.

## Requests

Each change touches its own kinds of request, so a row is that change's gain by itself. The savings come in waves, since all tables began together.
So figures marked * are worked out from the periods; the others are from the last rounds of 50 s.

| Requests a second | Before | After | Change |
|---|---|---|---|
| Saving, merging and deleting pieces | 225 to 235 | about 25* | Few rows wait an interval for each 16 stages, here 300 s |
| Deleting garbage, with its reads of the loans and the pointer | 40 to 60 | 0 to 22, about 10* | A trickle's garbage waits until there are 40 objects |
| Listing tables | 15 to 18 | 1.7* | A trickle is swept in every tenth interval |
| Seals, merges and commits | 435 to 445 | the same | |
| All, in each round after the first two | 707, 734, 717, 749 | 427, 465, 479, 528, 451, 441, 461 | |
| Highest sampled durable lag | 27.5 s | 27.6 s | |

**Why the wait goes by the number of stages.** A fixed long wait would also do, but a cluster with a few views gains nothing that it could notice, and would
lose its prompt saves. The price: a node that dies takes up to 5 minutes of each quiet view's pieces with it, at most 4,096 rows, which its successor makes again
from the log or from files. Reads are no staler, since they use unsaved pieces. A move still saves at once.

**The floor.** A lag under 30 s means 20 commits a second. Each writes 6 objects, looks for 5 of them, has two other nodes look for the root and looks once more: 14 requests.
Its files, 2.1 here, add a PUT and a look each. That is 360 a second, and 320 even with one file. Merges of tiny files are the other 80.
So 150 needs a commit that several tables share, and Iceberg's metadata written only when someone asks for it. Both change the stored format, and were not tried.

Weighed, and not built:

| Option | Would save | Why not |
|---|---|---|
| One listing in place of five looks | 80 a second | S3 charges 12 times as much for a listing, so the count would fall and the bill rise |
| Ask the second voter only if the first is late | 20 | It adds a timer to a guard against lost rows |
| Merge a trickle's files at 16 in place of 8 | about 40 | Every query would open up to twice as many files |
| Save each node's copy of a version less often | 7% of the CPU, and up to 240 syncs a second | That copy answers reads after a crash during an outage |

## CPU

Rounds three to six took 3.2 to 3.4 cores before, and 2.7 to 2.8 after. Later rounds took 2.3 to 2.4, but the first run had none to compare. No change was timed by itself.
Besides the requests, four timers went:

| Timer | Runs a second, worked out | Now |
|---|---|---|
| A sealer whose rows wait for their time, every 250 ms | 6,000 | It sleeps until they are due, and 5 s at most |
| The planner of merges, every 250 ms after each version and while a result waits for the next commit | 900 to 2,000; 3.5% of the samples | Every 6 s during a trickle; 0.8% |
| Asking the committer for the manifest, every 5 s | 300 | At each version, or eight times in the wait |
| Looking for pieces to merge, after each piece | 100 | Only in a long chain |

The wrong guess was that sampling lag every 5 s would matter: it had 0.1% of the samples. What is left is flat: the compiler 13 to 26% (in the first minutes), the S3 client 12%,
waking and parking threads 10%, saved versions 7%, and renewing each partition's lease at every pong 2%.

## Checked

With 70 such tables and no piece saved yet, every table and view was right, also after `kill -9` of one node, after its return, and after `kill -9` of all three.
