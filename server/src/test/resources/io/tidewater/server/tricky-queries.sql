-- One query a line. Each must give the same names, types and rows as in a plain DuckDB.

-- DISTINCT aggregates do not combine from their parts.
SELECT count(DISTINCT k), sum(DISTINCT n), avg(DISTINCT x), count(DISTINCT s) FILTER (WHERE ok), count(*) FROM facts
SELECT g, count(DISTINCT g), count(DISTINCT (k, s)), string_agg(DISTINCT s, ',' ORDER BY s) FROM facts GROUP BY g
SELECT g, count(DISTINCT k), stddev(x), var_pop(n), arg_min(s, id), arg_max(id, id) FROM facts GROUP BY g

-- Aliases that shadow columns.
SELECT n % 2 AS n, count(*) FROM facts GROUP BY n
SELECT g, sum(n) AS n FROM facts GROUP BY g HAVING n > 0
SELECT g + 1 AS g, sum(n) AS n FROM facts GROUP BY g HAVING g > 3 AND sum(n) > 0
SELECT -id AS id FROM facts ORDER BY id LIMIT 3
SELECT -id AS id FROM facts ORDER BY id + 0 LIMIT 3
SELECT id, -n AS n FROM facts WHERE n > 17
SELECT id, n + 1 AS next, next * 2 AS twice FROM facts WHERE next > 18 ORDER BY twice, id LIMIT 4
SELECT sum(n) AS total, total / count(*) AS mean FROM facts
SELECT * REPLACE (-id AS id) FROM facts ORDER BY id LIMIT 3
SELECT * RENAME (id AS k, k AS id) FROM events ORDER BY k DESC LIMIT 3
SELECT g AS k1, count(*) AS s1 FROM facts AS partial GROUP BY g ORDER BY s1, k1 LIMIT 2

-- Macros that hide an aggregate, or make rows.
SELECT geomean(id + 1), wavg(x, id) FROM facts LIMIT 1
SELECT length(json_group_array(g)) FROM facts WHERE g = 1 LIMIT 1
SELECT id, unnest(range(n)) AS part FROM facts WHERE n < 3 ORDER BY id, part LIMIT 5
SELECT (SELECT sum(f.n)) AS total FROM facts f LIMIT 1

-- A sample is of the whole table, and is taken before WHERE.
SELECT count(*) FROM facts USING SAMPLE 10 ROWS
SELECT count(*) FROM facts TABLESAMPLE reservoir(17 ROWS)
SELECT count(*) < 50 FROM facts WHERE ok USING SAMPLE 50 ROWS
SELECT count(*) FROM (SELECT id FROM facts LIMIT 10 PERCENT)
SELECT count(*) FROM (SELECT id FROM facts LIMIT 120 OFFSET 950)

-- No rows, no keys, and constant keys.
SELECT count(*), sum(n), avg(x), min(g), stddev(x), count(DISTINCT g), arg_max(n, x) FROM vacant
SELECT 1, count(*) FROM vacant GROUP BY ALL
SELECT 'a', count(*) FROM vacant GROUP BY 1
SELECT 'a', NULL AS nothing, count(*) FROM facts GROUP BY 1, 2
SELECT 1 FROM facts HAVING true
SELECT 1 FROM vacant GROUP BY ()
SELECT DISTINCT 1 FROM facts
SELECT DISTINCT 1, g FROM vacant
SELECT g, count(*) FROM vacant GROUP BY ROLLUP (g)
SELECT g, ok, grouping(g, ok), count(DISTINCT k), var_samp(x) FROM facts GROUP BY GROUPING SETS ((g), (ok), (g), ())
SELECT count(*) FROM facts WHERE false

