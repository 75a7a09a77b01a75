# Followers answer for a late leader

**Problem.** Every read needs a position from every leader, so the slowest sets its latency. Pausing one of 48 nodes for 300 ms in
every 2 s took the p99 of all lookups from 38 to 315 ms, and a one-way cut of 8 s held a read for 8.3 s.

Every acknowledged row is on a follower, so the two followers together know a fresh position. The hard part is the leader: it may not have
read their acknowledgments yet, and would then give a later read a *lower* cut.

| Rule for the leader | Verdict |
|---|---|
| Commit all that it has appended before it gives a figure | Reasoned only. Every read would wait for the slowest fsync of all leaders |
| Followers vouch only for records that are 10 ms old, and the leader waits to commit those older than 8 ms | Reasoned only. With 300 nodes the p99 of a commit is 25 ms, so one of 250 leaders would be waiting in most reads. Two slow disks would stop reads and watermarks, which they never did |
| The same ages, but the leader may also ask either follower how far it has vouched | **Chosen.** Both take part in every vouch, so one answer is enough. It costs a round trip and no fsync |

The 10 ms cost nothing when the leader is paused, since a reader waits 15 ms before it asks. When the leader is only cut off from
the reader, each read pays them.

An idle partition has no record that shows that its epoch serves, and one such partition would make the rest useless. So the leader says so once
in each session. Unequal tails are repaired and not declined, since a pause between the sends to two followers would otherwise last for the whole pause.

## What the simulation showed

It found no fault in the protocol as first written. That says little by itself: with the wait for either fsync taken out, the general simulation still
passed 1,500 seeds, because the 10 ms hide an fsync of 2 ms. A second simulation aims five faults at vouching, and finds those two bugs at seeds 4 and 10.
One planted bug was never found: answering a question of an earlier epoch. The answer carries the current epoch, so the asker drops it. It was
replaced by one that drops all checks of the epoch. The 13 that are planted now are all caught, and the sound code passes 10,000 aimed and 12,000 general seeds.

## When to ask

A fixed patience would double the work of an overloaded cluster. So a leader is late only when it has taken three times as long as all but an eighth of
that round's leaders. No latency was measured with this.

## The node that is cut off

I first took the 8.3 s for a read that waited for a cut-off leader. But in that fault the node could send to no other node, so it had lost its
leaderships after a second. What fits is a read that the client had *sent to* that node, which retried until its deadline and passed every
check for signs of life. Followers cannot help there. Such a node now gives up after 1.2 s if no other node and no controller has answered, and the Java
client then avoids it. That fault was not run again.

## What it may cost

Asking a follower needs no fsync, but it does need the leader's and a follower's log threads. In one burst, 96 of 118 lookups over 50 ms had waited for
their cut. Stalls of those threads are the suspect; no comparison was run. Longer ages would make it rarer, and a late leader's reads slower by as much.

## From 10 ms to 25

In a burst on three nodes that share a disk, 96 of the 118 lookups over 50 ms had waited for their cut. Commits often take more than 8 ms there, and each
such cut needed the log threads of two nodes. The times are now 25 and 22 ms, which leaves only real stalls in doubt and makes a reader wait 15 ms longer for a leader that is paused.
The change was not timed by itself. Answering the leader's inquiry off the log's thread would remove the wait altogether, and is not built.
