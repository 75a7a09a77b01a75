# Watermarks are asked of leaders, not gossiped

## Problem

A watermark must never go backward as seen across all clients and nodes, and a query must read at least everything that
was replicated before it began. Both are statements about real time. A cached figure breaks them: a client that reads 100
from one node can read 90 from another whose cache is older.

## Options

Only the last was built.

- **Leaders push figures to every node.** Reads are free, but stale by the push interval, and the traffic grows with the
  square of the cluster even when nobody asks.
- **The controller keeps them.** It gives one order, but puts a Raft commit of about 3 ms and all the table's traffic on
  the controller, and stops watermarks when it has no quorum.
- **Ask the leaders each time (chosen).** One message to each leader, carrying 12 bytes for each partition. An idle
  cluster sends nothing.

## Details that carry the promise

- A leader reads the figure first and checks its lease afterwards. In the other order, a pause between the two gives out
  a figure from before a newer leader's.
- A wait for a view or for `durable` also ends with a lease check. Without it, a deposed leader could learn of a commit
  first and say "reached" while the new leader's watermark was still lower. One check covers all the waiters of a round.
- A token of an accepted row may name a position that was lost, and any later epoch's position is numerically higher.
  So a node skips asking the leader about a token only if it already knows a replicated position **of the same epoch**
  at or beyond it. That shortcut is what lets `at` queries on durable cuts run without any leader.

## One frozen partition

The first sketch gave each `stale_ok` query and each watermark call a fixed patience. One frozen leader would then add
that patience to every call. Each node now remembers which partitions were silent last time and asks about those once, with 20 ms to answer; a late
answer still clears the mark, so a slow leader is not shunned for ever.

## Lag in milliseconds

Positions carry no time. Stamping each batch would cost the row path and depend on wall clocks. Instead a leader samples
its replicated positions every 100 ms while they move, and keeps 48 samples that thin out with age. A stage's lag is the
age of the oldest sample that is beyond it. An idle partition has no such sample, so it never looks behind.
