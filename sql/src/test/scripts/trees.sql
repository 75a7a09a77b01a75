-- PRINT parses a query in DuckDB's dialect and prints its tree, and POSTGRES does so in PostgreSQL's.

-- Precedence becomes parentheses
PRINT SELECT 1 + 2 * 3, (1 + 2) * 3, 1 - (2 - 3), -a ^ 2, - -1
> SELECT (1 + (2 * 3)), ((1 + 2) * 3), (1 - (2 - 3)), ((-("a")) ^ 2), 1
PRINT SELECT a OR b AND NOT c, a = b IS NULL, a NOT BETWEEN 1 AND 2, a IS DISTINCT FROM b
> SELECT ("a" OR ("b" AND (NOT "c"))), (("a" = "b") IS NULL), (NOT ("a" BETWEEN 1 AND 2)), ("a" IS DISTINCT FROM "b")
PRINT SELECT a NOT IN (1, 2), a NOT LIKE 'x%', CASE a WHEN 1 THEN 2 END
> SELECT (NOT ("a" IN (1, 2))), ("a" !~~ 'x%'), CASE WHEN ("a" = 1) THEN 2 ELSE NULL END

-- Names and constants keep what they say
PRINT SELECT "a""b", t."C", 'it''s', '--', 1.50, 1e3, NULL, true FROM "odd name" AS t
> SELECT "a""b", "t"."C", 'it''s', '--', 1.50, 1e3, NULL, true FROM "odd name" AS "t"
PRINT SELECT a::DECIMAL(9, 2), TRY_CAST(a AS INTEGER[]), DATE '2027-01-05', $2, $1
> SELECT CAST("a" AS DECIMAL(9, 2)), TRY_CAST("a" AS INTEGER[]), CAST('2027-01-05' AS DATE), $2, $1
PRINT SELECT [1, 2][1], l[2:3], {'x': 1}, list_transform(l, lambda v: v + 1)
> SELECT "list_value"(1, 2)[1], "l"[2:3], "struct_pack"("x" := 1), "list_transform"("l", lambda "v": ("v" + 1))

-- Clauses
PRINT FROM t
> SELECT * FROM "t"
PRINT SELECT DISTINCT ON (a) * EXCLUDE (b) REPLACE (c + 1 AS c) FROM t ORDER BY a DESC, b NULLS FIRST LIMIT 2 OFFSET 1
> SELECT DISTINCT ON ("a") * EXCLUDE ("b") REPLACE (("c" + 1) AS "c") FROM "t" ORDER BY "a" DESC, "b" NULLS FIRST LIMIT (2) OFFSET 1
PRINT SELECT a, count(DISTINCT b) FILTER (WHERE c), list(b ORDER BY c) FROM t GROUP BY ROLLUP (a, d) HAVING sum(b) > 1
> SELECT "a", "count"(DISTINCT "b") FILTER (WHERE "c"), "list"("b" ORDER BY "c") FROM "t" GROUP BY GROUPING SETS ((), ("a"), ("a", "d")) HAVING ("sum"("b") > 1)
PRINT SELECT sum(a) OVER w FROM t WINDOW w AS (PARTITION BY b ORDER BY c ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) QUALIFY a > 0
> SELECT "sum"("a") OVER (PARTITION BY "b" ORDER BY "c" ROWS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE NO OTHERS) FROM "t" QUALIFY ("a" > 0)
PRINT SELECT 1 FROM a LEFT JOIN b USING (k) ASOF JOIN c ON a.ts >= c.ts, range(3)
> SELECT 1 FROM ((("a" LEFT JOIN "b" USING ("k")) ASOF INNER JOIN "c" ON ("a"."ts" >= "c"."ts")) CROSS JOIN "range"(3))
PRINT WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) FROM r
> WITH RECURSIVE "r"("n") AS ((SELECT 1) UNION ALL (SELECT ("n" + 1) FROM "r" WHERE ("n" < 3))) SELECT * FROM "r"
PRINT SELECT 1 UNION SELECT 2 INTERSECT SELECT 3 EXCEPT ALL (SELECT 4 LIMIT 1)
> ((SELECT 1) UNION ((SELECT 2) INTERSECT (SELECT 3))) EXCEPT ALL (SELECT 4 LIMIT (1))
PRINT SELECT (SELECT 1), EXISTS (FROM t), a IN (SELECT b FROM t), a > ALL (SELECT b FROM t)
> SELECT (SELECT 1), EXISTS(SELECT * FROM "t"), ("a" = ANY(SELECT "b" FROM "t")), (NOT ("a" <= ANY(SELECT "b" FROM "t")))

-- PostgreSQL's labels, and its nulls first under DESC
POSTGRES SELECT count(*), a::text, a + 1, CASE WHEN a THEN b END, (SELECT max(b) FROM t) FROM t ORDER BY a DESC
> SELECT "count_star"() AS "count", CAST("a" AS text) AS "a", ("a" + 1) AS "?column?", CASE WHEN "a" THEN "b" ELSE NULL END AS "case", (SELECT "max"("b") FROM "t") AS "max" FROM "t" ORDER BY "a" DESC NULLS FIRST

-- Refusals
PRINT SELECT 1; SELECT 2
> INVALID_SQL: Send exactly one statement in each request
PRINT SELECT FROM WHERE
> INVALID_SQL: syntax error at or near "WHERE"
POSTGRES SELECT tidewater.main.sum(1) OVER ()
> INVALID_SQL: The construct WINDOW.catalog=tidewater is not supported with PostgreSQL's meaning; write it another way, or SET tidewater.dialect = 'duckdb'

-- SIMILAR TO takes an ESCAPE, although DuckDB's parser does not
POSTGRES SELECT a SIMILAR TO 'x' ESCAPE '!', a NOT SIMILAR TO 'similar to' ESCAPE '!', a similar to b, a NOT SIMILAR TO b, a LIKE b ESCAPE '!' FROM t
> SELECT "similar_to"("a", 'x', '!') AS "?column?", (NOT "similar_to"("a", 'similar to', '!')) AS "?column?", "similar_to"("a", "b") AS "?column?", "not_similar_to"("a", "b") AS "?column?", "like_escape"("a", "b", '!') AS "?column?" FROM "t"
