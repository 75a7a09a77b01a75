-- Statements that PostgreSQL and the PostgreSQL port answer alike, with the same labels. {{a|b}} makes one statement for each choice.
-- The port may refuse one that starts with REFUSED, and both refuse one that starts with FAILS.

CREATE TABLE compared (id BIGINT NOT NULL, n INTEGER, big BIGINT, price NUMERIC(12,4), r REAL, f FLOAT, s TEXT, b BYTEA, day DATE, ts TIMESTAMP, tz TIMESTAMPTZ)
INSERT INTO compared VALUES (1, 7, 7, 1.2345, 1.1, 2.675, 'tx_17', '\x0102', '2027-01-05', '2027-01-05 10:00:45.5', '2027-07-05 10:00:45.5+02')
INSERT INTO compared VALUES (2, -7 / 2, 9 / 2, 7 / 2, 2.5, 7.0 / 2, 'c:\tmp', 'ab', '2024-02-29', '2027-03-28 02:30', '2027-10-31 00:30+00'), (3, 2, 2, -0.5, 0.1, 0.1, 'Txa17', NULL, '2000-12-31', '2027-10-31 02:30', '1999-12-31 23:59:59.999999+00')
INSERT INTO compared (id) VALUES (4)
INSERT INTO compared (id, n, price, s) SELECT id + 4, n / 2, f::numeric, f::text FROM compared WHERE id = 2
SELECT * FROM compared ORDER BY id

-- Division
SELECT {{n|big|price|r|f|7|7.0|1e1|length(s)|extract(year FROM day)|date_part('year', day)|(day - date '2020-01-01')|n::numeric|round(n)|floor(price)|sign(n)|abs(n)|coalesce(n, 1)|CASE WHEN id = 1 THEN n ELSE 1.0 END|(SELECT max(n) FROM compared)}} / {{2|n|2.0|'2'::int}} FROM compared ORDER BY id
SELECT {{sum(n)|sum(big)|sum(price)|sum(n + 1)|sum(n::bigint)|sum(length(s))|count(*)|avg(n)|max(n)|sum(n) FILTER (WHERE id < 3)|sum(DISTINCT n)|sum(CASE WHEN n > 0 THEN 1 ELSE 0 END)|sum(extract(day FROM day))}} / {{4|count(*)|sum(n)}} FROM compared
SELECT {{sum(n)|sum(big)|row_number()|lag(n)|lag(price)|ntile(2)}} OVER (ORDER BY id) / 2 FROM compared ORDER BY id
SELECT a / 4, b / 4, c / 4 FROM (SELECT sum(n) AS a, sum(big) AS b, count(*) FROM compared) q(a, b, c)
WITH q AS (SELECT id, sum(n) AS a, sum(big) AS b FROM compared GROUP BY id) SELECT a / 2, q.b / 2 FROM q ORDER BY id
WITH RECURSIVE q(k) AS (SELECT 100 UNION ALL SELECT k / 3 FROM q WHERE k > 0) SELECT k FROM q ORDER BY k
SELECT k / 2 FROM (SELECT n AS k FROM compared UNION ALL SELECT {{1|1.5|sum(big) FROM compared|NULL}}) q ORDER BY k
SELECT n / 2, count(*) FROM compared WHERE n / 2 <> 0 GROUP BY n / 2 HAVING sum(n) / 2 < 9 ORDER BY n / 2
SELECT a.id / 2, (SELECT a.n / c.id FROM compared c WHERE c.id = 2), l.k FROM compared a JOIN compared z USING (id), LATERAL (SELECT z.n / 2 AS k) l ORDER BY id
SELECT g, g / 2 FROM {{generate_series(1, 3)|unnest(ARRAY[1, 3])|unnest(ARRAY[1.0, 3])}} g
SELECT column1 / 2, column2 / 2 FROM (VALUES (1, 1), (3, 3.0)) q
SELECT count(*) FROM compared WHERE n - 2 <> 0 AND 10 / (n - 2) > 0
SELECT interval '1 day' / n FROM compared ORDER BY id
SELECT floor(4.35 / 0.01), trunc(0.3 / 0.1), 0.3 / 0.1 = 3, floor(price / 0.0001), floor(n / 0.07) FROM compared ORDER BY id
SELECT {{sum|max|count}}({{n|f|price}} / (n - 2)) FILTER (WHERE n <> 2) / 2 FROM compared
SELECT sum(f / (n - 2)) FILTER (WHERE n <> 2) OVER (ORDER BY id) FROM compared ORDER BY id
SELECT {{k|k / 3}} FROM (SELECT price AS k FROM compared UNION ALL {{SELECT sum(0.5) FROM compared|SELECT * FROM (SELECT sum(0.5) FROM compared) s|(SELECT sum(0.5) FROM compared UNION SELECT 1)}}) q ORDER BY k
SELECT sum(price), NULL AS day, 'all' AS s FROM compared UNION ALL SELECT 0.12345678, day, s FROM compared ORDER BY sum, day, s
FAILS SELECT {{n|price|f|r}} / 0 FROM compared

