# Python sent `PURGE TABLE` again, and erased a second table

**Found by** an independent tester (a model), on the clients.

**How it showed.** The answer to a `PURGE` was lost, and a namesake was dropped meanwhile. The client's retry erased that one too.

**Cause.** Both clients took a statement for a read unless it had a word from a list of changes, and Python's list lacked `purge`. Python also resent a change after a failure with no outcome, and Java after such an `OVERLOADED`.

**Fix.** A statement is a read only if it begins as one, so an unknown statement is safe by default. Any other is sent again only on an explicit `not_written`.

**Cost.** A read behind a nested comment is not retried. One that merely has a word such as `drop` in it now is.

**Tests.** `test_only_reads_and_what_had_no_effect_are_sent_again` in `test_holders.py`, and `QueryTest`.
