# Recent rows could not be read after a restart in an outage

**Found by** the developers, who left it open. An independent tester (a model), on crowds and overload, showed it on running nodes.

**How it showed.** Nodes restarted without their file caches while the store was down. A query for 600 recent rows, all in `hot.window_bytes`, got `UNAVAILABLE` if the table also had older rows.

**Cause.** Such a query reads the window from the log, and what lies before it from an older catalog version, whose files its time filter prunes away. Nodes remembered older versions only in memory.

**Fix.** They are now saved with the newest, in `history/<table ID>`, each as a change to the one before. Every start reads them, since the store may fail a moment later. A history of another
incarnation is ignored. Also, a committer that has started from its saved version now asks other nodes for a newer one while the store is down; that was a tester's lead, and has no test of its own.

Pruning the newest version's files by position would have needed no file. But a merged file mixes old and new rows, and nothing says which it holds.

**Cost.** A second file for each table, written at most every 10 s. A query that reaches nearly to the window's start can still fail, since a node remembers only one or two versions for each doubling
of age. So can one on a node that joined with an empty disk during the outage.

**Test.** `RestartInOutageTest.olderVersionsAreRememberedThroughRestarts` fails without the fix.
