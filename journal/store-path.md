# The way to the store: doubled looks, and checksums from the writer

**Problem.** In the burst a `durable` write took 1.3 to 1.9 s at p99, where 0.3.0 took 0.8 to 1.1 s and the target is 1 s. The store answers in 50 ms at the
median and 200 ms at p99. **The target is still missed.** Two ways to shorten a commit were built, and both were removed.

## Where the time goes

| In sequence | Round trips | About, ms |
|---|---|---|
| Wait for `seal.min_gap`, and encode | | 0 to 250, and 40 or more |
| Upload the sealed file | 1 | 60; more in the burst |
| Wait for the running commit | 0 to 4 | 0 to 350 |
| Upload five or more metadata objects | 1 | 110 |
| Look for about eight objects. The voters' poll already ran beside this | 1 | 125 |
| Replace the pointer, and look once more | 2 | 120 |

That is five to nine round trips. The surprise was that the two parallel steps take twice as long as the others, since each waits for the slowest of its requests.

## Overlaps that would weaken a check

| Overlap | What it would let through |
|---|---|
| Look for a sealed file when it is announced | The store fails over after that look, to a copy with the same pointer and without the file. The metadata goes to the copy, and every later check passes. `StrayUploadsTest` now has this scene |
| The same, with a later look for an object that was uploaded after the file | It holds for a snapshot, but not for replication in which a large file lags a small one |
| Look for each metadata object as soon as its own upload ends | A failover between two of the uploads |
| Poll the voters beside the PUT | The committer's own readers would follow a pointer in a copy |
| Make the next commit's looks before this one's PUT | They would be old by the time of their own PUT |

## What is as strong

- **Doubled looks** (`Looks`, removed; its code is in commit 4d0cccbf). For a second after a seal that someone waits for, each look is sent twice at once, and the first answer counts. Both requests start where the
  one did: after all uploads and before each PUT, or after the PUT. So either is a look that the old code would have trusted. A gateway that splits requests between stores
  was a stated limit, and still is. The policy's hedging does not do this job: it starts at the 93rd percentile, which is when the slowest of eight ends anyway.
- **Early uploads** (removed). The next version was planned on the one whose pointer was moving, and uploaded meanwhile. Its looks, poll and PUT still followed the last look of
  the one before, and it was used only if its base had won. The code and its tests are in commit a0ac863f.

A throwaway model of three sealers and a committer, with log-normal requests, came close to the measured 0.4.0, and chose what to build:

| Modelled | p50 | p99 | Commits a second |
|---|---|---|---|
| As it was | 704 | 1,115 | 2.9 |
| Early uploads | 677 | 1,066 | 3.8 |
| One LIST for the metadata in place of five looks | 672 | 1,091 | 3.1 |
| Announce a seal when its upload starts | 647 | 1,052 | 2.8 |
| Doubled looks | 607 | 968 | 3.4 |
| Those, and early uploads | 571 | 905 | 4.6 |
| Those, but early uploads only after a slow commit | 603 | 968 | 3.5 |
| Doubled looks and doubled uploads of metadata | 545 | 893 | 3.9 |

The guess had been that overlapping would gain most. It gains little, because it closes the next batch sooner, and a seal that just misses that waits for a whole commit more.
Doubled uploads were not built: a PUT costs twelve GETs, and some stores limit writes to one key. Announcing early was not either, since one slow upload would hold up every node's rows.

Measured on a busy machine: three nodes, one table, 5,000 rows and 10 durable writes a second, 60 s from a cold start.

| | p50, ms | p99, ms | Commits | Requests | Cores |
|---|---|---|---|---|---|
| As it was | 758; 776 | 1,168; 1,176 | 187; 175 | 4,710; 4,499 | 1.24; 1.27 |
| Early uploads alone | 730 | 1,127 | 249 | 5,666 | 1.39 |
| **Doubled looks alone** | 667; 706 | 987; 1,081 | 213; 205 | 7,125; 6,978 | 1.31; 1.61 |
| Both | 617 | 923 | 306 | 9,174 | 1.57 |
| Both, with `seal.min_gap=150ms` and six seals in flight (28% more files) | 562 | 830 | 321 | 10,111 | 1.51 |

Early uploads lost: they buy 30 to 65 ms with a third more commits or over, and so of PUTs. Doubled looks are not free either. This light load makes half as many
requests again, nearly all of them GETs, and took 6% and 27% more CPU. In the second of those runs the log's thread, which has not changed, took 21% more as well.

