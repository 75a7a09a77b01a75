# Deleting files without trusting a clock

**Problem.** Compaction replaces every byte two or three times, so garbage must go within about a minute. Yet an upload
can be held for any time and then committed, and a query can run for any time on an old version. Peers that delete by age
have deleted live files.

## Choice

Every object's name starts with a version. Metadata can only be introduced by that version, so it is dead once another
commit has taken the number. A data file carries the version that its writer knew, and one number in the root,
`condemnedBelow`, refuses all older ones. Each dead object has a range of versions that named it, and goes when no pin or
kept snapshot lies in that range.

Only reasoned about:

- *A list of condemned names in the catalog.* It grows with failures and needs its own cleanup. One number does not.
- *Keeping everything from the oldest pin on.* One long query, or the one-hour snapshot, would keep all garbage made since.
  With ranges they keep only their own files.
- *Storing the list of garbage.* A sweep is needed anyway for failed uploads, and it rebuilds the list after a failover.
- *Waiting for a dead node for ever.* Its pins are kept for an hour, and only for versions up to when it went down. A query
  that wakes later fails, and cannot be wrong.

## What the tests found

- A file was first taken to live from its basis. A pin then also kept the files that were sealed just after it. Commits now
  report the version that added each file.
- The fault test left garbage behind. The first diagnosis was that sweeps rested 50 times as long as they took, so one
  stalled request put off the next for minutes. That was a real flaw, but the test still failed 4 times in 10. The cause:
  an orphan's range ran from its basis to now, which overlapped the stable snapshot, and on a quiet table that snapshot
  stays for ever. Its range now ends at the last version that changed any file.
- The simulation of 100,000 seeds stalled on one. Tracing it showed that the harness had dropped a reply without the timeout
  that every real call has. With that corrected, all 100,000 passed.

On three real processes with a grace of 1 s, through lost replies, late PUTs, `kill -9`, a pause and a 12 s outage, all
1,531 checked answers were right. The store ended at 169 MiB for 174 million bytes of live files, after more than 500 million
had been written.

A few kilobytes of orphaned metadata can still outlast a failover on a table that is never written again.
