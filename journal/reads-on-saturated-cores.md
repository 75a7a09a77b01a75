# Reads on cores that writes have filled

**Problem.** In [single runs](tests-that-fail-by-chance.md#a-stall-that-only-looked-like-a-views) the checker's median lookup took 3.1 s where 0.4.0's took 0.6, and runs stalled and left batches unsettled.

**Method.** `check --tight --producers 750 --rate 750 --faults none --seed 5`, with the checker, the store and three nodes on four cores, as root. Figures are of calls that began 15 to 65 s after the first write.
The cores ran nothing else, but their host was shared. These builds are from before the last changes to [small machines' priorities](small-machines.md).

## The stall is starvation, and 0.4.0 has it too

Run to their end, both releases stalled, waiting for a read of the view. 0.4.0 left 107 batches unsettled, and 5a5a387d 84. After a stall the checker interrupts its producers without letting them settle,
so those are the writes that were then in doubt. They show no loss.

The kernel's `schedstat` says why reads miss the checker's 3 s:

| Ms that a thread waits for a core each time | The log | Carriers of virtual threads | Statements | The SQL process | Large reads answered | Median write, ms |
|---|---|---|---|---|---|---|
| 0.4.0 | 0.01 | 3.6 | 26 | 19 | 8 of 86 | 404 |
| 5a5a387d | 0.3 | 3.1 | 30 | 21 | 5 of 78 | 249 |
| The same with `node.real_time=false` | 7.9 | 9.1 | 12 | 7.4 | 48 of 104 | 363 |

On small machines the write path and the compiler come first, and a general query changes threads many times. That order was chosen on separate machines, so one run here did not change it.

## Lookups are slower than 0.4.0's, and the cause is not known

| 0.4.0's checker, `node.memory=1790MiB`, in turn | 0.4.0 | 5a5a387d, then 79c5e298 three times |
|---|---|---|
| Median lookup, s | 1.5; 1.3; 2.7; 1.8 | 3.4; 2.7; 3.2; 3.2 |
| Lookups answered | 453; 454; 288; 386 | 153; 274; 203; 208 |
| The median without the checker's rushes | 2.7; 2.2; 2.5; 2.4 | 3.2; 3.4; 3.7; 3.2 |
| Thousand writes answered | 34; 30; 31; 33 | 36; 32; 29; 30 |

The plain median overstates it. A rush of 32 readers goes on only while none fails, so it adds many quick answers just when reads are under 3 s. In eight other runs 0.4.0 itself gave 1.1 to 3.5 s.
But the other lookups are a third slower too. No kind of thread takes much more CPU. The log and its syncs took 0.1 cores more in one pair, which matters where all queries together get 0.4.
The log's rounds, the admission of reads and the memory plan have all changed, and were not tried apart.

## A warm-up that did not end

The first comparison was wrong: 0.4.0's checker cannot turn the warm-up off, so only the new nodes ran one. It showed a real fault, though. A node on duty ends its warm-up when clients keep it busy, but it counted only rows and reads.
Hundreds of small writes a second shared their cores with the private cluster for up to 90 s. Now 50 batches a second count too.

| 600 single rows a second into a new cluster, one run each | The private clusters ended after | Ack p99 in steps of 5 s, ms |
|---|---|---|
| 5a5a387d | Over 45 s | 1,567, 310, 129, 228, 110, 9, 7, 10 |
| 79c5e298, which also inlines less | 15 to 20 s | 597, 13, 9, 7, 6, 61, 32, 5 |