`bench/measure halyard-burst:45 --warmup 15 --set node.real_time=false`, alternately on a 32-core machine of its own, with doubled looks and the checksums below:

| | Before | After |
|---|---|---|
| A commit, mean ms | 384; 382; 370 | 336; 347; 366 |
| Durable ack p50, ms | 986; 926; 865 | 787; 857; 890 |
| Durable ack p99, ms | 1,520; 1,465; 1,294 | 1,172; 1,847; 3,097 |
| Longest stall of any acknowledgment, ms | 738; 291; 99 | 169; 971; 1,160 |
| Thousand rows for each CPU-second | 299; 337; 367 | 345; 290; 351 |
| Requests | 7,880; 7,539; 7,676 | 10,012; 10,125; 9,720 |

No answer was wrong. Five of the six runs missed the limit for write-to-answer. **These runs show no gain at p99.** The two bad ones had stalls of a second in plain
acknowledgments too, like those of [the shared disk](burst-tails.md), but their cause was not traced. In the burst a file's upload takes 135 to 220 ms on average, and its encoding is long too. So the next
step is to hurry only the partitions that someone waits for: in the model, each 100 ms of a seal is 100 ms of the answer.

**Doubled looks were on main for some minutes, and then removed.** They take 80 ms off the median, but the target is the p99, where the burst showed nothing. The price was 30% to 50% more requests, and
perhaps 6% more CPU, for any cluster with a `durable` writer. Sealing only the awaited partitions should gain more and cost less.

## Reading a new file

A file was read for its parts' checksums, for its signature, to be sent, and for the cache's checksums. Writers now take a CRC32C of each 128 KiB (`BlockChecksums`) in place of one of the whole.
An upload checks each block as it reads it, and holds back the last bytes of one that differs. The cache keeps the same checksums, so it now also finds
[damage from just after the upload](bugs/104-damaged-file-is-uploaded.md). Two reads remain. The two that went were 0.08% and 0.09% of all samples at 0.15 of the burst, too little to show in a run.
Taking the signature's SHA-256 while writing would move that work, and save only one more such read.

**Second copies of files that wait for a merge stay.** Copies are bound by their pace, not by which files qualify: 1.19 GB at 0.15 of the burst, and 1.3 GB at all of it. Leaving some files out would spend the same
bytes on others. And unread recent files are the ones whose absence [cost lookups 20 s](second-warm-copy.md).

**The SDK's pipeline stays,** and no replacement was tried. In that profile of 0.4.0 the SDK had 3.7% of all samples: 0.8 in the signer and 0.8 in the HTTP client, which would remain, 0.5 in loading classes, and 1.7 in the rest.

## Seals that follow the commits

The first table has three waits in a row before a commit even starts: for `seal.min_gap`, for the upload, and for the running commit. They can be one wait.

- A sealer **announces** a small seal as its upload starts. The committer queues it, uploads its metadata meanwhile, and waits for the usual proposal before it looks. So the look still follows every upload.
- Behind an announced seal, awaited rows are **held until the next version**, and then sealed at once. The committer has been told to expect them, and starts when they have come.

The earlier objection was that one slow upload would hold up every node. Now it does so for 400 ms at most, and for a second attempt at the commit without that file. That node then announces nothing until an upload has been quick.

*A first try* paused for a sixteenth of a commit, 24 ms, and expected nobody ("Announce a small seal as its upload starts"). It gave the median but not the p99, probably as a late seal waited a whole commit more.

Single runs of 30 to 40 s on a busy machine:

| | p50, ms | p99, ms | Sealed files | Requests | Cores |
|---|---|---|---|---|---|
| 10 durable writes a second, before | 748 | 1,149 | 281 | 2,696 | 1.44 |
| The first try | 617 | 1,248 | | | 1.48 |
| **Now** | 627 | 1,108 | 256 | 2,453 | 1.47 |
| 96 producers at `durable`, 100,000 rows a second, before | 829 | 1,318 | 443 | 3,108 | 2.85 |
| **Now** | 630 | 993 | 276 | 2,494 | 2.73 |

What remains is the rest of one commit and the whole of the next, at about 400 ms each. So a p99 under 1 s in every run needs shorter commits: the doubled looks or early uploads above, at their price.

**A client of our own over Netty was again not built.** In a profile of the full burst, calls to the store had 4.2% of all samples. SHA-256 was 1.4 of that, and reading and sending the bytes most of the rest. We put the gain at 1% at most.

**500 quiet tables cannot make do with 150 requests a second.** A durable lag under 30 s takes 20 commits a second. With only one file each, their PUTs alone are 140, and their looks as many again.
