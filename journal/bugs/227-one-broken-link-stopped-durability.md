# One broken link kept a partition from ever becoming durable

**Found by** an independent tester (a model), on the core.

**How it showed.** The link between two of three nodes broke. One led a partition and the other committed its table. Both reached the
controller and the store, every partition had its quorum, and all nodes stayed `up`. Yet every `durable` write to that partition timed out for as long as the cut lasted.

**Cause.** A seal goes only to the committer, and was sent there again without end. The controller moves a committer only if it is down.

**Fix.** A method can be marked as taking detours. While such calls are made and bring no answer, the caller probes the receiver, and if that
fails it probes through three other nodes. Calls then go through the first that answered, until a direct probe works again. Each call still travels once, so
outcomes keep their meaning. Seals, definitions, catalog news, the manifests of views and indexes, and forwarded writes and status calls are marked.

That was not enough for a `durable` write that entered at one end of the link: it was forwarded, and then waited for its leader by the fan-out. A variant of the tester's script
showed that after the first fix had landed. And a query or a watermark that entered at one end still failed for the partitions of the other. So the fan-out's own messages
are marked too, with the further pages of scans and views. That replaced a method for waits alone.

Moving the committer was the other way. But the controller hears only of cuts between replica peers, and it would not have helped forwarded writes.

**Cost.** One probe a second for each pair of nodes with slow or rare calls, and a second hop during a cut. Two new methods between nodes. A call that
is under way when the link breaks still fails, after about 4 s or at its timeout.

**What is left.** On three running nodes with one link cut for 23 s, no query or write failed, and watermarks lacked figures for the first 3 s. But reads of a view took up to 5.7 s, probably at its mirror, which takes no detours.
If one end of the link leads the controller, the other [gets its news from a third node](233-node-cut-from-the-controller-holds-queries.md).

**Tests.** `BrokenLinkTest` in `lake` timed out without the mark on seals. `DetoursTest` covers refusals, the sender's name and the way back, and was not run without the fix. `WaitAroundTest` covers the fan-out, and fails without its mark.
