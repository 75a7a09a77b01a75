# A failed ERASE's hold refuses writes through an outage

**Found by** an independent tester (a model), on the fix that holds back writes during an ERASE. That fix caused it. It is not fixed.

**How it showed.** The store went down in the middle of an ERASE, which failed as `not_written`. After one node had restarted, 5 of 24 unrelated keys were refused until the store was back. In one comparison, 2 of 12 ERASEs at once ended within 30 s, against all 12 without holds. Each hold's edits probably restart the others.

**Cause.** Withdrawing a hold is an edit, which needs the store. What narrows or releases it is only in each node's memory, so a restarted leader refuses all (`HeldWrites.mustWait`). By reading, `KeyHolds.withdraw` also edits a revision that it read before its wait, so other changes can keep beating it.

**What a fix needs.** The release must reach restarted nodes, and the withdrawal must read the definition again. Neither has been tried. The hold stays, since the bug that it mends revived erased keys.

**Test.** None yet.
