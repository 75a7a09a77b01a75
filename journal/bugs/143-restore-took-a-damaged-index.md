# `restore` took a damaged `backup.json`

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** One bit flipped in a column's field ID. The restore succeeded, and the row (1, 420) read as (1, NULL).

**Cause.** The index holds the checksums of all other files, with the definitions, keys and pointers, and had none of its own.

**Fix.** It starts with the CRC-32C of the rest of its bytes, so it is still one JSON file that is replaced in one step. The index of an earlier release has no checksum, but each
table's root has one and holds the definition too, so `restore` refuses a definition that differs from it. Keys in such an old index cannot be checked.
`backup` takes a damaged index for none, and fetches everything again, so that a nightly job is not stopped for good.

**Cost.** Backups are in format 2, which 0.3.0 cannot restore. Format 1 is still read.

**Tests.** `BackupsTest.aFlippedBitAnywhereInTheIndexIsRefusedAndTheNextBackupReplacesIt` and `aDefinitionInAnIndexWithoutAChecksumMustAgreeWithItsTable`.
