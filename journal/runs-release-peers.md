# 0.5.0 beside the peers and the first complete version

They took turns on an idle 32-core machine whose host was calm. Each had six cores for its servers and eight for its load, and none had real-time priority. Ours had fsync on, and the peers off.
**0.5.0 (9f999bb0) has two runs where the others have three,** since the time ran out. No answer was wrong, and every peer's count of rows matched. **No target below is met in every run.**

| Measure | 0.5.0 | 31c8267 | Best peer | Target |
|---|---|---|---|---|
| `large` at its peak, CPU-seconds for a million rows | 0.47; 0.41 | | Fluss 0.45; 0.36; 0.31, plus 0.83 for Iceberg's writer | A third. It is 0.37 |
| Its million rows a second | 14.5; 15.9 | | Fluss 12.1; 12.9; 14.6 | |
| `large` at 1.5M rows/s, CPU-seconds | 1.00; 1.08 | 1.34; 1.16; 1.16 | Fluss 0.70; 0.66; 0.78, plus 0.83 | |
| Its ack p99, ms | 8.0; 8.6 | 11.8; 9.9; 8.8 | Kafka 10.5; 10.3; 12.6 | Half |
| Its write-to-answer p50 | 9.8; 10.2 | 20.7; 18.3; 17.9 | QuestDB 115; 97, with one copy | 10 |
| Its write-to-answer p99 | 25.04; 31 | 71; 43; 40 | QuestDB 179; 155 | 25 |
| `small` at its peak, CPU-seconds | 1.39; 1.34 | | Fluss 5.07; 4.98; 6.58, plus 0.83 | A tenth. It is 0.23 |
| Its million rows a second | 3.0; 3.0 | | Fluss 1.1; 1.1; 0.9 | |
| `small` at 1.5M rows/s, CPU-seconds | 1.79; 1.72 | 2.43; 2.29; 2.31 | Fluss 3.79; 3.80; 3.78, plus 0.83 | |
| Its ack p50, ms | 5.6; 5.5 | 4.7; 4.4; 4.5 | Fluss 50; 55; 74 | |
| Its ack p99 | 18; 16 | 43; 17; 21 | Fluss 98; 105; 142 | A tenth |

| Lookups with a token | Thousand a second | Server CPU for each, µs |
|---|---|---|
| Java client | 124; 101 | 17; 32 |
| HTTP | 64; 58 | 38; 57 |
| PostgreSQL | 53; 53 | 56; 71 |

```sh
PINNED="--node-cores 0-5 --load-cores 6-13 --set compaction.enabled=false --set node.real_time=false"
bench/measure large,small $PINNED --warmup 16 --seconds 8
bench/measure large,small $PINNED --rate 0 --no-reads --warmup 14 --seconds 5    # the peak
bin/tidewater bench-reads native http postgres --warmup 9 --seconds 4            # a fresh cluster on six cores
```

## What tilts these figures

- **Iceberg's writer took 0.83 in both of its runs, where an earlier day gave 0.55.** It, QuestDB and our lookups ran at the same time, on separate cores, which may have slowed all three. With 0.55 the two ratios are 0.48 and 0.24.
- Each run of a peer (Fluss 0.9.1, Kafka 4.4, QuestDB 9.3) counts the better of two phases of 4 or 8 s. Kafka's first had a p99 of 200 ms or more, so it was hardly warm. It has given 5.6 ms on such a machine.
- Fluss holds 1.5M rows a second of `small` only by joining overdue batches.
- 31c8267 ran each shape on a new cluster. Our `small` followed `large`, so its nodes were warmer.
- A write-to-answer p99 is the slowest of about 80 answers, or of 16 to 18 for QuestDB.
- A lookup's CPU is what remains after that of the writes alone, which is measured on cold nodes: 2.6 cores in one run and 1.5 in the other.

[The roofline](row-path-roofline.md#what-stops-each-target) says what stops the two CPU targets.
