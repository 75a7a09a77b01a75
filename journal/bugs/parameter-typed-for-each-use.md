# An untyped parameter is typed anew for each use

**Found by** an independent tester (a model), on the fixes to SQL and the clients.

**How it showed.** On the PostgreSQL port, `$1::timestamptz IS NULL OR ts > $1` drops the offset at the second use, where PostgreSQL keeps it. Cast each use.

**Cause.** PostgreSQL gives a parameter the type of its first use. The planner decides for each use.

**Fix.** Among `date`, `timestamp` and `timestamptz` the first use decides, in the order in which PostgreSQL analyzes clauses. It is part of [one mechanism](untyped-values-were-typed-form-by-form.md).
Uses of other types stay apart, since `$1 = '' OR ts > $1` works here and PostgreSQL refuses it.

**Test.** `PostgresUntypedValuesTest.eachFormGivesPostgresAnswer`.
