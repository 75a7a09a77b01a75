# Routing by producer or by key

## Problem

A batch goes whole to its producer's partition, so a lookup by key must ask every ingest node. Splitting batches by key would let it ask one,
and would turn each batch into many.

## Built both ways

Commit `87d2081`, removed in `eff6927`, gave the generator a splitter. It sends each range of keys as its own producer to its own partition, over
shared connections. Three ranges is the least that gives each of three nodes its own keys, and 48 is one for each partition of `large`.

Three nodes had six cores of a noisy virtual machine. Cores leave out the JVM's compiler. All answers were checked.

| `large`, 1.5M rows and 10 lookups a second | Whole (3 runs) | 3 ranges (2 runs) | 48 ranges (2 runs) |
|---|---|---|---|
| Records a second | 300 | 900 | 14,400 |
| Log and sync threads, cores | 0.62 to 0.76 | 0.87 to 0.89 | 1.04 to 1.13 |
| Lookups on the nodes that hold rows, cores | 0.06 to 0.13 | 0.05 to 0.06 | 0.06 to 0.08 |
| All, cores | 1.32 to 1.53 | 1.54 to 1.64 | 1.88 to 2.02 |
| All without lookups, one run | 1.19 | | 1.70 |
| Ack p50, ms | 2.7 to 3.3 | 2.6 to 3.2 | 4.7 to 5.7 |

The planner was not taught the ranges, so split lookups still asked every node. What they could save is bounded by their whole cost, about 0.2
cores. Splitting 48 ways cost 0.5.

`small` has 40 rows a batch and no key affinity. At 0.5M rows a second it took 5.2 CPU-seconds for a million rows, and 4.2 in three ranges.
**We had expected the opposite, and it does not show that splitting is cheap:** the splitter also went from 2,000 connections and partitions to three
of each. It shows that those cost more than records do. Splitting over all 2,000 partitions was not run. Nearly every row would be a record, with
a header larger than itself, and 1,000 producers would need 2 million producer states where a 4 GiB node keeps 524,288.

## Choice

By producer, with no table option. A split batch is also no longer atomic, and its token and its retry have a part for each range.

Key routing should win when lookups far outnumber batches, or on very many nodes, where each node pays for every lookup. By the figures above, three
ranges break even at some tens of lookups a second, if lookups then asked one node. That is reasoned, not measured.

A user with thousands of tiny producers gains most by sharing connections and using fewer partitions. One who wants a key's rows in one
partition can give each range of keys its own producer, as the splitter did.
