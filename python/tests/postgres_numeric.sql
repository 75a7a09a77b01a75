-- Exact numbers, in the form of postgres_dialect.sql.

CREATE TABLE bills (id INTEGER NOT NULL, n INTEGER, big BIGINT, price NUMERIC(12,4), wide NUMERIC(38,18), r REAL, f FLOAT, s TEXT)
INSERT INTO bills VALUES (1, 7, 9007199254740993, 3.015, 1.5, 1.1, 2.675, '1.50'), (2, 3, 9007199254740997, 0.0001, 2, 2.5, 1.23456789012345e-9, '0.1234567890123456789012')
INSERT INTO bills VALUES (3, -2, 1, 99999999.9999, 0.1, NULL, -12345.678, ' 1e3'), (4, NULL, NULL, NULL, NULL, NULL, NULL, NULL), (5, 7, 2, 3.015, 7, 0, 0, '0')

-- Quotients
SELECT {{price|big::numeric|wide|f::numeric|s::numeric}} / {{n|3e9|0.07}} AS q, id FROM bills ORDER BY q DESC, id
SELECT ({{price / n|-(price / n)|abs(n / price)|price / n * (n / price)|price / 3 % 0.7|sqrt(price)|price ^ n|wide|coalesce(price / n, 0) / 3|CASE WHEN n > 3 THEN price / n ELSE 1.5 END|nullif(n / 2.0, 3.5)}})::text FROM bills ORDER BY id
SELECT {{round|trunc}}(price / 3, {{2|-1|id}}), {{floor|ceil}}(big / 2.0), (big / 2.0)::bigint, (price / 3)::numeric(12,2) FROM bills ORDER BY id
SELECT {{floor|ceil|trunc}}({{price|big|n}} / {{0.0001|-3.0|1.005}}) FROM bills ORDER BY id
SELECT price / 3 {{= 1.005|> 0.00003333333333333333|BETWEEN 0 AND 1.005|IN (1.005, 2)|IS DISTINCT FROM NULL|< f|< '1.005'|IN (SELECT 1.005)|* f|* r}} FROM bills ORDER BY id
SELECT 1 / 3.0 * 3 = 1, 1e30 + 1, 1e-30 / 3, 1.00000000000000000000000000000000000000001 > 1, f < 1e300, sum(price) % 0.007 FROM bills GROUP BY f ORDER BY f
SELECT id FROM bills WHERE price {{=|>|<=}} {{6.03 / 2|1 / 1e4|1 / 9999.0|(SELECT avg(price) FROM bills)}} ORDER BY id
SELECT DISTINCT price / n FROM bills ORDER BY price / n
SELECT price / n AS q, round(b.price / n, 1), sum(price / n) FROM bills b GROUP BY {{1|q|price / n}} HAVING price / n > 0 ORDER BY 1
SELECT *, price / n AS q FROM bills ORDER BY {{q|9|price / n}}, id LIMIT 3
SELECT q * 1000000000, greatest(q, 1), q > 1 FROM (SELECT price / n AS q FROM bills UNION ALL SELECT sum(price) FROM bills) u ORDER BY q
SELECT to_timestamp(n / 2.0), interval '1 hour' * (n / 2.0), to_char(price / 3, '99999990.00'), json_build_object('q', n / 2.0) FROM bills ORDER BY id
FAILS SELECT {{price / 0.0|price / 3 % 0|sqrt(-price)|0.0 ^ -n}} FROM bills
REFUSED SELECT {{ln(price)|exp(n / 2.0)|log(price)|log(2, id)|price ^ 0.5|(SELECT price / 7e12)|(SELECT (n / 3e19::float)::numeric)|stddev(DISTINCT n)}} FROM bills GROUP BY id, n, price ORDER BY id
SELECT {{q / 0.3|q::text|sqrt(q)|q / 0.3 = 1.6666666666666667|round(q / 0.3, 18)|sum(q * 1) OVER () / 0.3}} FROM (SELECT 1 / 2.0 AS q) halves
SELECT round(avg(q), 2), (sum(q * 2) / 7)::numeric(12,2), avg(q) > 1, sum(q), floor(max(q) / 7) FROM (SELECT price / n AS q FROM bills) u
SELECT q / 4 FROM (SELECT 1 / 2.0 AS q) halves

