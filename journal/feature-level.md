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
| **Samples made by reflection, at least 32 of each type** | It finds every method that is a constant. Ten types need a sample by hand |

An independent tester (a model) planted 13 changes, aimed at gaps that it had found by reading, and the first version noticed 3. Its choices all followed one counter, so 4 of 135 kinds and constants never came up.
It lacked the fan-out's envelope, which no method's constant holds. And it left layouts by hand to the releases' archives, which only show that a later build reads an earlier one's bytes, not the reverse.
Now sampling goes on until every choice has been made, and the main layouts are sampled too: it notices all 13. A fixed 2,048 samples also reached every choice, at five times the CPU.

It still does not see inside parts that travel as plain bytes, such as a mirror's rows, nor the bodies of shelves, index pages and pieces.

## Trying a real later build

The tester made a build with a level 6 that adds a method, and a field to five stored records. [The runs](fault-checker.md#independent-checks-of-the-feature-level-and-the-faster-write-path) found one bug.

A raise was asked for while the store was down, so it waited, and `system.nodes` still showed level 5. All nodes then went back to the earlier build. Their folders did not name the raise, so they started.
Each voter met the raise in its log, took the refusal for damage, and set the log aside. Back on the later build, the cluster waited for those logs or for `discard-logs`.

Now a folder names the level from the moment that the raise begins. And a voter keeps a log of a later level, also one with kinds that it cannot parse.
The first alone would leave out a node that died between logging the raise and noting it. Such a voter's `voting_waits_for` can still blame its disk; its log and `waiting_for` name the level.