-- Numbers at their limits.
SELECT sum(big), avg(big), sum(w), avg(w), sum(ok), bit_xor(big), sum(CAST(big AS HUGEINT) * 3) FROM facts
SELECT g, abs(var_samp(1e9 + id) / var_samp(id) - 1) < 1e-7, abs(stddev_pop(1e8 + x) / stddev_pop(x) - 1) < 1e-7, var_pop(0.1 + 0 * id) = 0 FROM facts GROUP BY g
SELECT g, abs(stddev_pop(4294967296 + id % 150) / stddev_pop(id % 150) - 1) < 1e-7 AS stable FROM facts GROUP BY g
SELECT sum(x / 0), max(x / 0), min(x / 0), count(DISTINCT x / 0), avg(1 / x) FROM facts
SELECT count(*) FROM facts WHERE big = 9223372036854775807::DOUBLE
SELECT count(*) FROM facts WHERE big > 99999999999999999999 OR n < 99999999999
SELECT count(*) FROM facts WHERE n IN (3, 4294967299)
SELECT count(*) FROM facts WHERE ts < 'infinity' AND d > '-infinity' AND k = '7'
SELECT epoch(avg(ts)) // 60, CAST(sum(m) AS TEXT), CAST(max(CAST(ts AS TIME)) AS TEXT) FROM facts

-- Collations, and text that is not the column's.
SELECT count(*) FROM facts WHERE s = 'a' COLLATE nocase
SELECT count(*) FROM events WHERE s COLLATE nocase IN ('OIL')
SELECT count(*) FROM (SELECT s COLLATE nocase AS word, count(*) FROM facts GROUP BY word)
SELECT count(*) FROM events WHERE s = 'o''clock' OR s = '"; DROP TABLE events; --'

-- Ways to name columns without spelling them.
SELECT CAST(dims AS TEXT) FROM dims
SELECT #2, count(*) FROM dims GROUP BY 1
SELECT a, b FROM dims AS d(a, b) WHERE b > 4
SELECT id FROM dims AS d(g, id) WHERE id > 4
SELECT max(COLUMNS('^[gn]$')), count(COLUMNS('^[gn]$')) FROM facts
SELECT COLUMNS(lambda c: c LIKE 'i%') FROM dims ORDER BY ALL DESC LIMIT 3
SELECT count(*) FROM facts NATURAL JOIN dims
SELECT (SELECT CAST(row(*COLUMNS(d.*)) AS TEXT)) AS whole FROM dims d
SELECT CAST(struct_pack(g, ok) AS TEXT) AS pair, count(*) FROM facts GROUP BY g, ok
SELECT DISTINCT ON (g) g, id FROM facts ORDER BY g, id DESC LIMIT 4
SELECT s.upper() AS loud, count(*) FROM facts GROUP BY loud
SELECT count(*) FROM facts WHERE len(list_filter([1, 2, g], lambda n: n > 1)) = 2

-- Joins whose sides cannot be filtered first.
SELECT f.id, e.id FROM facts f ASOF JOIN events e ON f.k = e.k AND f.ts >= e.ts WHERE e.n > 4
SELECT count(*), count(e.id) FROM facts f ASOF LEFT JOIN events e USING (k, ts) WHERE f.g < 5
SELECT count(*) FROM dims d POSITIONAL JOIN events e WHERE d.id IS NULL
SELECT g, count(*) FROM facts FULL JOIN dims USING (g) WHERE g > 6 GROUP BY g
SELECT g, count(*), sum(dims.m) FROM facts LEFT JOIN dims USING (g) WHERE g < 4 GROUP BY g
SELECT count(*) FROM dims SEMI JOIN facts ON dims.id = facts.k AND n > 15 WHERE s = 'a' OR g > 5
SELECT d.id, top.id FROM dims d, LATERAL (SELECT id FROM facts WHERE g = d.g ORDER BY id DESC LIMIT 2) top
SELECT g, (SELECT count(*) FROM dims WHERE dims.g = facts.g) AS matches, sum(n) FROM facts GROUP BY g
SELECT id, (SELECT max(n + d.id) FROM events) AS most FROM dims d

