# A connection that had died in silence held a handover for a minute

**Found by** an independent tester (a model), reading the fix for [bug 111](111-handover-on-a-slow-link.md). It was shown in the simulation, not on running nodes.

**How it showed.** The log's stream between the old and the new leader lost everything, as when a firewall forgets an idle connection, while their pings went on. The partition had no leader.

**Cause.** A predecessor that answers pings is waited for up to a minute. A stream was dialled again only when rows on it had no acknowledgment, and a fence and its answer are not rows.

**Fix.** A fence says for how long it has been asked. To both ends, one of over 10 s counts as rows without an acknowledgment do, with the same doubling for a line that is only slow.
Probing the connection would be quicker, but on a full link the probe waits behind the rows, which is how bug 111 began.

**Cost.** Such a handover still takes 10 s. One behind accepted rows on a slow link waits for them, up to the minute, since going on would lose them.

**Test.** `SlowHandoverTest.anIdleStreamThatHasDiedInSilenceIsDialledAgain`.
