# A row that was replaced during an ERASE became live

**Found by** two independent testers (models), on cuts and with a record of requests. It needs no fault.

**How it showed.** While an ERASE of a key ran, a lower version of that key was written, and a read showed it as replaced. Once the ERASE was in force, that row was live.

**Cause.** An ERASE fixes its boundary before it comes in force. The row lay beyond that, and had nothing left to lose to.

As [with retention](retention-brought-back-a-replaced-row.md), the ERASE must reach every row that a read without it has seen, so something has to stand still.

| Option | Verdict |
|---|---|
| Scan again just before the edit | Only narrows the window |
| A second ERASE for the late rows | They are live between the two |
| Leaders refuse the keys meanwhile | Nearly every batch has one of 1,000 meters, so ingest would stop for the whole scan |
| Only reads that find a late row wait | A client could see the key gone, write it anew, and lose that write |
| **Reads that may meet the condition wait for the fence** | Chosen. Writes and lookups of other keys go on |

**Fix.** At feature level 6, such an ERASE is [open](../../docs/internals/erasure.md#the-statement) until the committer has added the matching rows up to its fence. Its count and token include them. Only tables with a version column need that, since elsewhere a later row always wins.

**Cost.** Those reads wait for one edit of the definition, and for a seal if there are late rows. If the store, the controller or a partition fails just then, they time out until it is back. The statement's outcome is then unknown, and it also takes the matching rows that are written until it ends.
Likewise, an ERASE that a backup caught open ends in the restored cluster. At level 5 the fault remains, since earlier builds would not wait.

**Test.** `StoredPositionsTest.aRowThatWasReadAsReplacedDuringAnEraseGoesWithItsKey`.
