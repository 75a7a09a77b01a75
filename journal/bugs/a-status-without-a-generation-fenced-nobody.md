# After a restore, a status call without a generation fenced nobody

**Found by** an independent tester (a model), on the core. A developer (a model) had noted it as a lead.

**How it showed.** A producer got generation 1 in a store outage, and all disks were then lost. In the restored cluster a status call without `generation` said `not_written` with a durable fence, and the delayed write landed.
The tester then showed that a new holder got generation 1 too, so its predecessor wrote on, and that batch was reported as the holder's.

**Cause.** Such a call fenced the generation that the log knew, which was 0 again. A write may carry any higher one.

**Fix.** Such a call fences a million generations for each restore that the cluster has been through. So does a call with a `holder`. Any other still adds one, since the Kafka sink's markers count that way.

**The first version was wrong.** It multiplied the incarnation's number by a million, but `tidewater restore` takes that number from the clock. Generations stuck at their limit, and after a second restore producers got `INVALID_REQUEST`.
Another tester (a model) found that within ten minutes. The test had only restores that add one.

| Other option | Verdict |
|---|---|
| Refuse writes with a generation that the log never gave | Would stop producers that go on across a restore, which the manual allows |
| Jump only if the producer's last tenure is from before the restore | A delayed write of generation 0 begins a tenure too |

**Cost.** After a restore, such a call answers with a generation of over a million. A program that makes up its own generations above that must name them.

**Test.** `HoldersTest.aStatusWithoutAGenerationOrATakeoverFencesThoseThatRestoresHaveLost`, which failed without the fix.
