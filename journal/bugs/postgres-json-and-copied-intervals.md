# The PostgreSQL port sent invalid `json`, and COPY an interval's `month`

**Found by** an independent tester (a model), on the clients and connectors.

**How it showed.** `'[1,2,]'::JSON` came as a `json` that no driver can parse. COPY wrote `2 months` where a query gives `2 mons`.

**Cause.** DuckDB keeps a JSON value as it was spelled. The interval was respelled only in a query's rows.

**Fix.** `TextFormat` does both, for queries and COPY. Valid JSON keeps its spaces. Arrow and CSV carry JSON as plain text, and keep its spelling.

**Cost.** Two passes over each JSON value. A NaN in a list is now the string `"NaN"`, as over HTTP.

**Test.** `PostgresCastsTest.jsonIsValidAndKeepsItsSpacesIfItWas` and `copyWritesIntervalsAndJsonAsAQueryDoes`.
