-- Operands for which PostgreSQL has no value, in the form of postgres_dialect.sql.

CREATE TABLE domains (id INTEGER, x FLOAT8, r REAL, n NUMERIC(6,2), s TEXT, doc TEXT)
INSERT INTO domains VALUES (1, 0.5, 0.5, 0.5, ' 12 ', ' [1,2]'), (2, -1, -1, -1, '1.5', '{"a":1}'), (3, 0, 0, 0, '1e2', 'null'), (4, 800, 800, 800, '-7', '[]'), (5, NULL, NULL, NULL, NULL, NULL), (6, 'NaN', 'NaN', 1, '0x1e', '[[]]')
FAILS SELECT {{'1.5'::text::int|'1.5'::int}} FROM domains
FAILS SELECT {{s::int|s::bigint}} FROM domains WHERE id = {{2|3}}
SELECT {{sqrt|ln|log|log10|exp|acos|asin|atanh}}({{x|r|n::float8}}) FROM domains WHERE id IN (1, 5, 6) ORDER BY id
SELECT s::int, json_array_length(doc::json) / 2 FROM domains WHERE id NOT IN (2, 3) ORDER BY id

-- Rows that the statement leaves out
SELECT {{CASE WHEN x > 0 THEN ln(x) END|ln(nullif(abs(x), 0))|sum(ln(x)) FILTER (WHERE x > 0) OVER (ORDER BY id)}} FROM domains ORDER BY id
SELECT {{sum(ln(x))|sum(s::int)|sum(json_array_length(doc::json))}} FILTER (WHERE id IN (1, 4)) FROM domains
SELECT array_agg(DISTINCT sqrt(id) ORDER BY sqrt(id)) FILTER (WHERE id IN (1, 4)) FROM domains
SELECT id FROM domains WHERE {{x > 0|x * id > 0|sign(x) = 1|s !~ '[.e]'}} AND ln(x * id) > 1 AND id < 6
SELECT id FROM domains WHERE {{x <= 0|x * id <= 0}} OR ln(x * id) > 1 ORDER BY id
SELECT id FROM domains WHERE {{s ~ '^-?\d+$'|id + 1 = 5}} AND s::int < 0
SELECT id FROM domains WHERE {{doc LIKE '[%'|id + 1 = 5}} AND json_array_length(doc::json) = 0
SELECT count(*) FILTER (WHERE x > 0 AND ln(x) > 1), count(*) FILTER (WHERE doc LIKE '[%' AND json_array_length(doc::json) > 0) FROM domains
SELECT x > 0 AND sqrt(x) > 1 FROM domains ORDER BY id
SELECT sqrt(id), count(*) FROM domains GROUP BY sqrt(id) ORDER BY sqrt(id)
CREATE MATERIALIZED VIEW within_domains AS SELECT upper(s) AS s, sum(sqrt(id)) AS roots, sum(id::text::int) AS ids FROM domains GROUP BY upper(s)
SELECT * FROM within_domains ORDER BY ids

-- Text and the catalog
SELECT upper('aẞß1ẞ0ß0'), ascii(E'\v'), E'\\v', E'\v1'
SELECT numeric_precision::int, numeric_precision_radix::int, numeric_scale::int FROM information_schema.columns WHERE table_schema = 'public' AND table_name = 'domains' ORDER BY ordinal_position