-- Casts
SELECT {{price|f|r|n|(f * 3)|(price / 2)|(r * 1.5)}}::{{numeric|numeric(10,2)|int|float|float(10)}} FROM compared ORDER BY id
SELECT {{sum(r)|avg(n)|avg(price)|sum(f)|sum(big)}}::{{numeric(10,3)|int}} FROM compared
SELECT sum(f::numeric) = 6.275, sum(r)::numeric, round(avg(n), 1), round(avg(f)::numeric, 2), round(5 / 2.0), round(2.5::float) FROM compared
SELECT coalesce(price::numeric, 0.12345678), coalesce(f::numeric, 0.12345678), f::numeric * f::numeric * f::numeric * f::numeric FROM compared ORDER BY id
SELECT coalesce(sum(price), 0.12345678), greatest(sum(price), 0.12345678) FROM compared WHERE id = 4
SELECT sum(price) FROM compared UNION ALL SELECT 0.12345678 ORDER BY 1
SELECT c.f::numeric, count(*) FROM compared c GROUP BY f::numeric ORDER BY f::numeric
SELECT f::numeric, (SELECT max(f::numeric) FROM (SELECT price AS f FROM compared) q) FROM compared ORDER BY id
SELECT x::{{time|timestamp|timestamptz|date}} FROM (VALUES ('2027-07-05 02:00:00 PM'), ('2027-07-05 23:00:00-05'), ('2027-07-05 12:00 CEST'), ('2027-07-05 12:00 EST'), ('2027-07-05 01:02:03')) q(x)
SELECT x::bytea FROM (VALUES ('\x0105'), ('a\001\\'), ('ü')) q(x)
SELECT x::numeric, x::float FROM (VALUES ('1.23456'), (' 1e-5'), ('-7')) q(x)
SELECT x::boolean FROM (VALUES ('on'), ('no'), (' t')) q(x)
SELECT x::interval FROM (VALUES ('1 day 02:00 ago'), ('1.5 hours'), ('2 mons')) q(x)
SELECT s::varchar(2), 'abc'::varchar(2), 'abc'::char, 12345::varchar(3), f::numeric::text, b::text, concat(f, true, b), s || f FROM compared ORDER BY id
REFUSED SELECT {{'a'::char(3)|ts::timestamp(1)|tz::timestamptz(0)|ARRAY[1]::text|(1, 2)::text|'1 day 2 hours'::interval day}} FROM compared ORDER BY id
SELECT 1e3, 1e-3, 1e3::text, '0.00012'::numeric, 100000 * '100000'::numeric, r = 1.1, r > 1.1, r IN (1.1, 2.5) FROM compared ORDER BY id
SELECT nullif(r, 1.1), r IN (SELECT 1.1), r = ANY(ARRAY[1.1]), r BETWEEN 0 AND 1.1 FROM compared ORDER BY id
REFUSED SELECT {{date '01-02-03'|trim('01-02-03')::date|0x10|5::bit(4)}}

-- Order and labels
SELECT * FROM compared a {{JOIN|LEFT JOIN|FULL JOIN}} (SELECT 1 AS x, 7 AS n, 1 AS id) b USING (n, id) ORDER BY id
SELECT *, 3 FROM (SELECT 1 AS x, 7 AS n) a NATURAL JOIN (SELECT 2 AS y, 7 AS n) b JOIN (SELECT 2 AS y) c USING (y)
SELECT date(ts), n / 2 AS k FROM compared GROUP BY 1, k ORDER BY k DESC, 1
SELECT id, n FROM compared ORDER BY {{n|2|n + 1|s|compared.ts}} {{DESC|ASC|DESC NULLS LAST|NULLS FIRST}}, id {{|LIMIT 2}}
SELECT * FROM compared {{|WHERE id = 4|WHERE id IN (1, 4)|WHERE n > 0}} ORDER BY {{n|2|id}} DESC LIMIT 1
SELECT a.id, z.id FROM compared a LEFT JOIN compared z ON z.id = a.id + 3 ORDER BY z.id DESC, a.id
SELECT id, count(*) FROM compared GROUP BY ROLLUP (id) ORDER BY id DESC
SELECT rank() OVER (ORDER BY n DESC), (SELECT string_agg(id::text, ',' ORDER BY n DESC) FROM compared) FROM compared ORDER BY id
SELECT n FROM compared UNION SELECT 1 ORDER BY 1 DESC
SELECT DISTINCT ON (id / 3) id / 3, n FROM compared ORDER BY id / 3, n DESC
SELECT 1, 'a', true::text, n + 1, -n, n::text, 1::bigint, lower(s), trim(s), coalesce(n, 0), nullif(n, 0), CASE WHEN n > 0 THEN 1 END, CASE WHEN n > 0 THEN 1 ELSE n END, n IS NULL, s LIKE 'a', s ~ 'a', (SELECT max(id) FROM compared), EXISTS (SELECT 1), interval '1' day, date '2027-01-05', n AS Small, n AS "Big", ts AT TIME ZONE 'UTC', substring(s FROM 2), position('x' IN s) FROM compared ORDER BY id
REFUSED SELECT "K", k FROM (SELECT 1 AS "K", 2 AS k) q
REFUSED WITH q AS (SELECT n, -n AS "N" FROM compared) SELECT "N" FROM q ORDER BY 1
REFUSED SELECT n, -n AS "N" FROM compared ORDER BY n
SELECT n, -n AS "N" FROM compared ORDER BY id
REFUSED SELECT -n AS "N" FROM compared ORDER BY n
SELECT -n AS "N" FROM compared ORDER BY "N"
SELECT n AS "N" FROM compared ORDER BY n
SELECT count, sum FROM (SELECT count(*), sum(n) FROM compared) q
SELECT ts::date, count(*), count(n) FROM compared GROUP BY ts::date HAVING ts::date > '2027-02-01' ORDER BY {{ts::date|1|ts|count(*), 1}}
SELECT n::text FROM compared WHERE n > -9 ORDER BY {{n|n + 0|compared.n}} DESC
SELECT (SELECT count(*) FROM compared WHERE id < count) FROM (SELECT 3 AS count) q

