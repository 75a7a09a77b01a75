# A definition that was never proposed had no outcome

**Found by** reading why tests of whole clusters can fail on a starved machine.

**How it showed.** If the controller took 2 s to answer, as in an election, DDL failed with `UNAVAILABLE` and no outcome. The Java and Python clients send DDL again only if it is known to have had no effect,
so they gave up, whatever their timeout.

**Cause.** A statement first asks for the current tables. That refusal is shared with reads, which need no outcome.

**Fix.** Before the first attempt it has the outcome `not_written`.

**Cost.** Without a quorum, the clients now try DDL until their timeout.

**Test.** `SqlRefusalsTest.aDefinitionIsKnownToHaveHadNoEffectOnlyIfItWasNeverProposed`.
