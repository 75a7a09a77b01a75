# A statement leaves a receipt in its producer's log

**Problem.** A pending edit must know whether the log's record under its sequence is its own, and a log remembers only 32 sequences. A status call must know which edit a sequence made, and found that by reading all pages of edits from the store.

| Way | Verdict |
|---|---|
| Drop a pending edit whose record is forgotten | Safe for rows. But a producer that goes on without settling would have a sequence that is `written` and never took effect |
| Refuse the batch that would push out an unsettled record | Writes would then wait for the store |
| Keep a producer's last record without rows | A late statement that finds no row can follow the record in question. It is also a new format, and so no help at level 7 |
| Note "this attempt has the sequence" after taking it | A crash between the two leaves the same doubt |
| An index of producers in the catalog | It needs the store, and the root would grow with the producers |
| **A receipt: one more producer for each statement** | Chosen. The leader copies a record there before it forgets it, so every prefix of the log has the proof. The receipt's generation is the edit's number |

Receipts use only records and calls that release 0.6.0 has, so they work at level 7. A leader of 0.6.0 makes no copy. A pending edit whose record such a leader has forgotten is dropped.

The number is written after the commit. Before it, a slow finisher of an earlier attempt with the same checksum could write its own, wrong number.

**Cost.** Each statement with a producer leaves one more producer, which never expires, and one more small record. For an edit, that is written while the count is raised. A statement without rows waits for one more round trip. Neither was timed.

While the store is down, a status call answers `written` for an edit that is announced but not yet confirmed. A `stale_ok` read that says it is behind can lack such an edit, unless it is given the token.
