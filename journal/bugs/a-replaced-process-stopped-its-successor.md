# A process that was replaced under its ID stopped its successor's partitions

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A machine hung, an empty node took its ID at another address, and the old machine woke. With syncs of 80 ms or more, writes to the new node's partitions timed out and reads failed until the old process was killed. Nothing named it.

**Cause.** The old process hears no news, and goes on pinging its former peers. A follower keeps one stream for each node ID, and began a new one for any ping of another run, which dropped the successor's unsynced acknowledgments.

**Fix.** While the run that the state names still pings, a log ignores every other run of that node. Hearing only the registered run would have been simpler, but a follower whose state is old must still take a restarted leader.

**Cost.** Such a follower hears a new run up to 600 ms after the old one's last ping. The controller also [tells the old run to end](a-replaced-process-took-its-id-back.md), once that reaches it.

**Test.** `DisplacedRunTest` fails without the fix.