-- Rows and arrays
SELECT (n, big) {{=|<>|<|<=|>|>=}} ({{2|7|NULL}}, {{2|NULL}}) FROM compared ORDER BY id
SELECT (n, id) {{IN|NOT IN}} ((7, 1), (NULL, 4), (1, 4)), (n, big) IS NULL, (n, id) IS NOT NULL FROM compared ORDER BY id
SELECT (ARRAY[1, 2, 3])[{{n|-1|2|n:3|-1:2|2:|:n}}] FROM compared ORDER BY id
SELECT generate_series(1, 3)
SELECT * FROM generate_series(date '2027-01-05', date '2027-01-06', interval '1 day')
SELECT percentile_cont(0.3) WITHIN GROUP (ORDER BY {{n|price|r|f DESC}}), percentile_disc(0.5) WITHIN GROUP (ORDER BY {{n|n DESC}}) FROM compared
REFUSED SELECT {{array_length(ARRAY[[1], [2]], 2)|cardinality(ARRAY[[1, 2]])|array_to_string(ARRAY[true], ',')|json_array(1, NULL)}}
SELECT json_build_object('a', ts, 'b', f, 'c', tz, 'd', b) AS j, to_json(tz), row_to_json(q) FROM compared, (SELECT 1 AS x) q ORDER BY id
REFUSED SELECT row_to_json(compared) FROM compared ORDER BY id

-- Text
SELECT upper('straße'), reverse(E'e\u0301x'), trim(E' a\u00a0')
SELECT s {{LIKE|NOT LIKE|ILIKE|NOT ILIKE}} {{'%tx\_17%'|'C:\\%'|'c:\\%'|'tx_17'|'tx!_%' ESCAPE '!'|'c:\t%' ESCAPE ''}} FROM compared ORDER BY id
SELECT s {{SIMILAR TO|NOT SIMILAR TO}} {{'tx%'|'tx\_17'|'tx.17'|'_x[_a]1+7'|'tx!_%' ESCAPE '!'|'%[[:digit:]]'}} FROM compared ORDER BY id
SELECT s NOT SIMILAR TO 'tx%', s LIKE 'tx!_%' ESCAPE '!', s SIMILAR TO '(tx|c:)%', s ~ 'x|y', regexp_replace(s, '^t|7$', '', 'g'), 'a' || n || r FROM compared ORDER BY id
SELECT s {{~|~*|!~|!~*}} {{'^tx'|'\d+$'|'\y17'|'\btx'|'[[:upper:]]'}} FROM compared ORDER BY id
SELECT substring(s FROM {{'\d+'|'x(.)'|'z'|0|-1|2}}), substr(s, {{0|-1|2}}, 3), regexp_replace(s, '(\d)', '<\1\&>', {{'g'|'i'}}) FROM compared ORDER BY id
REFUSED SELECT {{regexp_matches(s, 'x')|format('%L', s)|format('{}', s)|regexp_replace(s, 'x', 'y', 2)}} FROM compared ORDER BY id
REFUSED SELECT regexp_replace('ab', 'a|ab', '')
SELECT format('%s-%s 100%%', s, n), format('%2$s %1$s', f, true), encode(b, 'hex'), encode(repeat('x', 120)::bytea, 'base64'), decode('0102', 'hex'), decode('YWI=', 'base64') FROM compared ORDER BY id