-- CTEs, pivots and the rest.
WITH facts AS (SELECT * FROM facts WHERE g = 1), dims AS (SELECT count(*) AS n FROM facts) SELECT * FROM dims
WITH RECURSIVE walk(id) AS (SELECT 1::BIGINT UNION SELECT d.g FROM walk JOIN dims d USING (id)) SELECT * FROM walk
WITH RECURSIVE dims AS (SELECT max(id) AS id FROM dims UNION ALL SELECT id - 5 FROM dims WHERE id > 0) FROM dims
WITH totals AS (SELECT g, sum(n) AS n FROM facts GROUP BY g) SELECT a.g, b.g FROM totals a JOIN totals b ON a.n < b.n
(SELECT id FROM facts ORDER BY id LIMIT 7) ORDER BY id DESC LIMIT 2
PIVOT (SELECT g, ok, n FROM facts) ON ok IN (true AS yes, false AS no) USING sum(n)
SELECT * FROM dims PIVOT (count(*) FOR s IN ('a', 'oil') GROUP BY g)
UNPIVOT (SELECT id, g, n FROM facts WHERE id < 5) ON g, n INTO NAME which VALUE amount
SELECT i, count(f.id) FROM range(10) r(i) LEFT JOIN facts f ON f.g = i GROUP BY i
SELECT * FROM (VALUES (1, 'x'), (2, NULL)) v(a, b), unnest([3, 4]) WITH ORDINALITY u(c, d)
SELECT CAST(json_object('a', g) -> 'a' AS TEXT) AS a, json_object('b', s) ->> 'b' AS b FROM dims
SELECT CAST([1, 2, 3][:-:2] AS TEXT) AS odd, {'a': 1}.a AS one, 2 ** 3 AS eight, -(-3), ~1, 5 = ALL (SELECT 5) AS same
SELECT date_trunc('day', tz AT TIME ZONE 'Europe/Berlin') AS day, count(*) FROM facts GROUP BY day
SELECT (SELECT sum(n) FROM hourly) = (SELECT count(*) FROM facts WHERE n IS DISTINCT FROM 3) AS agree
SELECT * FROM hourly WHERE hour >= '2026-03-27 11:30:00' AND g IN (1, 2)
SELECT now() = (SELECT max(now()) FROM facts) AS once, count(*) FROM facts WHERE ts < now() + INTERVAL 900 YEAR
SELECT replace(replace(replace(s, 'a', 'aaaaa'), 'a', 'bbbbb'), 'b', 'ccccc') AS long, printf('%5d', g) AS padded, lpad(s, 4, '.') AS p, levenshtein(s, 'oil') AS far, s || s AS twice FROM dims
SELECT len(range(g)) AS a, len(generate_series(10, g, -2)) AS b, len(range(ts, ts + INTERVAL 1 DAY, INTERVAL 1 HOUR)) AS c, len(list_resize([g], 3)) AS d, reservoir_quantile(1, 0.5, 10) AS e FROM facts GROUP BY g, ts
SELECT list_aggregate([g, id], 'sum') AS total FROM dims

-- Conditions that must stay outside a subquery.
SELECT * FROM (SELECT id, k FROM facts ORDER BY id LIMIT 50) WHERE k = 3
SELECT * FROM (SELECT id, k, count(*) OVER () AS everyone FROM facts) WHERE k = 3
SELECT * FROM (SELECT DISTINCT ON (g) g, k FROM facts ORDER BY g, id) WHERE k > 10
SELECT * FROM (SELECT g, count(*) AS n FROM facts GROUP BY ROLLUP (g)) WHERE g IS NULL
SELECT * FROM (SELECT g, count(*) AS n FROM facts GROUP BY g) WHERE n > 100 AND g < 6
SELECT * FROM (SELECT k AS g, g AS k FROM facts) WHERE k = 3 AND g = 4
SELECT * FROM (SELECT * REPLACE (g AS k) FROM facts) WHERE k = 3 AND id < 40
SELECT * FROM (SELECT f.id, d.g FROM facts f LEFT JOIN dims d USING (g)) WHERE g IS NULL
WITH few AS (SELECT * FROM facts) SELECT id, (SELECT count(*) FROM few) AS everyone FROM few WHERE k = 3

