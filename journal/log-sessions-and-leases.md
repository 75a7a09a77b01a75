# One stream and one lease for each peer

## Problem

A node leads up to 7,000 partitions, most of them idle at any moment. Heartbeats, leases or retry timers for each would cost more than the
rows. But fences are for one partition: a follower may be fenced for partition 5 and must go on granting leases for the rest to a leader that
is cut off from the controller and knows nothing of it.

## Options

Only the last was built.

- **A grant names a controller version that the leader must have seen.** Tiny, but if the controller loses its quorum just after a change, a
  leader that missed it has no lease on any partition until the controller is back.
- **A grant lists the revoked partitions until they are acknowledged.** Exact, and a second reliable channel to get right.
- **A grant names a session, and a fence ends the session (chosen).** The stream needs sessions anyway to recover from a lost message, so
  revocation costs no code. The price is that the old leader probes all its partitions on that peer again, one round trip and 40 bytes each,
  and in-flight writes to that follower wait for it. Leases already granted stay good meanwhile.

Idle traffic is the same for 3, 2,000 and 20,000 partitions (`IdleCostTest`). In `LogBenchmark`, three idle nodes used 0.10 cores in all with 2,000
partitions, and 0.10 with 20,000.

## The lease is the failover time

After `kill -9` the sockets close at once, the controller issues epochs, and the fence, fetch and start record all run while the lease runs out.
With three logs in one process on a busy shared machine, 666 partitions were served again 559 to 634 ms after the crash in seven runs, and 16
partitions after 569 ms, and 6,666 idle ones after 671 ms. So the lease of 600 ms is the whole cost. A shorter one would lapse in ordinary garbage collections. A lapse is not a
failover, which takes 1 s of silence: it only withholds watermarks and turns `accepted` into `replicated` until the next ping is answered.

## Planned moves

A leader that answers the fence has stopped, so its lease is not waited for. Fencing everyone at once kept accepted rows, since the old leader's
log is then the highest, but would leave its writes in flight with an unknown outcome, which a write without a producer cannot recover from. So
the old leader is fenced first and answers when it has drained.

The first version kept one lease for each partition and forgot its holder when two overlapped. A scripted test of twelve moves 200 ms apart showed
a wait of 529 ms. A replica now reports each unexpired lease with its holder, and every move takes under 60 simulated ms.

## Reading the catalog more often than needed

The catalog must be read when fewer than two logs survive. Two old disks look like two surviving logs, though. So any recovery without a majority
that counts tries the catalog, and goes on without it only if the store is down and two logs are there.
