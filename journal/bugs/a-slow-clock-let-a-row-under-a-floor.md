# A leader's slow clock could let a row in under a due floor

**Found by** a developer (a model), by reading.

**How it would show.** A replaced row comes back, as [before leaders held such rows back](retention-brought-back-a-replaced-row.md).

**Cause.** The definition says that a floor is due, and only the catalog has its time. A leader whose catalog version was older than its definition went by its own clock.

**Fix.** Such a leader goes by the later of its clock and the last proposal that it has heard of. If it has heard of none, it refuses all rows until it does.

**What failed or was guessed wrong.** Refusing all whenever the version is older would be simpler, but each of a floor's steps could then stall a busy table.
That left a leader with a slow clock wrong, if it had missed that one proposal was dropped and another made for a later day. Replacing a proposal takes a revision of the definition,
so a leader now trusts the one that it has heard of only if that floor's own steps explain every revision since (`Root.Proposal.isDueUnder`, tested in `KeyedFloorsTest`).

**Cost.** A leader that has had no news of the catalog since before the proposal refuses the table's batches while the floor is due.

**Test.** `ExpiringRowsTest.aLeaderThatHasNotHeardOfTheDueFloorsTimeDoesNotGoByItsClock`.