-- Bounds that decide the answer when a scan rolls its rows up by itself.
SELECT count(*) FROM facts WHERE ts BETWEEN '2026-03-27T10:00:00+02:00' AND TIMESTAMPTZ '2026-03-28 00:00:00+00'
SELECT count(*) FROM facts WHERE ts > '2026-03-27T10:00:00+02:00' AND tz < '2026-03-28T10:00:00-03:00'
SELECT count(*) FROM facts WHERE ts >= '2026-03-27T10:00:00.000000999Z' AND ts < '2026-03-27T10:10:00.000000999Z'
SELECT d, count(*) FROM facts WHERE d >= TIMESTAMP '2026-03-27 00:00:01' AND d < TIMESTAMP '2026-03-29 12:00:00' GROUP BY d
SELECT d, count(*) FROM facts WHERE d > '2026-03-27 12:00:00' AND d < DATE '2026-03-30' GROUP BY d
SELECT count(*) FROM facts WHERE big > 9223372036854775807
SELECT count(*) FROM facts WHERE big > 9223372036854775805 AND n > -5000000000 AND n < '3'
SELECT count(*), sum(m) FROM facts WHERE g BETWEEN 5 AND 2
SELECT count(*), sum(r), sum(ok), max(ok), min(m) FROM facts WHERE s IN ('', 'é') AND k > 1 AND k > 5
SELECT ok, count(b) FROM facts WHERE u = 'CCCCCCCC-cccc-cccc-ffff-ffffffffffff' GROUP BY ok
SELECT date_trunc('hour', ts) AS hour, count(*) FROM events WHERE ts < '1970-01-01' GROUP BY hour

