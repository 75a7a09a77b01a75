# One large write in a leader's queue had quiet ones refused

**Found by** the project's own tests. It was a known issue of 0.6.0.

**How it showed.** On a small node, a quiet producer got `OVERLOADED` while a write that was larger than the whole queue waited.

**Cause.** Floods may use half of the queue, and pass that by one write. Quiet writes were tested against the total, which included that write.

**Fix.** The queue counts quiet writes apart, and they always have their half.

**Cost.** The queue can hold half of its budget more while such a write waits.

**Test.** `FairLogsTest.aQuietWriteOvertakesOneThatIsLargerThanTheQueue`, which was an expected failure.
