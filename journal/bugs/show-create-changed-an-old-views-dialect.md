# SHOW CREATE changed the dialect of a view from 0.4.0

**Found by** an independent tester's (a model's) script, which compares each view of 0.4.0 with a twin made from its SHOW CREATE.

**How it showed.** A view in DuckDB's dialect whose text ended in ` /* dialect: postgres */` kept its meaning after the upgrade, but its twin had another: `1e2 * id` was a `DECIMAL` in place of a `DOUBLE`.

**Cause.** A stored text names PostgreSQL's dialect only with that comment on a line of its own. An earlier fix made the comment count in a new statement however it is laid out, so that an indented script keeps its dialect. SHOW CREATE printed the old text as it was.

**Fix.** It adds a last comment to such a text, so that the old one names nothing.

**Test.** `CreateStatementsTest`.
