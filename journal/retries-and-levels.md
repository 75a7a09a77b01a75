# Retries across ALTER TABLE, and the level of an old batch

## A retry after the schema has changed

A JSON, CSV or Arrow body names its columns, and the log remembers the checksum of the batch that it was decoded into. After a
column was dropped and added again, or two names were swapped, the same body made another batch. It got `SEQUENCE_REUSED`, the manual
said to go on from `next_sequence`, and the row was doubled. After a plain rename it got `INVALID_ROW` although it was written.
We had believed that the worst outcome was an error which a status call settles; a script that followed the manual showed otherwise.

| Option | Verdict |
|---|---|
| A checksum of the body's bytes | Not built. A retry in another format or spelling would stop matching, and stored batches have no such checksum |
| Send the body again, decoded under each earlier schema (0.2.0 did, for widened types) | Safe only after `SEQUENCE_REUSED`. After `INVALID_ROW` the sequence may be free, and the rows would be written under a dead schema |
| Fetch the original's row count and checksum, and compare where the body is (chosen) | One small call that cannot write, on the path of refusals only. It works for stored batches |

Trying every schema accepts too much. With `a` and `b` swapped, a batch `{a: 2, b: 3}` written after the swap has the bytes of
`{a: 3, b: 2}` decoded before it, and those other rows would be dropped as a duplicate. So the decoder stamps the schema's version into a
spare byte of the batch, which the checksum covers. No stored format changed. Batches of earlier releases have no stamp and match under any version.

## A status that fell from durable to replicated

A producer's state has the positions of its last 32 batches. For an older one the status call took the oldest of those, which for a
producer that keeps writing is never durable.

| Option | Verdict |
|---|---|
| Keep positions until they are durable | Not built. Unbounded in a store outage |
| Keep a few milestones for each producer | Not built. Replicas hear of durability at different times and would keep different ones, so the level could fall at a failover |
| Look through the records that are not durable (chosen) | No new state, and exact. The backlog can be millions of records, so the search takes 16,384 in a tick |

A new leader can know less of the catalog than its predecessor. At first it took the highest durable mark of the replicas that it fenced, and read
the catalog for batches of earlier epochs. That left a gap: the leader dies before its followers hear of a commit, and the store is down as well.

| Option | Verdict |
|---|---|
| Refuse the call | Not built. A status call must work in an outage |
| Give no level while it cannot be proved | Not built. It is exact and small, but released clients expect a level with every `written` |
| A record in the log for each commit | Not built. That record would need a commit of its own |
| Say `durable` only once a majority has fsynced the mark (chosen) | Followers already fsynced it, so it costs an answer to that, and one round of replication on a durable wait. The read of the catalog was deleted |

Reading the code for this showed a second way down: a deposed leader said `replicated` from its committed records, with no lease.

## A fence that went with the disks

`not_written` rested on a replicated record. After the loss of all disks, an attempt that had been held up could land. A restore cannot fence
such attempts by itself: it cannot tell a producer whose fence was lost from one that is new, and both send generation 0. So the fence has to
reach the store. The call asks for a seal and waits up to 2 s, and its answer names the fence's level, since in an outage there is nowhere to keep it.
A producer that opens does not wait. It settles no batch, and a job that opens thousands in turn would pay a commit for each.