-- Times
SELECT extract({{second|milliseconds|microseconds|epoch|minute|hour|day|dow|isodow|doy|week|month|quarter|year|isoyear|decade|century|millennium}} FROM {{ts|tz}}) FROM compared ORDER BY id
SELECT date_part('{{second|milliseconds|epoch|julian|dow}}', {{ts|tz|day}}) FROM compared ORDER BY id
SELECT extract({{second|milliseconds|microseconds|epoch|minute|hour|day|month|year|decade}} FROM x) FROM (VALUES (interval '14 months 3 days 28:05:06.5'), (interval '-90 minutes')) q(x)
SELECT extract({{second|epoch|hour}} FROM ts::time), extract(epoch FROM day), floor(extract(epoch FROM ts) / 300) * 300, extract(epoch FROM tz) * 1000 FROM compared ORDER BY id
SELECT date_trunc('{{second|milliseconds|hour|day|week|month|quarter|year|decade}}', {{ts|tz|day}}) FROM compared ORDER BY id
REFUSED SELECT date_trunc('{{century|millennium}}', ts) FROM compared ORDER BY id
REFUSED SELECT date_trunc('{{hour|day|month|year}}', interval '14 months 3 days 28:05:06.5')
SELECT {{ts|tz|day}} AT TIME ZONE {{'UTC'|'Europe/Paris'|'america/new_york'|'CET'|'CEST'|'EST'|'PST'|'BST'|'IST'|'JST'|'UTC+2'|'GMT-5:30'|'+02'|'-03:30'|'Etc/GMT+2'|'EST5EDT'|interval '2 hours'}} FROM compared ORDER BY id
SELECT date_trunc('day', tz, '{{Europe/Paris|EST|UTC+2}}') FROM compared ORDER BY id
SELECT date_bin({{'15 minutes'|interval '7 days'|'1.5 seconds'}}, {{ts|tz|day}}, {{'2001-01-01'|timestamp '2030-01-01 00:02:30'}}) FROM compared ORDER BY id
SELECT to_char({{ts|tz}}, {{'YYYY-MM-DD HH24:MI:SS.MS US TZ'|'FMDay, FMDDth FMMonth YY HH12:MI am'|'Day DY dy Month MON "Q"Q IYYY-IW-ID'|'DDD D WW W J CC SSSS FF2 OF TZH:TZM'|'yyyy-mm-dd"T"hh24:mi'|''}}) FROM compared ORDER BY id
SELECT to_char(day, 'YYYY-MM'), to_char({{n|price|f|big * 1000|0}}, {{'99999'|'00000'|'99,999.99'|'FM99,990.00'|'FM99999.99'|'99990D9'}}) FROM compared ORDER BY id

-- Storing
CREATE TABLE stored (k INTEGER, n INTEGER, d NUMERIC(10,2), s TEXT)
INSERT INTO stored VALUES (1, 5 / 2.0, 2.675::float, 1::float), (2, 2.5::float, 1.005::real, 1.1::real)
INSERT INTO stored SELECT 3, avg(n) * 2, max(f) - 0.825, max(f) * 2 FROM compared
INSERT INTO stored WITH q AS (SELECT 4, 5 / 2.0, f, f * 1000 FROM compared WHERE id = 1) SELECT * FROM q UNION ALL SELECT 5, 1, 1, 1
SELECT * FROM stored ORDER BY k

-- Views
CREATE VIEW halves AS SELECT id, n / 2 AS half, s LIKE 'tx\_%' AS is_tx, f::numeric AS exact FROM compared
CREATE MATERIALIZED VIEW totals AS SELECT id / 2 AS pair, sum(n) AS total, sum(n) / 2 AS half, avg(big), count(*) FROM compared GROUP BY id / 2
SELECT *, half / 2 FROM halves ORDER BY id
SELECT *, total / 4, round(avg) FROM totals ORDER BY pair

-- Over six places
SELECT {{timestamp|timestamptz|date}} '{{2027-01-05 10:00:45.1234567|2027-12-31T23:59:59.9999999|2027-01-05 10:59:59.9999995+02|2027-01-05 10:00:00.0000005Z|2027-01-05 10:00:00.0000015|2027-01-05 11:59:59.9999999 PM|2027-01-05 11:59:59.9999999 AM|2027-01-05 10:00:00.1234567 Europe/Paris}}'
SELECT {{'2027-12-31 23:59:59.9999999'|'2027-01-05 10:00:45.1234567+02'|x}}::{{timestamp|timestamptz|date|time|text}} FROM (VALUES ('2027-12-31 23:59:59.9999999'), ('2027-01-05 10:00:45.1234567')) q(x)
SELECT {{time|interval}} '{{10:00:45.1234567|23:59:59.9999999}}'
SELECT interval {{'1.0000006 seconds'|'1 day 0.9999999 sec'|'-00:00:01.0000006'}}, '1.0000006 seconds'::interval, x::interval FROM (VALUES ('1.0000006 seconds')) q(x)
SELECT id FROM compared WHERE {{ts = '2027-01-05 10:00:45.4999999'|tz < '1999-12-31 23:59:59.9999999+00'|ts IN ('2027-01-05 10:00:45.4999999')|s < '2027-01-05 10:00:45.4999999'}} ORDER BY id
SELECT '2027-01-05 10:00:45.4999999', length('took 1.0000006 seconds'), coalesce(ts, '2027-01-05 10:00:45.4999999') FROM compared ORDER BY id
SELECT {{make_timestamp(2027, 1, 5, 10, 0, 1.0000006)|make_timestamptz(2027, 1, 5, 10, 0, 1.0000006)|make_time(10, 0, 1.0000006)|to_timestamp(1.0000006)}}
INSERT INTO compared (id, ts, tz) VALUES (90, '2027-01-05 10:00:45.1234567', '2027-01-05 23:59:59.9999999+02')
SELECT ts, tz FROM compared WHERE id = 90

