# A DELETE or ERASE that worked was listed as failed

**Found by** an independent tester (a model), on erasure.

**How it showed.** `system.queries` said `failed`, with "The query was cancelled". It also showed the condition of `EXPLAIN ERASE ...` and `;ERASE ...`, which are refused.

**Cause.** The statement ended when its result had been read to the end. HTTP and the PostgreSQL port read only its one row and closed it, which cancels. A condition was hidden only if ERASE was the first word.

**Fix.** The statement ends as soon as it has taken effect, whoever reads its report. Its `rows` is now the count of rows that it took. Any failed statement with `ERASE FROM` is shown without its text. Neither costs anything.

**Tests.** `DeleteConditionsTest.oneThatWorkedIsNotListedAsFailed` and `theConditionOfAMiswrittenEraseIsNotListed`.