-- Statements that the coordinator finishes without DuckDB, and their nearest neighbours.
SELECT * FROM facts WHERE k = 3 AND ts >= '2026-03-27'
SELECT id, s, s, ID FROM facts f WHERE f.K IN (3, 4) AND id > 100 AND id <= 700 AND n < 0
SELECT id FROM facts WHERE k = 3 AND d >= TIMESTAMP '2026-03-27 12:00:00'
SELECT id FROM facts WHERE k = 3 AND n > 2.5
SELECT id FROM facts WHERE k IN (3, NULL)
SELECT id FROM facts WHERE k = 3 AND big > 9223372036854775806
SELECT id, CAST(big AS HUGEINT), CAST(m AS DECIMAL(12,1)), CAST(ts AS TIMESTAMPTZ) FROM facts WHERE k = 3
SELECT id AS n, n AS id FROM facts WHERE k IN (1, 2) AND n > 0 ORDER BY n DESC LIMIT 5 OFFSET 2
SELECT id AS n FROM facts WHERE k IN (1, 2) ORDER BY facts.n DESC NULLS FIRST, 1 LIMIT 9
SELECT id AS "É", n AS "é" FROM facts WHERE k IN (1, 2) ORDER BY "é", "É" LIMIT 5
SELECT id FROM facts WHERE k IN (1, 2, 3) ORDER BY w DESC, id LIMIT 60
SELECT id FROM facts WHERE k IN (1, 2, 3) ORDER BY u NULLS FIRST, b DESC, id LIMIT 50
SELECT id FROM facts WHERE k IN (1, 2, 3) ORDER BY s DESC, ok, x, r DESC, id LIMIT 40 OFFSET 20
SELECT id FROM facts WHERE k = 3 ORDER BY id LIMIT 0
SELECT id FROM facts WHERE k = 3 ORDER BY id LIMIT 5 OFFSET 1000
SELECT id FROM facts WHERE k = 3 ORDER BY id LIMIT NULL OFFSET 3
SELECT id FROM (SELECT id, n FROM facts WHERE k = 3 ORDER BY id LIMIT 10) WHERE n > 0
SELECT a_1 FROM (SELECT id AS a, n AS a FROM facts WHERE k = 3)
SELECT count(*), count(n), sum(n), sum(big), sum(m), sum(w), sum(r), min(x), max(r), min(d), max(tz) FROM facts WHERE k = 3 AND ts >= '2026-03-27'
SELECT count(*), count(n), sum(n), min(x), coalesce(sum(n), 0) FROM facts WHERE k = 99 AND ts >= '2026-03-27'
SELECT count(*), count(n), sum(n), min(x) FROM facts WHERE k = 99 AND ts >= '2026-03-27'
SELECT g, count(*) FROM facts WHERE k = 99 AND ts >= '2026-03-27' GROUP BY g
SELECT s, ok, u, w, count(*), max(id) FROM facts WHERE k IN (3, 4) AND ts >= '2026-03-26' GROUP BY 1, 2, u, w
SELECT n AS g, count(*) FROM facts WHERE k = 3 AND ts >= '2026-03-26' GROUP BY g, n
SELECT count(*) FROM facts WHERE k = 3 AND ts >= '2026-03-26' GROUP BY ()
SELECT DISTINCT g FROM facts WHERE k = 3 AND ts >= '2026-03-26'
SELECT s, count(*) AS c, sum(big), min(r) FROM facts GROUP BY s ORDER BY c DESC, s LIMIT 4
SELECT count(*), sum(n), max(x) FROM vacant
SELECT g, sum(n), sum(big) FROM hourly WHERE hour >= '2026-03-27' GROUP BY g
SELECT a_1 FROM (SELECT id AS a, n AS a, g AS a_1 FROM facts WHERE k = 3)
SELECT "a:1" FROM (SELECT id AS a, n AS a, g AS "a:1" FROM facts WHERE k = 3)
SELECT id FROM (SELECT id, n AS ID, g AS id_1 FROM facts WHERE k = 3) WHERE id_1 > 0
SELECT "count_star()" FROM (SELECT count(*), max(id) AS "count_star()" FROM facts WHERE k = 3 AND ts >= '2026-03-26')
SELECT date_trunc('day', ts), date_trunc('DAY', tz), count(*), min(ts), max(d), sum(m), min(m) FROM facts GROUP BY 1, 2
SELECT date_trunc('day', ts) AS day, count(*) FROM events WHERE ts >= '1966-03-26' GROUP BY 1 ORDER BY 1 DESC NULLS FIRST LIMIT 3
SELECT date_trunc('minute', ts), sum(n) FROM events WHERE ts < '1970-01-01' GROUP BY 1
SELECT date_trunc('day', d), count(*) FROM facts GROUP BY 1
SELECT m, d, count(*), count(b) FROM facts GROUP BY m, d
SELECT big, count(*) FROM facts GROUP BY big ORDER BY big DESC LIMIT 7
SELECT count(*) FROM facts WHERE ts > '2026-03-27 00:00:00.0000005'
SELECT count(*) FROM facts WHERE ts >= '2026-03-27 00:00:00.0000005'
SELECT count(*) FROM facts WHERE ts >= '2026-03-26 23:59:59.9999999' AND ts <= '2026-03-27 00:04:59.9999999'
SELECT count(*) FROM facts WHERE ts <= TIMESTAMP '2026-03-26 23:59:59.9999999'
SELECT count(*) FROM facts WHERE ts >= TIMESTAMP_NS '2026-03-27 00:00:00.0000005'
SELECT count(*) FROM facts WHERE ts <= CAST('2026-03-26 23:59:59.6' AS TIMESTAMP(0))
SELECT count(*) FROM facts WHERE d >= '2026-03-27 12:00' AND d < '2026-03-29 12:00'
SELECT count(*) FROM facts WHERE d > '2026-03-27 12:00' AND d <= DATE '2026-03-29' + INTERVAL 1 HOUR
SELECT count(*) FROM facts WHERE d BETWEEN '2026-03-27 12:00' AND TIMESTAMP '2026-03-29'
SELECT count(*) FROM facts WHERE ts BETWEEN '2026-03-27 12:00' AND DATE '2026-03-29'
SELECT count(*) FROM facts WHERE ts IN ('2026-03-27 12:00', DATE '2026-03-29')
SELECT count(*) FROM facts WHERE n BETWEEN '2' AND 7
SELECT count(*) FROM facts WHERE n BETWEEN 7 AND 2
SELECT count(*) FROM facts WHERE n >= 3 AND n <= 3 AND n IN (3, 4, 3) AND g < 99999999999
SELECT count(*) FROM facts WHERE n > 2.0 AND n < 9.
SELECT count(*) FROM facts WHERE big = 9223372036854775805 OR big = 9223372036854775806
SELECT count(*) FROM facts WHERE big IN (9223372036854775805, 1e0)
SELECT count(*) FROM facts WHERE big >= CAST(9223372036854775805 AS DECIMAL(19,0))
SELECT count(*) FROM facts WHERE big >= 9223372036854775808 - 3
SELECT count(*) FROM facts WHERE s IN ('', 'é', 'OIL') AND u = '00000000-0000-0000-FFFF-FFFFFFFFFFFF'
SELECT count(*) FROM facts WHERE s = CAST(10 AS TEXT)
SELECT count(*) FROM facts WHERE n = true
SELECT count(*) FROM facts WHERE tz >= '2026-03-27 02:00:00+02' AND ts >= '2026-03-27 02:00:00+02'
SELECT count(*) FROM facts WHERE ts >= TIMESTAMPTZ '2026-03-27 02:00:00+02' AND tz < 'infinity' AND d > '-infinity'
SELECT count(*) FROM facts WHERE ts >= TIMESTAMP '2026-03-28' - INTERVAL '1 day' + INTERVAL '90' MINUTE
SELECT count(*) FROM facts WHERE ts >= TIMESTAMP '2026-03-27 24:00:00'
SELECT count(*) FROM facts WHERE ts < DATE '2026-03-28' - 1
SELECT sum(c), count(*), min(c) FROM (SELECT g, count(*) AS c FROM facts GROUP BY g) WHERE c > 100 AND g <= 6
SELECT sum(t), count(t) FROM (SELECT g, sum(big) AS t FROM facts GROUP BY g)
SELECT s, count(*) FROM (SELECT s, ok, count(*) FROM facts GROUP BY s, ok) GROUP BY s ORDER BY s DESC
SELECT min(r), max(r), min(x), sum(x), min(m), max(ts) FROM facts WHERE k IN (1, 2, 3) AND ts >= '2026-03-26' GROUP BY ok ORDER BY 3, 1
SELECT g, g, count(*) FROM facts WHERE k = 3 AND ts >= '2026-03-26' GROUP BY g, g
SELECT count(*) AS g FROM facts WHERE k = 3 AND ts >= '2026-03-26' GROUP BY g ORDER BY g DESC LIMIT 1
SELECT CAST(id AS BIGINT), n AS id FROM facts WHERE k = 3 ORDER BY id NULLS FIRST, 1 LIMIT 4
SELECT facts.id, n FROM facts WHERE k = 3 ORDER BY "id" DESC LIMIT 4
SELECT CAST(s AS VARCHAR(1)), CAST(r AS FLOAT), CAST(m AS NUMERIC(12,2)) FROM facts WHERE k = 3
SELECT id FROM facts WHERE k = 3 ORDER BY id LIMIT '3'
SELECT id FROM facts WHERE k = 3 ORDER BY id OFFSET 20
SELECT hour, g, n, big FROM hourly WHERE g IN (1, 2) AND hour > '2026-03-27 03:30' AND hour <= '2026-03-27 09:30' ORDER BY hour DESC, g LIMIT 5
SELECT "1" FROM (SELECT 1, k AS "1" FROM facts) WHERE "1" = 1

