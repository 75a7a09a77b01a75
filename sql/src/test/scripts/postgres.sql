-- Statements in PostgreSQL's dialect. TRANSLATE gives a query in DuckDB's, without its quotes.
-- VIEW6 and VIEW7 do so for a materialized view that was made at that feature level.

CREATE TABLE r (id BIGINT NOT NULL, ts TIMESTAMP, n INTEGER, price NUMERIC(6,2), x FLOAT8, s TEXT) WITH (partitions = 2, key = 'id', time = 'ts')
INSERT INTO r VALUES (1, '2027-01-05 10:00:45.5', 7, 1.25, 4, 'a_b'), (2, '2026-12-31 00:00', -7, 2.50, -1, 'axb')
INSERT INTO r (id) VALUES (3)

-- Division goes by PostgreSQL's types
TRANSLATE SELECT n / 2, sum(n) / 2 FROM r GROUP BY n
> SELECT (n // 2) AS ?column?, (sum(n) // 2) AS ?column? FROM r GROUP BY n
SELECT n / 2, n % 2 FROM r ORDER BY id
> 3 | 1
> -3 | -1
> null | null
SELECT (sum(n) + 1) / 2, round(sum(id) / 4, 1), round(avg(price), 3) FROM r
> 0 | 1.5 | 1.875
SELECT n / 0 FROM r WHERE id = 1
> INVALID_SQL: Invalid Input Error: Division by zero in expression (n // 0). Use TRY(...) to return NULL for this expression, or SET error_on_division_by_zero=false to return NULL for all divisions by zero.

-- Nulls come first under DESC, unless the key can have none
TRANSLATE SELECT 1 FROM r ORDER BY n DESC, id DESC
> SELECT 1 AS ?column? FROM r ORDER BY n DESC NULLS FIRST, id DESC
SELECT id FROM r ORDER BY n DESC
> 3
> 1
> 2

-- Text
TRANSLATE SELECT id FROM r WHERE s LIKE 'a\_b' OR s LIKE 'c%'
> SELECT id FROM r WHERE (like_escape(s, 'a\_b', '\') OR (s ~~ 'c%'))
SELECT id FROM r WHERE s LIKE 'a\_b'
> 1
SELECT substr(s, 0, 2), split_part(s, '_', 2) FROM r WHERE id = 1
> a | b

-- A formula of floats is tested once, and a group key keeps its own test
TRANSLATE SELECT sqrt(x * x + 1) FROM r
> SELECT CASE WHEN ((NOT isfinite(sqrt(((x * x) + 1)))) OR (((x * x) = 0) AND (x != 0) AND (x != 0))) THEN sqrt(pg_float('sqrt', pg_float('+', pg_float('*', x, x), CAST(1 AS DOUBLE)))) ELSE sqrt(((x * x) + 1)) END AS sqrt FROM r
TRANSLATE SELECT x * 2 + 1 FROM r GROUP BY x * 2
> SELECT CASE WHEN (NOT isfinite((CASE WHEN (NOT isfinite((x * 2))) THEN pg_float('*', x, CAST(2 AS DOUBLE)) ELSE (x * 2) END + 1))) THEN pg_float('+', CASE WHEN (NOT isfinite((x * 2))) THEN pg_float('*', x, CAST(2 AS DOUBLE)) ELSE (x * 2) END, CAST(1 AS DOUBLE)) ELSE (CASE WHEN (NOT isfinite((x * 2))) THEN pg_float('*', x, CAST(2 AS DOUBLE)) ELSE (x * 2) END + 1) END AS ?column? FROM r GROUP BY CASE WHEN (NOT isfinite((x * 2))) THEN pg_float('*', x, CAST(2 AS DOUBLE)) ELSE (x * 2) END
TRANSLATE SELECT x * random() FROM r
> SELECT pg_float('*', x, random()) AS ?column? FROM r
SELECT sqrt(x) FROM r ORDER BY id
> INVALID_SQL: Out of Range Error: -1.0 is out of range for sqrt
SELECT x * 1e308::float8 FROM r WHERE id = 1
> INVALID_SQL: Out of Range Error: 4.0 * 1.0E308 has no finite value
SELECT 'Infinity'::float8 * x FROM r ORDER BY id
> Infinity
> -Infinity
> null

-- A guard holds where its AND is a value, and comes first in a WHERE
TRANSLATE SELECT n <> 0 AND 7 / n > 0, n > 0 AND id > 1 FROM r
> SELECT CASE WHEN (NOT (n != 0)) THEN false ELSE ((n != 0) AND ((7 // n) > 0)) END AS ?column?, ((n > 0) AND (id > 1)) AS ?column? FROM r
TRANSLATE SELECT id FROM r WHERE 7 / n > 0 AND n <> 0
> SELECT id FROM r WHERE ((n != 0) AND ((7 // n) > 0))
SELECT x > 0 AND ln(x) > 1, x < 0 OR sqrt(x) > 3 FROM r ORDER BY id
> true | false
> false | true
> null | null
SELECT sum(sqrt(x)) FILTER (WHERE x > 0), count(*) FILTER (WHERE x > 0 AND ln(x) > 1) FROM r
> 2.0 | 1

-- Checks leave a scan its filters
EXPLAIN SELECT max(ln(x)) FROM r WHERE ln(x) > 1 AND id = 1 AND ts > to_timestamp(1799107200000 / 1000::float8)
> Coordinator, as a short query
> input_1: scan of r, rows
>   columns: id, ts, x
>   prunes by: id in (1)
>   prunes by: ts >= 2027-01-05T00:00:00.000001Z

-- Times
SELECT extract(year FROM ts), extract(second FROM ts) FROM r ORDER BY id
> 2027 | 45.500000
> 2026 | 0.000000
> null | null
SELECT extract(year FROM t) FROM (SELECT ts - INTERVAL '3000 years' AS t FROM r) q
> INVALID_SQL: Invalid Input Error: The year of a time that is infinite or BC is not supported

-- A view is translated for the level at which it was made
VIEW6 SELECT sum(ln(x)) FILTER (WHERE n <> 0 AND 7 / n > 0), max(extract(year FROM ts)) FROM r
> SELECT sum(ln(x)) FILTER (WHERE ((n != 0) AND ((7 // n) > 0))) AS sum, max(date_part('YEAR', ts)) AS max FROM r
VIEW7 SELECT sum(ln(x)), max(extract(year FROM ts)) FROM r
> SELECT CASE WHEN (CASE WHEN ((NOT isfinite(sum(CASE WHEN (NOT isfinite(ln(x))) THEN ln(pg_float('ln', x)) ELSE ln(x) END))) AND isfinite(max(abs(CASE WHEN (NOT isfinite(ln(x))) THEN ln(pg_float('ln', x)) ELSE ln(x) END)))) THEN pg_numeric('error', 'Out of Range Error: an aggregate of floats overflows', '0') ELSE NULL END IS NULL) THEN sum(CASE WHEN (NOT isfinite(ln(x))) THEN ln(pg_float('ln', x)) ELSE ln(x) END) ELSE NULL END AS sum, max(date_part('YEAR', CASE WHEN (CASE WHEN (isinf(ts) OR (ts < CAST('0001-01-01' AS DATE))) THEN pg_numeric('error', 'The year of a time that is infinite or BC is not supported', '0') ELSE NULL END IS NULL) THEN ts ELSE NULL END)) AS max FROM r

-- What cannot have PostgreSQL's value is refused
SELECT ln(price) FROM r
> INVALID_SQL: ln of a numeric is not supported with PostgreSQL's meaning; cast it to float8, or SET tidewater.dialect = 'duckdb'
SELECT date_trunc('century', ts) FROM r
> INVALID_SQL: date_trunc with these arguments is not supported with PostgreSQL's meaning; compute it with make_date, or SET tidewater.dialect = 'duckdb'
SELECT ARRAY[n]::text FROM r
> INVALID_SQL: An array as text is not supported with PostgreSQL's meaning; use array_to_string, or SET tidewater.dialect = 'duckdb'
