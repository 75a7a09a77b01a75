# A status call said `written` of another holder's batch

**Found by** three independent testers (models): on the log, on the clients, and on the record of requests.

**How it showed.** A write was lost on its way. A second process opened the same ID and wrote other rows under that sequence. The first then settled, got
`written` with the other's token, and Python's `settle()` acknowledged rows that were in no table. With no fault, one repeated call said `not_written` and then `written`.

**Cause.** The leader answered for the sequence and ignored the generation that was asked about. It did not remember which generation wrote a batch.
The Java producer guarded itself by never trusting `written` once the generation had risen, and so called written batches unknown.

**Fix.** A producer keeps its *tenures*: for each generation, its first sequence. A batch of a later generation than the one asked about is `not_written`. The last 34 are kept,
which covers every remembered batch; older ones, and all that earlier releases stored, are merged into one, and a fenced caller that asks there gets `FENCED` with outcome `unknown`,
unless [a record still tells](status-of-an-earlier-generation.md).
A generation for each remembered batch was the first plan, but it says nothing beyond 32 batches, where a producer that was fenced once would have lost its answers.
The Java producer now settles after `FENCED` too.

**Cost.** Log format 4 and state format 2; earlier ones are read as they are, and 0.3.0 refuses the new ones. A tenure takes 17 bytes in a snapshot.

**Tests.** `HoldersTest` (one scene, and seeded runs of two holders with lost, late and repeated requests through failovers, restarts and restores),
`SendWindowSimulationTest.aProducerWhoseIdIsTakenTellsTheTruthAboutEachBatch`, `test_holders.py`, and `StateCodecTest` for the old format.
The first seeded runs reported a lost row. That was the model's catalog, which took a seal from before a restore; the real one refuses it.