-- The ends of each type's range, where Java computes in DuckDB's place.
SELECT k, sum(n), sum(big), sum(m), sum(x), sum(r), min(big), max(n), min(m), min(ts) FROM edges GROUP BY k
SELECT k, sum(w), sum(big), sum(x), min(x), max(x), min(r), max(r) FROM edges WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND ts >= '1600-01-01' GROUP BY k
SELECT k, sum(w), min(x), max(x), min(r), max(r), min(w), max(s) FROM edges GROUP BY k
SELECT big, n, m, count(*) FROM edges GROUP BY big, n, m
SELECT big, count(*) FROM edges WHERE big IN (-9223372036854775807, 9223372036854775807, 0) GROUP BY big
SELECT big, count(*) FROM edges WHERE big < -1 AND n > -2147483649 AND n < 2147483648 GROUP BY big
SELECT count(*) FROM edges WHERE big < -9223372036854775808
SELECT count(*) FROM edges WHERE big <= -9223372036854775807 AND big > -9223372036854775808
SELECT date_trunc('second', ts), date_trunc('day', ts), count(*) FROM edges WHERE ts < '1970-01-01' GROUP BY 1, 2
SELECT date_trunc('hour', ts), count(*) FROM edges WHERE ts >= '1969-12-31 23:00' GROUP BY 1
SELECT time_bucket(INTERVAL 10 SECOND, ts), time_bucket(INTERVAL '8 hours', ts), count(*) FROM edges GROUP BY 1, 2
SELECT time_bucket(INTERVAL 7 MINUTE, ts), time_bucket(INTERVAL 2 DAY, ts), count(*) FROM events GROUP BY 1, 2
SELECT time_bucket(INTERVAL 15 MINUTE, tz), time_bucket(INTERVAL 250 MILLISECOND, ts), count(*) FROM facts GROUP BY 1, 2
SELECT time_bucket(INTERVAL 1 HOUR, ts, INTERVAL 5 MINUTE), time_bucket(INTERVAL 1 DAY, d), count(*) FROM facts GROUP BY 1, 2
SELECT time_bucket(INTERVAL 1 DAY, ts) AS t, date_trunc('hour', ts), sum(n) FROM events WHERE s IN ('', 'é', 'a') AND ts >= '1900-01-01' GROUP BY t, 2 ORDER BY t, 2
SELECT date_trunc('day', ts) AS n, count(*) FROM events WHERE s IN ('', 'é', 'a') AND ts >= '1900-01-01' GROUP BY n, date_trunc('day', ts)
SELECT * FROM (SELECT date_trunc('day', ts) AS t, count(*) AS c FROM events WHERE s IN ('', 'é', 'a') AND ts >= '1900-01-01' GROUP BY t) WHERE t < '1970-01-01'
WITH a AS (SELECT ts, n FROM events WHERE s IN ('', 'é', 'a')), b AS (SELECT date_trunc('day', ts) AS ts, sum(n) AS n FROM a GROUP BY 1) SELECT x.ts, x.n FROM b x
WITH a(n, ts) AS (SELECT ts, n FROM events WHERE s IN ('', 'é', 'a')) SELECT n FROM a
WITH a AS (SELECT id FROM events WHERE s IN ('', 'é', 'a') ORDER BY id LIMIT 2) SELECT count(*) FROM a
WITH a AS (SELECT id FROM events WHERE s IN ('', 'é', 'a')), b AS (SELECT 1::BIGINT AS id) SELECT id FROM b
SELECT s, w, big, count(*) FROM edges WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND ts >= '1600-01-01' GROUP BY s, w, big
SELECT x, r, count(*) FROM edges GROUP BY x, r
SELECT id FROM edges WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND ts >= '1600-01-01' ORDER BY x DESC, r, id LIMIT 45
SELECT id FROM (SELECT * FROM edges WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND ts >= '1600-01-01') ORDER BY r DESC NULLS FIRST, x, id LIMIT 50 OFFSET 20
SELECT id FROM (SELECT * FROM edges WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11) AND ts >= '1600-01-01') ORDER BY w, m DESC, id LIMIT 50
SELECT id FROM edges ORDER BY s DESC, big, id LIMIT 40
SELECT count(*) FROM edges WHERE s IN ('', 'a ', '😀', 'aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaab')

