# A restarted voter asks all the others before it votes

**Problem.** Raft assumes that a disk never goes back. In an early experiment a Ratis voter with an old disk voted at
once and 100 committed writes were lost. Here a lost write is an epoch issued twice, and so one position for two rows.

**Options.**

| Option | Tried | Result |
|---|---|---|
| Plain Ratis | Yes | Loses commits. With the gate's two checks forced to true, `VoterDiskTest` elects a leader from the old disk and a lagging one |
| Rejoin under a new peer ID at each start | In the early experiment: safe, 0.35 s | Needs a living quorum to change the configuration. A restart of two or of all needs a second mechanism that reads logs offline and forms a new group |
| Ask the leader alone for its term and log | Only reasoned about | A vote of the earlier run may still be on its way to a candidate that the leader has not heard of |
| Ask every other voter, then filter messages | Built | One rule, in about 100 lines without I/O, covers one restart, all restarts, and empty, old and truncated disks |

The filter is possible because Ratis's messages already pass through our transport. That was chosen so that Raft would
sit behind the cluster secret. gRPC with keys derived from the secret was only reasoned about: it costs a port, a second
set of network threads and certificate code.

**The price.** A restarted voter waits while any other is down, until an operator declares that one gone. With three
voters the other options wait too. With five, rejoining under a new ID would not have.

**What went wrong on the way.** All were found by reading Ratis's source or by damaging files in tests.

- Ratis ignores votes from empty logs, so a sole survivor could never be elected. The transport removes that field from
  replies. But a sole survivor may have missed commits, so it first moves every epoch above the ceiling in the store.
- After a restore, terms start again at 1, and a disk from before it would have had the "highest" log. Voters compare
  incarnations first.
- A snapshot whose `.md5` file is damaged is skipped without an error.
- A log that ends before its snapshot makes Ratis refuse every later entry ("gap between entries 16 and 6"), while the
  server looks healthy. The test hit this only when the damage fell before the snapshot, and now always puts it there.
- The first guess, that damage could be told by the exception's type, was wrong: a bad `raft-meta` is a plain
  `IOException`, like a full disk. The voter now rules out locks and rights and proves that it can write, and only then
  sets the folder aside.
- A voter that is behind keeps asking the others, every 60 ms, and each round used to raise its floor for terms. A candidate syncs its new term
  before it asks for votes, so on a slow disk the round saw the term first and the vote was refused, in every election. We looked for it because
  `WrongStoreTest` had once waited 120 s in silence for an emptied voter, and 250 repeats had shown nothing. Keeping a second voter behind showed nothing
  either, until each fsync was delayed by up to 150 ms: three elections then took 4, 10 and 5 terms. With the floor set by the first round alone, each took one.
  That test had [another cause](tests-that-fail-by-chance.md#the-node-that-answered-after-it-had-stopped).
