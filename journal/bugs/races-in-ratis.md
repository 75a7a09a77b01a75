# Three races in Ratis 3.3.0

Ratis has fixed them on its main branch. Release 3.3.1 has none of the fixes, so an upgrade would not help.

| Issue | What happens | Can it reach us | What we do |
|---|---|---|---|
| RATIS-2644 | A follower acknowledges an entry after it has voted in a later term. The old leader commits an entry that the new one lacks | Yes, in one way | `RaftMember` takes one lock for each message and to stand for election |
| RATIS-2719 | Closing a log waits for the thread that evicts its cache, while it holds the lock that this thread needs | Yes: a new term wakes that thread, and a leader hands over just before it stops | `RaftMember.close` ends that thread first, as the fix in Ratis does. That takes reflection on one field |
| RATIS-2902 | Installing a snapshot drops queued writes, whose callers then wait for ever | Not as far as we can read | Nothing |

We first expected RATIS-2644 between a vote request and an append. But all incoming messages already share one thread, and an append blocks it until the sync. Ratis's own election timeout also waits for an append.
The gap was the election that our failure detector starts from another thread. `RaftMemberTest` starts one in the middle of an append. Without the lock, the follower answers `SUCCESS` for term 1 while it is in term 2.
Checking the term afterwards, as Ratis now does, would fix the answer, but the late append could still land in the log of a voter that leads by then.

For RATIS-2902, that same single thread means that no append is waiting when a snapshot arrives. Only a deposed leader's own writes can be queued. Nothing waits for those, and the snapshot covers them.
If a dropped task leaves the log's files out of step, the next write fails and the voter opens its log again. We did not reproduce this one.
