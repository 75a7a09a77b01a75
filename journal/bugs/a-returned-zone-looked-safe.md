# After a zone had returned, another zone's loss stopped half the partitions

**Found by** an independent tester (a model), on crowds and outages, as a lead. A developer (a model) reproduced it with 12 nodes.

**How it showed.** A zone was down beyond `cluster.replace_after`, and came back. All nodes showed `caught_up`, and a second zone was stopped. Reads, and writes to 45 of 90 partitions, failed until it was back.

**Cause.** The lost zone's replicas had been rebuilt in the other two, and move back gradually. Its nodes held none yet, and so were caught up at once, while all 90 partitions still had two replicas in one zone.

**Fix.** A node of the ring shows as caught up only once no such partition lacks its zone. Not rebuilding would have left every partition one failure from stopping for as long as the zone is away, and
moving back at once overloads cold nodes.

**Cost.** `caught_up` comes later after a zone has returned or been added. A second zone that fails before then still stops partitions, as any second fault does.

**Test.** `DutiesTest.aZoneThatReturnsIsCaughtUpOnlyOnceAnotherMayGo`.
