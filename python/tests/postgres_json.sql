-- Columns of json and jsonb, in the form of postgres_dialect.sql.

CREATE TABLE docs (id INTEGER, j JSON, b JSONB)
INSERT INTO docs VALUES (1, '{"fw": "1.2", "n": 10.50, "big": 12345678901234567890.123456789012345}', '{"fw":"1.2",  "n":10.50, "big":12345678901234567890.123456789012345, "n":1e2, "é":"\u00e9\n"}'), (2, '[1, "a", null, [2]]', '[1, "a", null, [2], {"a":-0.0}]'), (3, '"a"', '"a"'), (4, 'null', 'null'), (5, NULL, NULL), (6, '{"a": {"b": [1.0, true]}}', '{"a":{"b":[1.0,true]},"":1}'), (7, '1.50', '1.50')
INSERT INTO docs VALUES (8, json_build_object('k', 1.10), jsonb_build_object('kk', 1.10, 'k', 'x'))
INSERT INTO docs SELECT 9, b, j::jsonb FROM docs WHERE id = 1
FAILS INSERT INTO docs (id, {{j|b}}) VALUES (10, {{'{"a":1,}'|'nan'|''|'[1] 2'|'{a:1}'|'01'|concat('[1,', ']')}})
FAILS INSERT INTO docs (id, b) VALUES (10, '"\u0000"')
SELECT {{*|j::text|b::text|b::json::text|j::jsonb::text|b IS NULL|jsonb_typeof(b)|to_json(b)::text|concat(b, '')|to_jsonb(id)|coalesce(b, '{"b":1,"a":2}')|CASE WHEN id > 2 THEN b END|CASE WHEN id > 2 THEN b ELSE '[1,2]' END::text|lag(b) OVER (ORDER BY id)|(SELECT b)|json_build_object('b', b)::text}} FROM docs ORDER BY id
SELECT {{j|b}} ->> {{'fw'|'n'|'big'|'é'|0|1|2|(-1)|'0'|id}} FROM docs WHERE id <> 9 ORDER BY id
SELECT {{b -> 'a'|b -> 0|b -> 'a' -> 'b'|b -> 'a' -> 'b' ->> 0|b ->> 'a'|b ->> ''|(b -> 'n')::text|b #> '{a,b}'|b #>> '{a,b,1}'|b #>> '{3, -1}'|jsonb_extract_path_text(b, 'a', 'b', '0')|jsonb_extract_path(b, 'fw')|(b -> 'n')::numeric(9,2)|(b -> 'n')::int|(b -> 'n')::float8|(b #> '{a,b,1}')::boolean|(b ->> 'n')::numeric(9,2)}} FROM docs ORDER BY id
SELECT id FROM docs WHERE b {{=|<>|@>|<@}} {{'1.5'|'"a"'|'[1.0]'|'[[2.00], "a"]'|'{}'|'[]'|'{"n": 100}'|'{"a": {"b": [true]} }'|'{"a": {"b": true} }'|'{"":1,"a":{"b":[1,true]} }'::jsonb|j::jsonb}} ORDER BY id
SELECT id FROM docs WHERE {{jsonb_exists(b, 'a')|jsonb_exists(b, 'fw')|(b -> 'n') = '100.0'|b ->> 'fw' = '1.2'|j ->> 'fw' = '1.2'|b ? 'a'|(b -> 'a') ? 'b'}} ORDER BY id
SELECT jsonb_array_length(b), json_array_length(j) FROM docs WHERE id = 2
FAILS SELECT {{jsonb_array_length(b)|b::int|(b -> 'fw')::numeric(9,2)|(b -> 'n')::boolean|'{"a":}'::jsonb|b @> 'x'}} FROM docs WHERE id = 1
SELECT b::text FROM ({{SELECT * FROM docs|SELECT id, b FROM docs UNION ALL SELECT 0, '[1,2]'::jsonb|SELECT 1 AS id, b FROM (VALUES ('{"b":1,"a":1}'::jsonb)) v(b)}}) q ORDER BY id
SELECT count(b), count(j) FROM docs
REFUSED SELECT {{b FROM docs ORDER BY b|* FROM docs ORDER BY 3|count(*) FROM (SELECT DISTINCT b FROM docs) q|count(*) FROM docs GROUP BY b ORDER BY 1|count(DISTINCT b) FROM docs|count(*) FROM (SELECT b FROM docs UNION SELECT '1.5'::jsonb) q|id FROM docs WHERE b IN (SELECT '1.5'::jsonb)|id FROM docs WHERE b IN ('1.5', '2')|id FROM docs WHERE b > '1' ORDER BY id|count(*) FROM docs JOIN (SELECT '1.5'::jsonb AS b) q USING (b)|rank() OVER (ORDER BY b) FROM docs ORDER BY id|b - 'fw' FROM docs WHERE id = 1|nullif(b, '1.5') FROM docs ORDER BY id|b['fw'] FROM docs ORDER BY id|concat(ARRAY[b]) FROM docs WHERE id = 1}}
CREATE MATERIALIZED VIEW firmwares AS SELECT b ->> 'fw' AS fw, j ->> 'fw' AS other, count(*) AS n, sum((b ->> 'n')::numeric(9,2)) AS total FROM docs GROUP BY 1, 2
SELECT * FROM firmwares ORDER BY fw, other
CREATE VIEW parts AS SELECT id, b, b -> 'a' AS a FROM docs
SELECT id, b, a, a::text FROM parts ORDER BY id
SELECT data_type::text FROM information_schema.columns WHERE table_name IN ('docs', 'parts') AND table_schema = 'public' ORDER BY table_name, ordinal_position
SELECT {{json_agg(id ORDER BY id)|json_agg(j ORDER BY id)|jsonb_agg(b ORDER BY id)|jsonb_agg(j ->> 'fw' ORDER BY id) FILTER (WHERE id < 3)|json_agg(id) FILTER (WHERE id > 99)|json_agg(json_build_object('id', id) ORDER BY id DESC)}}::text FROM docs
SELECT id, b FROM docs WHERE {{b @> $1|b = $1|b @> $1::jsonb}} ORDER BY id <- {"fw": "1.2"}
SELECT {{$1::jsonb|$1::jsonb ->> 'a'|$1::json}} <- {"b":1e1, "a":2}
REFUSED SELECT id, count(*) OVER ({{PARTITION BY|ORDER BY}} b) FROM (VALUES (1, '{"a":1,"b":5}'::jsonb), (2, '{"b":5.0,"a":1}'::jsonb)) d(id, b) ORDER BY 1
REFUSED WITH d AS (SELECT id % 1 AS k, b FROM docs WHERE id = 1 UNION ALL SELECT 0, b FROM docs WHERE id = 9 UNION ALL SELECT 0, '5'::jsonb UNION ALL SELECT 0, '5.0'::jsonb) {{SELECT count(DISTINCT d) FROM d|SELECT count(*) FROM d GROUP BY d ORDER BY 1|SELECT count(*) FROM d x JOIN d y ON x = y}}
FAILS SELECT {{'NaN'|'[1,]'|concat('[1,', ']')|concat('-Inf', 'inity')}}::json
SELECT '{"a":"x,]","b":"a: nan"}'::json ->> 'a', count(d) FROM (SELECT b FROM docs) d