-- Words after a time
FAILS SELECT {{timestamp|timestamptz|date|time}} '{{2027-01-05 10:00:00 soon|2027-01-05 10:00:00 zoo|2027-01-05 soon|10:00:00 soon}}'
FAILS SELECT {{'2027-01-05 10:00:00 soon'|'2027-01-05 soon'|'10:00:00 soon'|'2027-01-05 10:00:00 Europe/Nowhere'|x}}::{{timestamp|date|time}} FROM (VALUES ('2027-01-05 10:00:00 soon')) q(x)
FAILS SELECT id FROM compared WHERE {{ts|day}} < '2027-01-05 10:00:00 soon'
FAILS INSERT INTO compared (id, ts) VALUES (91, '2027-01-05 10:00:00 soon')
SELECT timestamp '2027-01-05 10:00:00 {{UTC|CEST|Europe/Paris|pm}}', '2027-01-05 10:00:00 soon'

-- Names that differ only in case
REFUSED SELECT (SELECT "N" + id FROM compared WHERE id = 1) FROM (SELECT 100) q("N")
REFUSED SELECT (SELECT "T".id FROM compared t WHERE t.id = 1) FROM compared "T" ORDER BY 1
REFUSED WITH "Compared" AS (SELECT 1 AS id) SELECT count(*) FROM {{compared|Compared}}
REFUSED SELECT count(*) FROM compared NATURAL JOIN (SELECT 1 AS "ID") q
REFUSED SELECT -id AS "ID" FROM compared ORDER BY ID
REFUSED SELECT -"K" AS k FROM (VALUES (1), (2)) q("K") ORDER BY "K"
REFUSED SELECT count(*) FROM (SELECT DISTINCT ON (id) id / 100 AS "ID" FROM compared) q
REFUSED SELECT k FROM {{(VALUES (1, 2)) q("K", k)|(SELECT 1 AS "K", 2 AS K) q|(SELECT 1 AS "K", 2 AS k UNION SELECT 1, 2) q}}
SELECT id / 100 AS "ID", count(*) FROM compared GROUP BY "ID" ORDER BY "ID"
SELECT c.id AS "ID", S AS "S" FROM compared c ORDER BY id

-- Repeated labels
SELECT {{*|q.*|count(*)}} FROM (SELECT {{count(*), count(n)|1, 2|1 AS a, 2 AS a, 3 AS a_1|1 AS "K", 2 AS k}} FROM compared) q
SELECT a_1 FROM (SELECT 1 AS a, 2 AS a, 3 AS a_1) q
WITH q AS (SELECT min(n), min(big) FROM compared) SELECT * FROM (SELECT * FROM q) r
SELECT * FROM (SELECT * FROM compared a JOIN compared b ON a.id = b.id + 1) q ORDER BY 1
SELECT * FROM (SELECT 1 AS a, 2 AS a UNION ALL SELECT 3, 4) q ORDER BY 1
REFUSED SELECT to_json(q)::text FROM (SELECT 1 AS a, 2 AS a) q

-- Operands and elements that take another's type
SELECT {{lag|lead}}(d, 1, {{TIMESTAMP '2027-01-05 10:00'|TIMESTAMPTZ '2027-01-05 10:00+02'|'2027-01-05'|NULL}}) OVER ()::text AS x FROM (SELECT DATE '2027-01-01' AS d) q
SELECT (lag(ARRAY[1], 1, ARRAY[2.5]) OVER ())[1] AS x
SELECT age({{DATE|TIMESTAMP|TIMESTAMPTZ|}} '2027-03-02', '2027-03-02 00:00:00+01'), age('2027-03-02 00:00:00+01', {{DATE|TIMESTAMP|TIMESTAMPTZ}} '2020-01-31')
SELECT n {{+|-|*|/|%}} '2', '9' - n FROM (SELECT 7::{{int|bigint}} AS n) q
SELECT unnest({{ARRAY['abc', NULL]|'{abc,NULL}' }}::{{varchar(2)|character varying(2)|varchar}}[]) AS x
SELECT unnest('{2.675,1}'::{{numeric(12,2)|double precision}}[])::text AS x
REFUSED SELECT unnest({{ARRAY[2::float8]|ARRAY[1, 1.50]|ARRAY[1 / 2.0]|ARRAY[interval '1 month']}}::text[]) AS x
REFUSED SELECT unnest(ARRAY['abc']::char[]) AS x
REFUSED SELECT {{array_to_string(a, ',')|a[1]::text|unnest(a)::text|unnest(a::text[])}} AS x FROM (SELECT {{ARRAY[1 / 2.0]|array_agg(1 / 2.0)}} AS a) q