-- One value has no spread, whatever it is.
SELECT id, var_pop(x), stddev_pop(x), var_samp(x), stddev_pop(r) FROM edges GROUP BY id
SELECT id // 2, var_pop(x), stddev_samp(x) FROM edges GROUP BY 1

-- A comparison that casts its column must not meet the rows that the query keeps from it.
SELECT count(*) FROM (SELECT s FROM edges JOIN (VALUES ('10'), ('9')) v(digits) ON digits = s) WHERE s = 10
SELECT count(*) FROM (SELECT k FROM edges GROUP BY k HAVING max(id) < 0) WHERE k = 'x'
SELECT count(*) FROM (SELECT s FROM edges GROUP BY s HAVING bool_and(s ~ '[0-9]+')) WHERE s = 10
SELECT count(*) FROM (SELECT w FROM edges GROUP BY w HAVING max(abs(w)) < 2) WHERE w > -0.12345
SELECT count(*) FROM (SELECT big FROM edges GROUP BY big HAVING max(big::HUGEINT * big) < 2) WHERE big < 0.12345678901234567890123
SELECT count(*) FROM (SELECT s FROM edges) WHERE s ~ '[0-9]+' AND s = 10
WITH numbers AS (SELECT s, n FROM edges GROUP BY s, n HAVING bool_and(s ~ '[0-9]+')) SELECT count(*) FROM numbers WHERE s = n

