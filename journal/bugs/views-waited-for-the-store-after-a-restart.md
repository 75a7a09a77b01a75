# Views stood still after a restart in a store outage

A stage starts only once it knows a manifest, which it got from the committer or the store. After all nodes had restarted in an outage nobody had one, so no watermark of a view or index moved until the store was back.

| Option | Verdict |
|---|---|
| Start from an empty manifest | Reasoned. A watermark needs all earlier rows, and their files are in the store |
| Keep the boundary in the controller | Reasoned. It changes twice a second for each stage |
| **Each node keeps a copy on its disk** | Chosen. An older manifest is as true as the newest, so the copy may lag by 3 s |

The copy is used only while the store is known to be down. It is named by its history, and a run of a node sees only one, so it cannot bring back rows that a restore has lost. A node without one asks the others.

**The first fix also held the copy against the catalog**, as the store's manifest is. But a node saves the catalog only every 10 s, so after `kill -9` the copy was usually the newer, and the check then asked the store. With seals and saves every second,
and all nodes killed within 5 s of the outage's start, the view stood still in four runs of five. Its test had only stopped the nodes cleanly. Saving the catalog before each copy would keep the check, at three times the writes;
it was dropped instead, since a running node trusts the same manifest through an outage without it.

If the log has been trimmed beyond the copy's boundary and those rows' files are in no cache, that partition's watermark still waits for the store.

`RestartTest` has the scene, with one node's copies deleted.