-- Floats that have no value
CREATE TABLE extremes (id INTEGER, x FLOAT8, r REAL, t TIMESTAMP)
INSERT INTO extremes VALUES (1, 1e308, 3e38, '2027-01-05'), (2, 'Infinity', 'Infinity', '0001-01-01'), (3, '-Infinity', '-Infinity', NULL), (4, 'NaN', 'NaN', NULL), (5, NULL, NULL, NULL), (6, 2.5, 2.5, NULL)
FAILS SELECT {{sqrt|ln|log|log10|acosh}}({{x|r|n::float8|id - 3|x * 2 + 1|-1}}) FROM domains
FAILS SELECT {{ln(x)|log(x)|1 / x|r / r|power(x, -1)|x ^ -0.5::float8|gamma(x)|lgamma(x)|exp(ln(x))|1 / ln(x)|ln(x) ^ 0|atan(ln(x))|ln(x) * 0|x / 0}} FROM domains WHERE id = 3
FAILS SELECT {{exp(x)|acos(x)|asin(x)|atanh(x)|x ^ x|power(-x, 0.5)|id ^ 1000|gamma(x)|1 / (1 + exp(x))}} FROM domains WHERE id = 4
FAILS SELECT {{x * 10|x + x|-x - x|x / 0.1|r * r|r + r|degrees(x)|x * x - x * x|1 / (x * x)|x * 10 > 0|(x * 10)::text|x * (SELECT 10)|x * (10 + random())|sum(x) * 10|max(x * 10)|max(x) OVER () * 10|unnest(ARRAY[x]) * 10|1e308::float8 * 10}} FROM extremes WHERE id = 1 GROUP BY x, r
FAILS SELECT {{sqrt(-x)|sin(x)|cos(x)|tan(x)|cot(x)|acos(x)|x / 0|power(-x, 0.5)}} FROM extremes WHERE id = 2
FAILS SELECT id FROM domains WHERE {{sqrt(x) > 1|ln(x) < 0|id < 4 AND 1 / x > 0}}
SELECT {{x * 2 + 1|x - x|x * 0|2 / x|r * r|r - 1|r + r * r|exp(x)|sqrt(abs(x))|ln(abs(x))|x ^ 2|1 ^ x|(-1) ^ abs(trunc(x))|degrees(x)|x * (SELECT 2)|x + 0 * random()|sqrt(abs(x) + 0 * random())|power(abs(x), (SELECT 0.5::float8))|unnest(ARRAY[x]) * 2|atanh(sign(x))|sinh(x * 800)|x * extract(year FROM t)|date_part('year', t) / 2 * x}} FROM extremes WHERE id > 1 ORDER BY id
SELECT {{x * 2|x * 2 + 1|sqrt(abs(x * 2))|sum(x * 2) / count(*) + x * 2}} FROM extremes WHERE id > 1 GROUP BY x * 2 HAVING x * 2 + 1 > 0 ORDER BY x * 2
SELECT DISTINCT ON (x * 2) x * 2 + 1 FROM extremes WHERE id > 1 ORDER BY x * 2
SELECT 2 * 6371 * asin(sqrt(power(sin(radians(x - 1) / 2), 2) + cos(radians(x)) * cos(radians(r)) * power(sin(radians(r - 3) / 2), 2))) FROM extremes WHERE id = 6
SELECT 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + 1 / (1 + x)))))))))))))) FROM extremes WHERE id = 6

-- Other values that PostgreSQL does not take
FAILS SELECT json_array_length({{doc::json|(SELECT doc::json)|'{}'::json|'1'}}) FROM domains WHERE id = {{2|3}}
FAILS SELECT {{ARRAY[s]::int[]|ARRAY[ARRAY[s]]::bigint[]|string_to_array(s, ',')::int[]|'{1.5}'::text[]::int[]|'{1.5}'::int[]|ARRAY['1.5']::int[]|ARRAY[(SELECT s)]::int[]}} FROM domains WHERE id = {{2|3}}
FAILS INSERT INTO domains (id) {{VALUES ('1.5')|SELECT '1.5'}}
SELECT (ARRAY[s, NULL]::int[])[1] FROM domains WHERE id NOT IN (2, 3) ORDER BY id

