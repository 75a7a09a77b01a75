# `load` sent a replaced file unchecked, under the old content's identity

**Found by** an independent tester (a model), on file loading.

**How it showed.** A large file was replaced, after its check, by one of as many rows. The load exited with 0, and the same command then added all 700,000 rows again.

**Cause.** A file that is too large to keep is opened again to be sent, and only the number of its rows was compared.

| Option | Verdict |
|---|---|
| Keep the file open | DuckDB opens Parquet by its path, and an edit in place would still pass |
| Spill the checked batches | Needs as much temporary disk as the file has rows |
| Compare size and time before each batch | Stops half way when a file is only moved or appended to, which is the worst outcome |
| **Compare size, time and file key before the first batch, and each batch with its checked checksum** | Chosen |

A file that grows while it is sent is loaded as it was checked, with a note. After an edit the message says how many rows were sent.
With `--create`, a later file must also be the one from which the table's types were chosen. Parquet that 0.4.0 began is cut elsewhere than the check cuts it, so there the third option applies.

**Cost.** A CRC of each batch in each pass, and about 20 bytes for each MiB of the file.

**Tests.** `WholeFilesTest.aFileThatIsReplacedAfterItsCheckAddsNothing`, `aFileThatIsEditedWhileItIsSentAddsOnlyCheckedRows` and `aFileThatGrowsWhileItIsSentIsLoadedAsItWasChecked`.