-- Stored values
CREATE TABLE spelled (s TEXT, b BYTEA)
INSERT INTO spelled (s) {{VALUES|SELECT}} ({{'\x41'::bytea|interval '-1 month 2 days'|1e15::float8|true|0.5::numeric(1,1)}})
INSERT INTO spelled (b) {{VALUES|SELECT}} ({{'\x41 42'|'\x 41 42 '::bytea|E'\\x41\n42'}})
SELECT * FROM spelled ORDER BY 1, 2
REFUSED INSERT INTO spelled (s) {{VALUES|SELECT}} ({{ARRAY[1,2]|ROW(1,2)}})
SELECT s FROM spelled WHERE s LIKE '%, %'

REFUSED CREATE TABLE quoted_type (n "numeric")
REFUSED INSERT INTO quoted_type VALUES (0.0004)
REFUSED SELECT n FROM quoted_type

-- Recursion
WITH RECURSIVE t(k, v) AS (SELECT 1, {{0::numeric|1000.00|extract(year FROM date '2027-01-05')}} UNION {{|ALL}} SELECT k + 1, {{v + 0.25|v * 1.05|round(v / 3, 4)|v + 9999|round(v * 1.05, 2)}} FROM t WHERE k < 4) SELECT v FROM t ORDER BY k
WITH RECURSIVE t(k, v, w) AS (SELECT 0::bigint, 0::numeric, 0::numeric UNION ALL SELECT id, v + price, v FROM t JOIN compared ON id = k + 1) SELECT v, w FROM t ORDER BY k
WITH RECURSIVE t(v) AS (SELECT {{0.00|date_part('day', date '2027-01-01')}} UNION ALL SELECT v + 0.25 FROM t WHERE v < 2) SELECT v::text FROM (SELECT * FROM t LIMIT 20) q ORDER BY 1
REFUSED WITH RECURSIVE t(k, v) AS (SELECT 1, 1000.00 UNION ALL SELECT k + 1, {{v / 3|v * 1.0000000001}} FROM t WHERE k < 5) SELECT v FROM t ORDER BY k
REFUSED WITH RECURSIVE t(k, v) AS (SELECT 1, ARRAY[0::numeric] UNION ALL SELECT k + 1, array_append(v, 0.5) FROM t WHERE k < 3) SELECT v FROM t ORDER BY k

-- Whole rows
SELECT {{w IS NULL|w IS NOT NULL|to_json(w)|w = w|w IS DISTINCT FROM NULL|count(w) OVER ()|EXISTS (SELECT 1 WHERE w IS NULL)}} FROM (VALUES (1), (4), (9)) v(id) LEFT JOIN (SELECT {{id|id + 0 AS id}}, n FROM compared) w {{ON w.id = v.id|USING (id)}} ORDER BY v.id
SELECT count(w), count(DISTINCT w) FROM compared w {{RIGHT|FULL|INNER}} JOIN (VALUES (1), (4), (9)) v(id) ON w.id = v.id
REFUSED SELECT count(w) FROM (VALUES (1), (9)) v(id) LEFT JOIN (SELECT n FROM compared) w ON v.id = 1
REFUSED SELECT x IS {{|NOT}} NULL FROM (SELECT (NULL::int, NULL::int) x) q
SELECT (id, n) {{|NOT}} BETWEEN (2, 0) AND (4, 0) FROM compared ORDER BY id
REFUSED SELECT (id, n) < ANY (SELECT id, n FROM compared WHERE id = 4) FROM compared ORDER BY id

-- Durations and zones
SELECT date_trunc('{{second|minute|hour|day|week|month}}', t, '{{Europe/Berlin|Asia/Kathmandu|Australia/Lord_Howe|America/Havana|+03:30}}') FROM unnest(ARRAY['2024-10-27 00:30:01.5+00', '2024-10-27 01:30+00', '2024-04-06 14:45+00', '2024-04-06 15:15+00', '2024-11-03 04:30+00', '2024-03-10 06:00+00', 'infinity']::timestamptz[]) t
REFUSED SELECT date_trunc({{'century', tz, 'UTC'|unit, tz|'centuries', ts}}) FROM compared, (VALUES ('century')) v(unit) ORDER BY id
SELECT extract(epoch FROM {{day|ts::time|ts - tz|interval '2.5 seconds'|interval '-14 months -3 days 04:05:06.5'}}){{::text|::bigint| / 3600}} FROM compared ORDER BY id
SELECT extract(julian FROM day)::text FROM compared ORDER BY id
REFUSED SELECT extract({{julian|msecond|mseconds|millisecon}} FROM ts)::text FROM compared ORDER BY id
SELECT interval '{{-1 day 2 hours|-1 year -1 month|-1 month 1 day}}'