-- A guard before what would fail, in each place where a condition can stand
CREATE VIEW positive AS SELECT id, ln(x) AS l FROM domains WHERE x > 0
CREATE TABLE wanted (id INTEGER, y FLOAT8)
INSERT INTO wanted VALUES (1, -9), (2, 1), (3, 1), (4, 1)
SELECT {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} FROM domains ORDER BY id
SELECT id FROM domains WHERE {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} ORDER BY id
SELECT id FROM domains WHERE NOT ({{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) ORDER BY id
SELECT id FROM domains WHERE ({{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) IS NOT TRUE ORDER BY id
SELECT count(*) FILTER (WHERE {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) FROM domains
SELECT count(*) FILTER (WHERE {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) OVER (ORDER BY id) FROM domains ORDER BY id
SELECT sum(CASE WHEN {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} THEN 1 ELSE 0 END) FROM domains
SELECT {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}, count(*) FROM domains GROUP BY 1 ORDER BY 1
SELECT id FROM domains GROUP BY id, x, s, doc HAVING {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0}} ORDER BY id
SELECT id FROM domains ORDER BY {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}, id
SELECT id FROM domains, LATERAL (SELECT 1 WHERE {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) q ORDER BY id
SELECT id, ok FROM domains, LATERAL (SELECT {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} AS ok) q ORDER BY id
SELECT id, one FROM domains LEFT JOIN LATERAL (SELECT 1 AS one WHERE {{x > 0 AND ln(x) > 1|x <= 0 OR sqrt(x) > 1|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) q ON true ORDER BY id
SELECT id FROM domains WHERE EXISTS (SELECT 1 FROM (SELECT id AS w FROM wanted) q WHERE w = id AND {{x > 0 AND ln(x) > 1|(x <= 0 OR sqrt(x) > 1)|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}}) ORDER BY id
SELECT id, w FROM domains JOIN (SELECT id AS w FROM wanted) q ON w = id AND {{x > 0 AND ln(x) > 1|(x <= 0 OR sqrt(x) > 1)|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} ORDER BY id, w
SELECT id, w FROM domains LEFT JOIN (SELECT id AS w FROM wanted) q ON w = id AND {{x > 0 AND ln(x) > 1|(x <= 0 OR sqrt(x) > 1)|x <> 0 AND 1 / x > 1|s !~ '[.e]' AND s::int > 1|s !~ '[.e]' AND s::int IN (1, 2, 3, 4, 5, 6, 12)|s !~ '[.e]' AND s::int NOT IN (SELECT 12)|id > 0 AND (x < 1 OR (x > 2 AND ln(x - 2) > 1))|doc LIKE '[%' AND json_array_length(doc::json) = 0|id IN (SELECT 4) AND ln(x) > 1}} ORDER BY id, w
SELECT d.id, w.id FROM domains d {{JOIN|LEFT JOIN|RIGHT JOIN}} wanted w ON {{d.id = w.id AND |}}{{x > 0 AND ln(x) > y|s !~ '[.e]' AND s::int > w.id + 10}} ORDER BY 1, 2
SELECT id, {{(SELECT count(*) FROM wanted WHERE x > 0 AND ln(x) > y)|(SELECT ln(x) WHERE x > 0)|(SELECT max(y * ln(x)) FROM wanted WHERE x > 0)}} FROM domains ORDER BY id
SELECT id, v FROM domains, LATERAL (SELECT {{ln(x) AS v WHERE x > 0|s::int AS v WHERE s !~ '[.e]'}}) q {{WHERE v > 1|}} ORDER BY id
SELECT id FROM {{positive|(SELECT id, ln(sum(x)) AS l FROM domains GROUP BY id HAVING sum(x) > 0) q}} WHERE l > 1 ORDER BY id
SELECT id, v FROM domains, LATERAL (SELECT {{s::int|ln(x + 1)}} AS v) q WHERE s !~ '[.e]' AND v > 1 ORDER BY id
SELECT id, v FROM domains LEFT JOIN LATERAL (SELECT y AS v FROM wanted WHERE s !~ '[.e]' AND s::int > y ORDER BY y LIMIT 1) q ON true ORDER BY id
SELECT id, v FROM domains, LATERAL (SELECT {{count(*)|max(y)}} AS v FROM wanted WHERE {{length(s) = 4 AND s::int > y|s !~ '[.e]' AND s::int > 1|x > 0 AND ln(x) > y}}) q ORDER BY id
SELECT id FROM domains WHERE {{ln(x) > 1 AND x > 0|s::int > 1 AND s !~ '[.e]'|1 / x > 1 AND x <> 0}} ORDER BY id
SELECT {{sum(sqrt(x))|exp(avg(ln(x)))|string_agg(DISTINCT s::int::text, ',' ORDER BY s::int::text)|string_agg(s, ',' ORDER BY ln(x))|percentile_cont(0.5) WITHIN GROUP (ORDER BY ln(x))|sum(coalesce(n * 2, 0))::text|max(n + 1)::text}} FROM domains WHERE id IN (1, 4)
SELECT {{sum(sqrt(x))|string_agg(DISTINCT s::int::text, ',' ORDER BY s::int::text)|string_agg(s, ',' ORDER BY ln(x))|percentile_cont(0.5) WITHIN GROUP (ORDER BY ln(x))|sum(coalesce(n * 2, 0))|max(n + 1)|avg(id * 2)|count(ROW(id, x))|sum(t.d * 2)|sum(id * INTERVAL '1 day')}} FILTER (WHERE id IN (1, 4)) FROM (SELECT *, n / 3 AS d FROM domains) t
SELECT id, {{id IN (SELECT id FROM wanted WHERE y < 0 OR id = 4)|EXISTS (SELECT 1 FROM wanted w WHERE w.id = d.id AND w.id IN (1, 4))|x > (SELECT max(y) FROM wanted)|x > (WITH m AS (SELECT max(y) AS y FROM wanted) SELECT y FROM m)}} AND ln(x) > 1 FROM domains d ORDER BY id
SELECT sum(ln(x)) FILTER (WHERE x > (SELECT max(y) FROM wanted)), count(*) FILTER (WHERE x > (SELECT max(y) FROM wanted) AND ln(x) > 1) FROM domains
SELECT sum(x) > 0 AND ln(sum(x)) > 1, random() < 2 AND min(x) > 0 AND sqrt(min(x)) > 1 FROM domains GROUP BY id ORDER BY id
SELECT x > 0 AND ln(x) > 1, count(*) FROM domains GROUP BY x > 0 AND ln(x) > 1 HAVING x > 0 AND ln(x) > 1
CREATE MATERIALIZED VIEW behind_guards AS SELECT id % 2 AS odd, count(*) FILTER (WHERE x > 0 AND ln(x) > 1) AS large, sum(sqrt(x) * 2) FILTER (WHERE x > 0) / count(*) AS roots, bool_or(s !~ '[.e]' AND s::int > 1) AS several FROM domains WHERE id < 6 GROUP BY id % 2
SELECT * FROM behind_guards ORDER BY odd

-- Times that are infinite or before Christ
REFUSED SELECT {{extract(year FROM t)|date_part('decade', t)|extract(isoyear FROM t)}} FROM (SELECT {{t - INTERVAL '3000 years'|(t::date - 800000)|concat('in', 'finity', left(id::text, 0))::timestamp|(SELECT t - INTERVAL '3000 years')}} AS t FROM extremes WHERE id = 1) q
REFUSED SELECT extract(year FROM t - (3000 + 0 * random()) * INTERVAL '1 year') FROM extremes WHERE id = 1
SELECT {{extract(year FROM t)|extract(epoch FROM t)|extract(year FROM t::date)|extract(year FROM t::timestamptz)|extract(year FROM (SELECT t))|extract(year FROM t + 0 * random() * INTERVAL '1 day')|extract(year FROM unnest(ARRAY[t]))|extract(year FROM max(t) OVER ())|age(t, t)}} FROM extremes ORDER BY id
SELECT extract(year FROM t) + 1, extract(epoch FROM max(t)) FROM extremes GROUP BY extract(year FROM t) ORDER BY 1

-- Names and lengths that a definition declares, and the stars of views
CREATE TABLE Capitals (F INTEGER, "G" varchar(3), Été TEXT)
CREATE TABLE beside_capitals (F INTEGER, h INTEGER)
INSERT INTO capitals VALUES (1, 'a', 'b'), (2, 'a', 'b')
INSERT INTO beside_capitals VALUES (1, 7)
CREATE VIEW Star1 AS SELECT *, f * 2 AS twice, '*, * FROM' AS said FROM capitals
CREATE VIEW star2 AS SELECT capitals.*, b.h FROM capitals JOIN beside_capitals b ON capitals.f = b.f
CREATE VIEW star3 AS SELECT * FROM beside_capitals JOIN capitals USING (f)
CREATE VIEW star4 AS WITH w AS (SELECT * FROM beside_capitals) SELECT * FROM w UNION SELECT f, f FROM capitals
CREATE VIEW star5 AS SELECT count(*) FROM (SELECT DISTINCT * FROM public.beside_capitals) q
CREATE VIEW star6 AS SELECT * FROM beside_capitals AS b(x), (SELECT 1 AS one) q, capitals
CREATE VIEW star7 AS SELECT*FROM star1 WHERE EXISTS (SELECT * FROM beside_capitals b WHERE b.f = star1.f)
CREATE VIEW star8 AS SELECT * FROM beside_capitals NATURAL JOIN capitals
ALTER TABLE capitals ADD COLUMN Later INTEGER
ALTER TABLE beside_capitals ADD Latest INTEGER
ALTER TABLE beside_capitals RENAME Latest TO Last
INSERT INTO beside_capitals VALUES (1, 7, 9)
SELECT * FROM {{capitals|(SELECT * FROM beside_capitals WHERE last = 9) q|star1|star2|star3|(SELECT * FROM star4 WHERE h > 1) q|star5|(SELECT * FROM star6 WHERE f = 1) q|star7|star8}} ORDER BY 1
SELECT column_name::text, data_type::text, character_maximum_length::int FROM information_schema.columns WHERE table_name = 'capitals' ORDER BY ordinal_position

-- Floats that are too small, and aggregates that are too large
CREATE TABLE edges (id INTEGER, x FLOAT8, r REAL, s TEXT)
INSERT INTO edges VALUES (1, 1e-200, 1e-30, '1e-400'), (2, 5e-324, 1e-45, '1e-50'), (3, 0, 0, '0e-999'), (4, 1e308, 3e38, '1e-30'), (5, 1.5e308, 3e38, NULL), (6, 'Infinity', 'Infinity', 'inf'), (7, -1e200, NULL, NULL), (8, 'NaN', 'NaN', 'NaN')
FAILS SELECT {{x * x|x * x + 1|1 + 2 * (x * x)|x / 1e200::float8|x ^ 2|power(x, 3)|r * r|r * r + 1|r / 1e30::real|exp(-1 / x)|1 / (1 + exp(-800 - x))|x::real|s::float8|s::real|x * (SELECT x)|sqrt(x * x)|sum(x * x)|gamma(x - 200.5)|x * x > 0|'1e-400'::float8|'1e-50'::real|1e-50::real|1e-400::float8}} FROM edges WHERE id = 1 GROUP BY x, r, s
FAILS SELECT {{x / 3|x * 0.1|radians(x)|s::real|r * r}} FROM edges WHERE id = 2
FAILS INSERT INTO edges (r) SELECT x FROM edges WHERE id = 1
SELECT {{x * 0|x * 2|0 / x|x - x|x * 1.0|x / 'Infinity'::float8|exp(x)|x ^ 1|0 ^ x|r * 2}} FROM edges WHERE id IN (1, 2) ORDER BY id
SELECT x * x, x / 3, x ^ 2, radians(x), x::real, s::float8, s::real, exp(-x) FROM edges WHERE id IN (3, 6, 8) ORDER BY id
FAILS SELECT {{sum(x)|avg(x)|sum(r)|sum(DISTINCT x)|sum(-x)|stddev(x)|var_pop(x)|corr(x, id)|covar_pop(id, x)|regr_slope(x, id)|regr_avgx(id, x)|sum(x + 0 * random())|sum(x) FILTER (WHERE x > 0)|sum(x) OVER ()|avg(x) OVER (ORDER BY id)|sum(x ORDER BY id)}} FROM edges WHERE id IN (4, 5)
FAILS SELECT {{stddev|variance}}(x) FROM edges WHERE id IN (3, 7)
SELECT id, sum(x), avg(x) + 1 FROM edges GROUP BY id HAVING sum(x) <> 1 ORDER BY sum(x)
SELECT id, (SELECT avg(x) FROM edges e WHERE e.id = o.id) FROM edges o ORDER BY id
FAILS SELECT count(*) FROM edges WHERE id IN (4, 5) HAVING sum(x) > 0
SELECT {{sum(x)|avg(x)|sum(r)|avg(r)|stddev(x)|sum(DISTINCT x)|regr_avgx(id, x)}} FROM edges WHERE id IN (3, {{1|6|8|9}})
SELECT id, sum(x) FILTER (WHERE id < 5) OVER (ORDER BY id) FROM edges ORDER BY id
SELECT id % 2, sum(x) FROM edges WHERE id < 5 GROUP BY 1 ORDER BY sum(x)
CREATE MATERIALIZED VIEW edge_sums AS SELECT id / 2 AS pair, sum(x) AS total FROM edges WHERE id <> 5 GROUP BY 1
SELECT * FROM edge_sums ORDER BY pair
