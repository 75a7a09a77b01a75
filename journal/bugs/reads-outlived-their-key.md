# Reads and the console's page outlived their key

**Found by** two independent testers (models), on rights and on the console.

**How it showed.** A `COPY TO` sent 81 MB after its key was revoked. The console kept its last result.

**Cause.** Each port checked the key in its own way, and the PostgreSQL port only as a message came in. No port stopped a read that was sending nothing. The page cleared itself only for another key.

**Fix.** A result checks the key with each batch, whatever the port, and once a second a node ends the reads of revoked keys. The page clears itself the first time that its key is refused.

**Cost.** With an issued key, a PostgreSQL result now breaks off if its node loses its lease, as on the other ports. The existing check would have done that to clusters without keys too, so this one is apart from it.

**Tests.** `KeysTest.aRevocationBreaksOffACopy` and `aRevocationEndsAReadThatHasSentNothingYet`; `test_secure.py::test_the_console_keeps_nothing_of_one_key_for_the_next`.
