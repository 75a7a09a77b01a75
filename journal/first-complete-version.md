# The first complete version

Commit `31c8267`, "Mark the first complete version", is empty. Its parent, `acfe745`, is the tree that was measured. Later
versions are compared with it.

One run of `bench/measure halyard`: five minutes, no warm-up, three nodes, the store and the generator on one otherwise
idle virtual machine (32 AMD EPYC cores, 125 GiB), fsync on.

| Measure | Figure | Limit | |
|---|---|---|---|
| Rows a second | 1,500,382 | 1,500,000 | held |
| Answers, audits included | 60,051 right, 0 wrong, 0 unchecked | 0 wrong | held |
| Peak resident memory of each node | 2,008, 2,039 and 2,113 MiB | 4 GiB | held |
| Rows for each server CPU-second | 131,361 (about 10.6 cores once warm) | | |

| Milliseconds | p50 | p99 | p99 limit | |
|---|---|---|---|---|
| `ack` | 5.3 | 1,255 | | |
| `durable_ack` | 480 | 2,099 | 5,000 | held |
| `write_to_answer` | 17.6 | 1,848 | 100 | **missed** |
| `view` | 15.0 | 498 | 1,000 | held |
| `raw_aggregate` | 115 | 678 | 1,000 | held |
| `search` | 18.9 | 1,742 | 2,000 | held |
| `billing_totals` | 45 | 954 | 10,000 | held |
| `view_lag`, `index_lag` | 81 | 255 | 2,000 | held |
| `durable_lag` | 2,619 | 15,016 | 30,000 | held |

The p99s above a second are the first ten seconds, in which cold code took 1.05M rows/s and then caught up. Afterwards
the p99 of `ack` over five seconds was 23 to 241 ms, so `write_to_answer` would have missed its limit without them too.

## The run before it failed

The first five-minute run, on `9e8754f`, wrote 904,000 rows/s and was void: no answer was wrong, but 14,244 could not be
checked. Half of all batches were acknowledged more than two minutes late.

The first guess was compaction debt refusing writes. The figures did not fit it. Views were never more than 0.8 s behind,
the nodes used half their usual CPU, and the rest of the machine used more than they did. The same code had held
4M rows/s after a warm-up.

The generator judged each answer by scanning its whole journal of recent batches, under the lock that acknowledgments
take on the client's event loops. A cold start makes the journal long, a long journal makes acknowledgments late, and that
keeps reads open and the journal long. Now acknowledgments go into a queue without a lock, the journal is kept by subject,
and waiting reads poll less often. The checks are the same. The cause was found by reading the code, not by a profile, and the
evidence for it is the one run that passed afterwards.
