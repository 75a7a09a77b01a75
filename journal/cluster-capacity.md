# How many tables and partitions a cluster may have

Thirteen empty tables of 65,536 partitions, each within the stated limit, ran all three 3 GiB nodes out of heap. They did so again at
every restart, so `DROP` could not help. Each table had limits, and the cluster had none.

## What things cost

Three nodes of 1 GiB, each with a replica of everything. The figure is the live heap of the fullest node after a full collection
(`jcmd GC.class_histogram`), from one run, with one row in each table.

| Added | Heap before, after | Each | Weight given |
|---|---|---|---|
| One table of 32,768 partitions | 21.6, 67.9 MB | 1.4 KB | 1.5 KiB |
| 200 tables of one partition | 23.9, 40.4 MB | 82 KB | 128 KiB |
| 200 views | 40.4, 46.4 MB | 30 KB | 64 KiB |
| 100 indexes | 46.4, 51.3 MB | 49 KB | 64 KiB |
| 30 tables of 1,000 columns | 51.3, 63.3 MB | 320 bytes a column | About 450 bytes |

The 64 bytes for each partition of a view or index are a guess: a few cuts of 8 bytes a partition. What rows, files and queries take is not in these figures.

## Options

| Option | Verdict |
|---|---|
| One fixed number of partitions | Too many for a node of 512 MiB, or too few for one of 64 GiB, and it says nothing of tables and views |
| A limit for each kind | Their sum must fit, so each would be a fraction of what a cluster with only that kind can hold |
| Divide the partitions by the number of nodes | Failures and drains raise a node's share after the check |
| One budget by weight, from the smallest node that answers (chosen) | The controller checks it before anything is stored, so racing statements cannot pass it together |

A cluster whose nodes are given less memory later can be over its budget. It still takes every change that adds no weight.
