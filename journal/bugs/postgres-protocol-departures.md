# Departures from PostgreSQL's protocol gave other rows

**Found by** an independent tester (a model), who gave five. About 80 raw conversations with both servers, the other being PostgreSQL 18, then showed the rest.

| What differed | Now |
|---|---|
| A failed Parse, or a simple query, left the unnamed statement, so a Bind ran the one before. A simple query's own portal stayed, and looked like the end of the client's | Both end when PostgreSQL ends them, and COMMIT outside a block ends portals |
| A FETCH without formats took those of a BINARY cursor, or of a portal's Bind | Only a simple query does, and only of a BINARY cursor |
| OID 705 made a parameter text | It is untyped |
| A backslash outside quotes, or a space around the braces, was refused in an array | They are read. A first index other than 1 is refused, since it would shift subscripts, and so is a binary array of another type |
| `1e50` as a `float4` was infinite, a `float4` was rounded twice, and an `int2` could be 70,000 | Refused, or rounded once |
| `SET LOCAL` and `set_config(..., true)` did nothing outside a block, and a failed request kept its SETs | Both follow the request's transaction. A pipeline's local `tidewater.after` had been ignored |
| Describing a portal of `set_config` ran it | It does not |
| A statement was described with today's columns, though its block or `tidewater.at` reads an earlier cut, so asyncpg could never run it | It is described at that cut. Such descriptions are not cached |

**Left as they are.** Some errors come at Execute and not at Parse or Bind, or have another state. `FETCH 0`, `AND CHAIN`, arrays of several dimensions and a declared parameter
that the text does not use are refused. A `FETCH 2` whose portal is abandoned after one row has moved its cursor by one.

**Tests.** The undamaged conversations of `PostgresFuzzTest`; `test_postgres.py::test_asyncpg_is_told_the_columns_of_the_cut_that_it_reads`.