-- Aggregates
SELECT {{avg|sum|min|max|stddev|stddev_pop|variance|var_pop}}({{n|big|price|n / 3.0}}){{| FILTER (WHERE id = 1)}}::text FROM bills
SELECT avg({{DISTINCT n|DISTINCT price|f::numeric|s::numeric|price / 7e12}}), round(sum(price) / 3, 2), sum(big) / count(*) FROM bills {{|WHERE id > 9}}
SELECT n, avg(price), sum(price) / sum(sum(price)) OVER (), avg(avg(price)) OVER (ORDER BY n), rank() OVER (ORDER BY avg(big)) FROM bills GROUP BY n HAVING avg(price) > 0 ORDER BY {{2|avg(big) DESC}}
CREATE MATERIALIZED VIEW mean_bills AS SELECT n, avg(big) AS big, avg(price) AS price, round(sum(price) / 3, 2) AS third, sum(price / 7) AS weekly, stddev(price) FROM bills GROUP BY n
CREATE VIEW unit_bills AS SELECT id AS n, price / n AS unit FROM bills
SELECT * FROM {{mean_bills|unit_bills}} ORDER BY n

-- Rounded quotients, on both sides of the size at which a DOUBLE stops being exact
SELECT {{floor(|ceil(|trunc(|round(|sign(}}({{0|4499999999999000|-9007199254740993|90000000000000000}} + g) / {{2::numeric|-300::numeric|4499999999999001::numeric}}) FROM generate_series(-1500, 1500) g(g) ORDER BY g
SELECT {{round|trunc}}(g * {{0.001|3000000000.007}} / {{7|0.4|-0.0003}}, {{0|2|9}}) FROM generate_series(-1500, 1500) g(g) ORDER BY g
SELECT floor(extract(epoch FROM {{timestamp '2027-01-05'|timestamptz '1969-12-31 00:00+00'|timestamp '9999-01-01'}} + n * interval '1 microsecond') / 300) * 300 AS time, count(*) FROM bills GROUP BY 1 ORDER BY 1
FAILS SELECT floor(price / (n - 7)) FROM bills

-- As a BI tool writes them
SELECT {{avg(a)|sum(a) / count(*)|max(a) / min(a)|stddev(a)|avg(coalesce(a, 0))|sum(a * c) / sum(c)|avg(a) FILTER (WHERE c > 1)}} FROM (SELECT n, avg({{price|id}}) AS a, count(*) AS c FROM bills GROUP BY n) AS "source"
WITH daily(k, a) AS (SELECT n, avg(id) FROM bills GROUP BY 1) SELECT d.k, 100 * (d.a - e.a) / nullif(e.a, 0), d.a / sum(d.a) OVER () FROM daily d {{|LEFT}} JOIN daily e ON d.k > e.k ORDER BY 1, 2
WITH daily AS (SELECT n, avg(id) AS a FROM bills GROUP BY 1) SELECT {{*|d.*|n}}, round(a / 3, 2) FROM daily d {{|NATURAL JOIN daily e}} ORDER BY n
SELECT * FROM (SELECT avg(a) FROM (SELECT s.a FROM (SELECT avg(id) AS a FROM bills GROUP BY n) s WHERE a > 1) t) u LIMIT 1000
SELECT a, round(a / 3, 2), count(*) FROM (SELECT avg(id) AS a FROM bills GROUP BY n) s GROUP BY {{a|1|s.a}} ORDER BY 1
SELECT avg(unit), sum(unit) / 3, max(unit) FROM unit_bills
SELECT round(avg(price), 2) FROM mean_bills
SELECT n, 100.0 * count(*) / sum(count(*)) OVER (), round(100.0 * sum(price) / nullif((SELECT sum(price) FROM bills), 0), 1), count(price)::numeric / count(*) FROM bills GROUP BY n ORDER BY 2 DESC, 1
SELECT {{DISTINCT|}} floor(price / 2.5) * 2.5 AS bin, id / 3.0 FROM bills ORDER BY 1, 2
SELECT count(DISTINCT price / n), count(DISTINCT round(price / n, 1)) FROM bills
SELECT floor((price - 0.0) / 12.5) * 12.5 + 0.0, avg(n) FROM bills GROUP BY floor((price - 0.0) / 12.5) * 12.5 + 0.0 ORDER BY floor((price - 0.0) / 12.5) * 12.5 + 0.0
CREATE MATERIALIZED VIEW binned_bills AS SELECT floor(price / 2.5) AS bin, sum(round(price / 7, 2)) AS weekly FROM bills GROUP BY 1
SELECT * FROM binned_bills ORDER BY 1
REFUSED SELECT q / 0.3 FROM (SELECT {{DISTINCT 1 / 2.0 AS q|1 / 2.0 AS q UNION ALL SELECT 1 / 2.0}}) halves

-- Decimals of several scales
SELECT * FROM (VALUES (1::numeric(38,0)), (1.25), ((SELECT sum(0.5) FROM bills))) q ORDER BY 1
SELECT (ARRAY[1::numeric(38,0), 1.25])[2], 2.54 IN (SELECT sum(0.5) FROM bills), (SELECT sum(0.5) FROM bills) {{IN|>= ALL}} (SELECT 2.54)
SELECT lag(total, 1, 0.125) OVER () FROM (SELECT sum(0.5) AS total FROM bills) q
REFUSED SELECT k FROM (SELECT sum(0.5) AS k FROM bills) a {{|FULL}} JOIN (SELECT 2.54 AS k) b USING (k) ORDER BY k

-- Floats
SELECT sum(r)::text, sum(r) = 3.6::real, sum(r)::float8 FROM bills
CREATE TABLE kept (k INTEGER, d NUMERIC(38,20), s TEXT, f FLOAT)
INSERT INTO kept VALUES (1, 0.1::float + 0.2, 1e15::float, 1 / 3e20), (2, 1e-7::float, 1e-7::float, 1e300), (3, 2 / 3e9, 7 / 2.0, 1e-300)
INSERT INTO kept VALUES (4, 1.2345678901234567891e0, 1e3, 1e3)
INSERT INTO kept VALUES (5, 1.2345678901234567891e0, 'a', 1e3)
INSERT INTO kept SELECT id + 10, {{f / 3, f / 3|price / 7, price / 7}}, price / 7 FROM bills
SELECT * FROM kept ORDER BY k, d, s

-- A long list of rows
SELECT (id {{|+ 200}}, n) {{IN|NOT IN}} ((201, NULL::int), (0, 0), (1, 1), (2, 2), (3, 3), (4, 4), (5, 5), (6, 6), (7, 7), (8, 8), (9, 9), (10, 10), (11, 11), (12, 12), (13, 13), (14, 14), (15, 15), (16, 16), (17, 17), (18, 18), (19, 19), (20, 20), (21, 21), (22, 22), (23, 23), (24, 24), (25, 25), (26, 26), (27, 27), (28, 28), (29, 29), (30, 30), (31, 31), (32, 32), (33, 33), (34, 34), (35, 35), (36, 36), (37, 37), (38, 38), (39, 39), (40, 40), (41, 41), (42, 42), (43, 43), (44, 44), (45, 45), (46, 46), (47, 47), (48, 48), (49, 49), (50, 50), (51, 51), (52, 52), (53, 53), (54, 54), (55, 55), (56, 56), (57, 57), (58, 58), (59, 59), (60, 60), (61, 61), (62, 62), (63, 63), (64, 64), (65, 65), (66, 66), (67, 67), (68, 68), (69, 69), (70, 70), (71, 71), (72, 72), (73, 73), (74, 74), (75, 75), (76, 76), (77, 77), (78, 78), (79, 79), (80, 80), (81, 81), (82, 82), (83, 83), (84, 84), (85, 85), (86, 86), (87, 87), (88, 88), (89, 89), (90, 90), (91, 91), (92, 92), (93, 93), (94, 94), (95, 95), (96, 96), (97, 97), (98, 98), (99, 99), (100, 100)) FROM bills ORDER BY id

-- A choice among several scales
SELECT ({{coalesce(price, 0)|coalesce(wide, 7) / 3|coalesce(price, '1.234567')|CASE WHEN n > 3 THEN price WHEN n > 0 THEN 1.5 ELSE n END|greatest(price, 2, 3.0150000)|least(wide, n)|-abs(coalesce(price, 1))|nullif(coalesce(price, 1), 3.015)|coalesce(price, 1.5) * 0.5 + coalesce(wide, 1)|coalesce(price, 7) % 2|round(coalesce(price, 0), 4)|coalesce(price, 0)::numeric(14,4)|coalesce((SELECT max(price) FROM bills WHERE id > 9), 0)|coalesce(coalesce(price, 1), 0.5) / 7}})::text FROM bills ORDER BY id
SELECT {{sum|avg|stddev}}(CASE WHEN id {{> 9|= 1}} THEN {{price|wide}} ELSE id END)::text FROM bills
SELECT {{x::text|x / 3|(sum(x) OVER (ORDER BY id DESC))::text}} FROM (SELECT id, CASE WHEN id < 4 THEN wide ELSE 7 END AS x FROM bills) q ORDER BY id
SELECT coalesce(price, 7) / 3, count(*) FROM bills GROUP BY coalesce(price, 7) ORDER BY 1
SELECT coalesce(price, 70) AS x FROM bills ORDER BY {{x|1}}
SELECT {{x / 3|(x / 3)::text|round(x, 2)::text|avg(x) OVER ()}} FROM ({{SELECT price FROM bills UNION ALL SELECT 7|VALUES (1.25), (7)}}) q(x) ORDER BY x
REFUSED SELECT {{x::text|x / 3}} FROM ({{SELECT wide FROM bills UNION ALL SELECT 7|VALUES (1.250000000000000001), (7)|SELECT lag(wide, 1, 7) OVER (ORDER BY id) FROM bills|SELECT (ARRAY[7, wide])[1] FROM bills|SELECT max(coalesce(wide, 8)) FROM bills}}) q(x) ORDER BY x
REFUSED SELECT array_to_string(ARRAY[1, 1.25], ',')

-- Ties, and numbers in JSON
SELECT {{greatest|least}}({{3.5, n / 2.0|n / 2.0, 3.5|3.50, NULL, n / 2.0, 3.5|price, price / 1|n / 1.0, n|-n, -n / 1.0|0, 0 / 2.0|n, 7.0|7.00, n|s::numeric, wide}})::text FROM bills ORDER BY id
SELECT to_json({{price|wide|n / 2.0|coalesce(price, 0)|s::numeric|n::numeric(5,0)|0.5::numeric(38,38)|sum(big) OVER ()|avg(n) OVER ()|1e30|f|r|'-Infinity'::float8|'NaN'::float4|to_json(price)}})::text FROM bills ORDER BY id
SELECT (json_build_object('a"1', s, 'p', price, 'o', json_build_object('q', n / 3.0, 'w', wide), 1.50, NULL, true, f){{| -> 'p'| ->> 'p'| ->> 'a"1'| -> 'o' -> 'q'| -> 'o' ->> 'w'| ->> 'none'| ->> '1.50'}})::text AS j FROM bills ORDER BY id
SELECT ('[1.50, "2.50\\", "\" 3.0", -0, 1E3, [0.12345678901234567890123,{"7":-1.0e-7}], null, 1e999, "9"]'::json {{->|->>}} i)::text FROM generate_series(-1, 9) i ORDER BY i
SELECT {{json_extract_path|json_extract_path_text}}(j, 'p')::text FROM (SELECT id, json_build_object('p', price) AS j FROM bills) q ORDER BY id
SELECT json_build_object('p', price) ->> 'p', json_build_object('t', sum(coalesce(wide, 0)))::text AS t, json_build_object()::text AS e FROM bills GROUP BY 1 ORDER BY 1
REFUSED SELECT {{row_to_json(q)|to_json(q)|to_json(ARRAY[x])|array_to_json(ARRAY[x])}}::text FROM (SELECT {{1.50|'1.50'::json}} AS x) q
SELECT j -> '1' ->> 'w', j -> 'a' -> 0 ->> 'w' FROM (SELECT '{"1":{"w":2.0},"a":[{"w":3}]}'::json AS j) q
REFUSED SELECT '{"a":1}'::json -> 'a' || 'x'
SELECT '{"a":{"b":1},"k":2}'::json -> ('{"b":"k"}'::json ->> 'b'), '{"k":{"c":2}}'::json -> ('{"b":"k"}'::json ->> 'b') ->> 'c'
REFUSED SELECT {{'{"a":1,"a":2}'::json|'{"o":{"a":1},"o":{"a":2} }'::json -> 'o'|'[{"a":1,"a":2}]'::json -> 0}} ->> 'a'
SELECT s::numeric(4,3) FROM (VALUES ('0.0000000001234e10'), ('0.05e2')) t(s)