-- Aggregates, arrays and clauses
SELECT count(*) FROM compared TABLESAMPLE {{SYSTEM|BERNOULLI}} ({{100|0|100.0}})
SELECT {{string_agg(s, NULL ORDER BY s)|string_agg(DISTINCT s, ',')|array_agg(DISTINCT n)}} FROM compared
SELECT percentile_disc({{0.55|0.07|0|1|NULL::float8|ARRAY[0.55, 0.07, 0]}}) WITHIN GROUP (ORDER BY nullif(x, 0) {{|DESC}}) {{|FILTER (WHERE x > 50)|FILTER (WHERE x < 0)}} FROM generate_series(0, 100) x
SELECT {{|* FROM}} unnest(ARRAY[[[1, 2]], [[3, 4]]])
SELECT n {{= ANY|<> ALL|> ALL}} ({{NULL::int[]|ARRAY[7, NULL]|ARRAY[]::int[]}}), n IN (SELECT unnest(NULL::int[])) FROM compared ORDER BY id
SELECT unnest(a::{{text|int|numeric(10,2)}}[]) FROM (VALUES (ARRAY[1, 2.675, 2.5]::float8[])) v(a)
SELECT unnest(a::timestamp[]), unnest(b::bytea[]) FROM (VALUES (ARRAY['2027-01-05 10:00 PM'], ARRAY['\x4142'])) v(a, b)
SELECT (ARRAY[[1, 2], [3, 4]])[2][1], user = current_user
REFUSED SELECT {{(ARRAY[[1, 2], [3, 4]])[1]|(ARRAY[[1, 2], [3, 4]])[1:2][1:1]|ARRAY[[1, 2]] @> ARRAY[[2, 1]]|X'1F'|5::bit|'abc'::"char"|json_strip_nulls('{"a":1.50}')::text|* FROM json_each('{"a":1.50}')}}
SELECT sum(n) OVER (ORDER BY r DESC RANGE 1 PRECEDING) FROM compared ORDER BY id
INSERT INTO spelled (s, b) VALUES ({{user|current_user|session_user}}, 'role')
SELECT s = current_user FROM spelled WHERE b = 'role'
SELECT '0044-03-15 BC'::{{date|timestamp|timestamptz}}::text
CREATE MATERIALIZED VIEW built AS SELECT json_build_object('low', min(price)) FROM compared
SELECT json_build_object::text FROM built
SELECT {{r IN (price, 0.1)|r NOT IN (price, 0.1, 1.1)|(r, id) IN (SELECT 1.1, 1)|(1.1, id) IN (SELECT r, 1 FROM compared WHERE id = 1)|(r, 1) IS DISTINCT FROM (1.1, 1)|(id, n) IS NOT DISTINCT FROM (4, NULL)}} FROM compared ORDER BY id
SELECT string_agg(s, NULL) OVER (ORDER BY id) FROM compared ORDER BY id
SELECT to_json('{{0044-03-15 BC|2027-01-05|infinity}}'::{{date|timestamp|timestamptz}})
REFUSED SELECT {{to_json(ROW(1, 'a'))|to_json(ARRAY[ROW(1, 2)])|g FROM generate_series(1, 2) g(i)|count(*) FROM compared JOIN (SELECT 1.1 AS r) q USING (r)}}
SELECT upper(string_agg(DISTINCT {{s|n::text|'k'|NULL::text|json_build_object('k', s) ->> 'k'|(SELECT max(s) FROM compared)}}, {{','|NULL}}) {{|FILTER (WHERE id = 4)|FILTER (WHERE id < 0)}}) FROM compared
SELECT a, array_to_string(a, ','), cardinality(a), 7 = ANY (a) FROM (SELECT array_agg(DISTINCT n {{|ORDER BY n|ORDER BY n DESC|ORDER BY n NULLS FIRST|ORDER BY n DESC NULLS LAST}}) {{|FILTER (WHERE id < 0)}} a FROM compared) q
SELECT string_agg(DISTINCT j ->> 'k', ',' ORDER BY j ->> 'k' DESC) FROM (SELECT json_build_object('k', s) j FROM compared) q
REFUSED SELECT string_agg(b, '\x2c') {{|OVER ()}} FROM compared WHERE id = 1
REFUSED SELECT date_trunc({{'century'::text|upper('millennium')}}, {{ts|tz|day|tz, 'UTC'}}) FROM compared ORDER BY id
SELECT date_trunc({{'month'::text|upper('hour')|NULL}}, {{ts|tz|day|tz, 'Europe/Berlin'}}), count(*) FROM compared GROUP BY 1 ORDER BY 1
SELECT array_to_string({{array_agg(s)|array_agg(n)|ARRAY[NULL, 'a']|ARRAY(SELECT s FROM compared ORDER BY id)|array_agg(s) FILTER (WHERE id < 0)}}, {{', '|''|NULL}}) FROM compared WHERE id = 4
INSERT INTO spelled (s, b) SELECT {{grouping(n)|string_agg(DISTINCT s, ',' ORDER BY compared.s)}}, 'grouped' FROM compared GROUP BY ROLLUP (n)
SELECT s FROM spelled WHERE b = 'grouped' ORDER BY s

