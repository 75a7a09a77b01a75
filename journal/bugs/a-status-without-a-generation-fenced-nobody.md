# After a restore, a status call without a generation fenced nobody

**Found by** an independent tester (a model), on the core. A developer (a model) had noted it as a lead.

**How it showed.** A producer got generation 1 in a store outage, and all disks were then lost. In the restored cluster a status call without `generation` said `not_written` with a durable fence, and the delayed write landed.
The tester then showed that a new holder got generation 1 too, so its predecessor wrote on, and that batch was reported as the holder's.

**Cause.** Such a call fenced the generation that the log knew, which was 0 again. A write may carry any higher one.

**Fix.** Each incarnation has a million generations to itself, and such a call fences all those of earlier incarnations. So does a call with a `holder`. Any other still adds one, since the Kafka sink's markers count that way.

| Other option | Verdict |
|---|---|
| Refuse writes with a generation that the log never gave | Would stop producers that go on across a restore, which the manual allows |
| Jump only if the producer's last tenure is from before the restore | A delayed write of generation 0 begins a tenure too |

**Cost.** After a restore, such a call answers with a generation like 1000001. A program that makes up its own generations above that must name them.

**Test.** `HoldersTest.aStatusWithoutAGenerationOrATakeoverFencesThoseThatRestoresHaveLost`, which failed without the fix.
