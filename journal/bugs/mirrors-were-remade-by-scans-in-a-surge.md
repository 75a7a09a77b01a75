# Mirrors were made again by scans in a surge

**Found by** the lead developer (a model), with 12M rows a second on 126 machines.

**How it showed.** One table's lookups never had a mirror. Both tables were then divided into 64 shards, whose scans failed for minutes.

**Cause.** New shards were loaded from the leaders, which were full, and one owner's failed call ended the scan for all. Unread mirrors held half of the memory, and a young table's shards were refused for their predicted size.

**Fix.** New shards copy their keys from the former owners. Unread mirrors give way, a shard's first try may exceed its prediction, and a scan waits longer. [The journal](../shared-passes.md#at-12m-rows-a-second) has the details.

**Cost.** A shard that really is too large costs one scan before it is refused. A scan whose owner freezes fails after 40 s, not 10.

**Test.** `DividedMirrorsTest.aMirrorThatHasGrownIsDividedByCopies` and `MirrorCopySourceTest.oneNodeCopiesTwoShardsOfAMirrorWhileRowsCome`. The other three changes have none.