-- Rules that may fail for a value
CREATE TABLE documents (id INTEGER, j TEXT, code TEXT)
INSERT INTO documents VALUES (1, '{"k":"v","o":{"n":1.50},"b":1,"b":2}', '12'), (2, '{"k":"w"}', '78'), (3, NULL, NULL)
SELECT a.id FROM {{documents a JOIN compared c USING (id) WHERE|(SELECT * FROM documents) a WHERE|documents a WHERE id IN (SELECT id FROM compared) AND}} {{j::json ->> 'k' = 'v'|(j::json -> 'o') ->> 'n' = '1.50'|j::json ->> code IS NULL|code::int = substr(code, a.id, a.id + 1)::int}} ORDER BY 1
SELECT rank() OVER ({{PARTITION|ORDER}} BY {{j::json ->> 'k'|json_extract_path_text(j::json, 'k')|json_build_object('a', id, 'b', id)::text|substr(code, id, id)}}) FROM documents ORDER BY id
CREATE VIEW repeated AS SELECT id, j::json ->> 'b' AS b FROM documents
CREATE MATERIALIZED VIEW by_repeated AS SELECT j::json ->> 'b' AS b, count(*) FROM documents GROUP BY 1
SELECT * FROM {{repeated|by_repeated}} ORDER BY 1
SELECT j::json {{-> 'a'|-> 'a' ->> 'é'|-> 'a' ->> 1}} FROM (VALUES ('{"a":{"é":1},"a":{"é":"x","é":2.50} }'), ('{"a":1,"\u0061":[0,"\""]}'), ('{"a":1,"a":null}')) v(j)
FAILS SELECT {{json_build_object(code, id)|substr(code, 1, -id)}} FROM documents
CREATE MATERIALIZED VIEW by_field AS SELECT j::json ->> 'k' AS k, max(array_to_string(ARRAY[code], ',')) AS codes, array_to_string(ARRAY[min(id)], ',') AS low FROM documents GROUP BY 1
SELECT * FROM by_field ORDER BY k
SELECT count(w) FROM documents d LEFT JOIN (SELECT id + 1 AS other, n FROM compared) w ON other = d.id

-- Times by a pattern, and other functions that DuckDB lacks
SELECT {{to_timestamp|to_date}}({{'2027-01-05 13:04:05.000123', 'YYYY-MM-DD HH24:MI:SS.US'|'2027-01-05', 'YYYY-MM-DD HH24:MI:SS'|'5/1/27', 'DD/MM/YY'|'31.12.70', 'dd.mm.yy'|'20270105130405', 'YYYYMMDDHH24MISS'|'05 jan 2027', 'DD Mon YYYY'|'March 7, 2027 12:30 am', 'Month DD, YYYY HH12:MI PM'|'2027-01-05 01:30 PM', 'YYYY-MM-DD HH:MI AM'|'2027-01-05T23:04:05.3-05:30', 'YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM'|'2027-01-05 01:04:05 +02', 'YYYY-MM-DD HH24:MI:SS TZH'|'27/2', 'YYYY-MM'|'2027-01-05 12', 'YYYY-MM-DD HH'|NULL, 'YYYY'}})
REFUSED SELECT to_timestamp({{'2027  1', 'YYYY MM'|'2027-5', 'YYYY-DDD'|'10:00', 'HH24:MI'|'2027-01-05 x', 'YYYY-MM-DD'|'2027-01-05 10-05', 'YYYY-MM-DD HH24 TZH'|'2027-00-00', 'YYYY-MM-DD'|'12027-01', 'YYYY-MM'|'2027015', 'YYYYMMDD'}})
FAILS SELECT to_date({{'2027-02-30'|'2027-13-01'|'x'}}, 'YYYY-MM-DD')
SELECT make_interval({{days => 3|1, 2|hours => 5, mins => -7|secs => 1.5|0, 1, weeks => 2|1, 2, 3, 4, 5, 6, 7.0000005|days => NULL}})
FAILS SELECT make_interval({{day => 1|1, years => 1}})
SELECT initcap('hi THOMAS o''neil-smith 1st x_y élan'), every(n > 0), every(n > 1) FROM generate_series(1, 3) n
SELECT width_bucket({{n|n * 0.1|n / 10::float8}}, {{0, 1|0.3, 0|0, 10|0.1::float8, 0.7}}, {{3|10}}) FROM generate_series(-1, 11) n ORDER BY n
FAILS SELECT width_bucket(1, {{0, 0, 1|0, 2, 0|0.0, 0.0, 1|'NaN'::float8, 2, 1}})
