# A feature level for rolling upgrades

**Problem.** Each of four upgrades stopped the whole cluster, since nodes demanded one protocol number. A review listed what mixed builds would break in silence: an old leader drops the fields that it does not know,
codecs have no version, class names are stored, each node derives a view's layout, and an old sweeper deletes what it does not know.

## One level, or many versions

| Option | Verdict |
|---|---|
| Agree on a version for each method when two nodes connect | Reasoned only. It covers messages, but relays pass on bytes unread, and the worse traps are in what is stored |
| Keep unknown fields when a record is written again | Reasoned only. The old node still acts without knowing them: it would read a table without its DELETEs |
| **One level in the controller's state, and nothing new is used below it** | No old build ever meets a new byte, so none of the traps needs a rule of its own |

The level is the `formatVersion` of the store's record, which every release has refused when it was too high. The first design also put it into the nodes' greeting. That is needless: a node that is not registered serves nothing,
and a voter cannot lead without applying the raise.

A node that is down counts by its last registration, as in Kafka. Leaving it out would let a raise shut out the only other copy of some rows until that machine is upgraded.

## Noticing a changed format

| Option | Verdict |
|---|---|
| Samples written by hand | There are over 80 methods, and a new one would have none |
| Frames recorded from a running cluster | Reasoned only. Rare messages, such as a recovery's, would be missing |
| A checksum of each codec's bytecode | Reasoned only. Every renaming would change it, and people would learn to record it again |
| **Samples made by reflection, 32 of each type** | It finds every method that is a constant. Ten types need a sample by hand |

It does not see inside parts that travel as plain bytes, such as a mirror's rows, or the files' entries in a batched read. Stored files that are laid out by hand are covered by their version numbers and the releases' archives.

Nothing is marked with a later level yet. So the raise has run only to a level 6 that equals 5, and a real change under a level has never been tried.

**A wrong guess.** A test of a slow store then failed on a busy machine, and we blamed elections under load. It failed every time: its store delayed each call, and reading the record now also asked for the record's location.