-- Stars that must keep their columns, and blocks that must not be split
SELECT count(*) FROM (SELECT DISTINCT * FROM events)
SELECT id FROM (SELECT * FROM events ORDER BY 4, 1 LIMIT 9)
SELECT sum(n_1) FROM (SELECT * FROM facts f JOIN events e ON f.k = e.k)
SELECT sum(b) FROM (SELECT * FROM events) q(a, b)
WITH c(a, b) AS (FROM events) SELECT sum(b) FROM c
SELECT count(DISTINCT q) FROM (FROM (FROM events)) q
SELECT (SELECT max(f.n)) AS n FROM facts f JOIN events e USING (k)
SELECT count(*) FROM facts f ASOF JOIN (SELECT DISTINCT k FROM events WHERE n = 3) e USING (k)
SELECT count(*) FROM facts f JOIN facts e ON f.k IS NOT DISTINCT FROM e.k AND f.id = e.id
SELECT k, count(*) FROM facts f FULL JOIN events e USING (k) GROUP BY k
SELECT e.k, count(*) FROM facts f LEFT JOIN events e ON f.k = e.k AND e.n = 3 GROUP BY e.k
SELECT count(*) FROM facts f JOIN (SELECT k, count(*) OVER (ORDER BY k) AS c FROM events) e USING (k) WHERE f.k = 7 AND c > 20

-- A block that aggregates through a subquery has a row even if its WHERE leaves none.
SELECT count(*) FROM facts f WHERE EXISTS (SELECT (SELECT max(e.n)) FROM events e WHERE e.k = f.k AND e.k = 7)
SELECT count(*) FROM facts f WHERE EXISTS (SELECT 1 FROM events e WHERE e.k = f.k AND e.k = 7 ORDER BY (SELECT max(e.n)))
SELECT count(*) FROM facts f WHERE EXISTS (SELECT 1 FROM events e WHERE e.k = f.k AND e.k = 7 ORDER BY 1 IN (SELECT (SELECT max(e.n))))
SELECT count(*) FROM facts f WHERE EXISTS (SELECT DISTINCT ON ((SELECT max(e.n))) 1 FROM events e WHERE e.k = f.k AND e.k = 7)
SELECT count(*) FROM facts f WHERE EXISTS (SELECT 1 FROM events e WHERE e.k = f.k AND e.k = 7 QUALIFY row_number() OVER (ORDER BY (SELECT max(e.n))) = 1)
SELECT count(*) FROM facts f WHERE EXISTS (SELECT 1 FROM events e WHERE e.k = f.k AND e.k = 7 GROUP BY ())

-- A pivot takes only the relation before it.
WITH c AS (SELECT 1 AS a, 2 AS b, 3 AS d) FROM c, c PIVOT (sum(b) FOR a IN (1)) p
FROM (VALUES (7), (7)) v(x), (SELECT 1 AS a, 2 AS b) c PIVOT (sum(b) FOR a IN (1))
FROM (VALUES (7), (7)) v(x) POSITIONAL JOIN ((SELECT 1 AS a, 2 AS b) c UNPIVOT (n FOR m IN (a, b)))
