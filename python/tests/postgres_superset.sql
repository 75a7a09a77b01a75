-- What Superset 4.1.2 sent to connect, make datasets, chart them and run SQL Lab, in the form of postgres_dialect.sql. OID stands for the table's, and GRAIN for each unit of time.

CREATE TABLE charted (meter_id BIGINT, ts TIMESTAMP, day DATE, at TIMESTAMPTZ, feeder TEXT, wh BIGINT, volts FLOAT8, price NUMERIC(9,2), attrs JSONB, PRIMARY KEY (meter_id, ts))
INSERT INTO charted SELECT n % 7, t, t::date, t, 'f' || n % 3, n, n / 8.0, n / 3.0, '{"fw": 1}' FROM (SELECT n, TIMESTAMP '2026-12-25' + n * INTERVAL '7 hours 13 seconds' t FROM generate_series(1, 100) n) q
select pg_catalog.version()
select current_schema()
show transaction isolation level
show standard_conforming_strings
SELECT 1
SELECT datname FROM pg_database WHERE datistemplate = false;
SELECT nspname FROM pg_namespace WHERE nspname NOT LIKE 'pg_%' ORDER BY nspname
SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = 'public' AND c.relkind in ('r', 'p')
SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = 'public' AND c.relkind = 'f'
SELECT c.relname FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace WHERE n.nspname = 'public' AND c.relkind IN ('v', 'm')
SELECT c.oid FROM pg_catalog.pg_class c LEFT JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE (n.nspname = 'public') AND c.relname = 'charted' AND c.relkind in ('r', 'v', 'm', 'f', 'p')
SELECT a.attname, pg_catalog.format_type(a.atttypid, a.atttypmod), ( SELECT pg_catalog.pg_get_expr(d.adbin, d.adrelid) FROM pg_catalog.pg_attrdef d WHERE d.adrelid = a.attrelid AND d.adnum = a.attnum AND a.atthasdef ) AS DEFAULT, a.attnotnull, a.attrelid as table_oid, pgd.description as comment, a.attgenerated as generated, (SELECT json_build_object( 'always', a.attidentity = 'a', 'start', s.seqstart, 'increment', s.seqincrement, 'minvalue', s.seqmin, 'maxvalue', s.seqmax, 'cache', s.seqcache, 'cycle', s.seqcycle) FROM pg_catalog.pg_sequence s JOIN pg_catalog.pg_class c on s.seqrelid = c."oid" WHERE c.relkind = 'S' AND a.attidentity != '' AND s.seqrelid = pg_catalog.pg_get_serial_sequence( a.attrelid::regclass::text, a.attname )::regclass::oid ) as identity_options FROM pg_catalog.pg_attribute a LEFT JOIN pg_catalog.pg_description pgd ON ( pgd.objoid = a.attrelid AND pgd.objsubid = a.attnum) WHERE a.attrelid = OID AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum
SELECT t.typname as "name", pg_catalog.format_type(t.typbasetype, t.typtypmod) as "attype", not t.typnotnull as "nullable", t.typdefault as "default", pg_catalog.pg_type_is_visible(t.oid) as "visible", n.nspname as "schema" FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace WHERE t.typtype = 'd'
SELECT t.typname as "name", pg_catalog.pg_type_is_visible(t.oid) as "visible", n.nspname as "schema", e.enumlabel as "label" FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_namespace n ON n.oid = t.typnamespace LEFT JOIN pg_catalog.pg_enum e ON t.oid = e.enumtypid WHERE t.typtype = 'e' ORDER BY "schema", "name", e.oid
SELECT a.attname FROM pg_attribute a JOIN ( SELECT unnest(ix.indkey) attnum, generate_subscripts(ix.indkey, 1) ord FROM pg_index ix WHERE ix.indrelid = OID AND ix.indisprimary ) k ON a.attnum=k.attnum WHERE a.attrelid = OID ORDER BY k.ord
SELECT conname FROM pg_catalog.pg_constraint r WHERE r.conrelid = OID AND r.contype = 'p' ORDER BY 1
SELECT r.conname, pg_catalog.pg_get_constraintdef(r.oid, true) as condef, n.nspname as conschema FROM pg_catalog.pg_constraint r, pg_namespace n, pg_class c WHERE r.conrelid = OID AND r.contype = 'f' AND c.oid = confrelid AND n.oid = c.relnamespace ORDER BY 1
SELECT i.relname as relname, ix.indisunique, ix.indexprs, a.attname, a.attnum, c.conrelid, ix.indkey::varchar, ix.indoption::varchar, i.reloptions, am.amname, pg_get_expr(ix.indpred, ix.indrelid), ix.indnkeyatts as indnkeyatts FROM pg_class t join pg_index ix on t.oid = ix.indrelid join pg_class i on i.oid = ix.indexrelid left outer join pg_attribute a on t.oid = a.attrelid and a.attnum = ANY(ix.indkey) left outer join pg_constraint c on (ix.indrelid = c.conrelid and ix.indexrelid = c.conindid and c.contype in ('p', 'u', 'x')) left outer join pg_am am on i.relam = am.oid WHERE t.relkind IN ('r', 'v', 'f', 'm', 'p') and t.oid = OID and ix.indisprimary = 'f' ORDER BY t.relname, i.relname
SELECT pgd.description as table_comment FROM pg_catalog.pg_description pgd WHERE pgd.objsubid = 0 AND pgd.objoid = OID
SELECT cons.conname as name, cons.conkey as key, a.attnum as col_num, a.attname as col_name FROM pg_catalog.pg_constraint cons join pg_attribute a on cons.conrelid = a.attrelid AND a.attnum = ANY(cons.conkey) WHERE cons.conrelid = OID AND cons.contype = 'u'
SELECT cons.conname as name, pg_get_constraintdef(cons.oid) as src FROM pg_catalog.pg_constraint cons WHERE cons.conrelid = OID AND cons.contype = 'c'
select relname from pg_class c join pg_namespace n on n.oid=c.relnamespace where n.nspname='public' and relname='charted'
set search_path = "public"
SELECT pg_backend_pid()
SELECT ts, wh, attrs ->> 'fw' AS fw FROM charted LIMIT 1
SELECT DATE_TRUNC('GRAIN', ts) AS ts, sum(wh) AS "SUM(wh)" FROM public.charted WHERE ts >= TO_TIMESTAMP('2027-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND ts < TO_TIMESTAMP('2027-01-20 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('GRAIN', ts) ORDER BY "SUM(wh)" DESC LIMIT 10000
SELECT DATE_TRUNC('GRAIN', day) AS day, sum(wh) AS "SUM(wh)" FROM public.charted WHERE day >= TO_DATE('2027-01-01', 'YYYY-MM-DD') AND day < TO_DATE('2027-01-20', 'YYYY-MM-DD') GROUP BY DATE_TRUNC('GRAIN', day) ORDER BY "SUM(wh)" DESC LIMIT 10000
SELECT DATE_TRUNC('GRAIN', at) AS at, sum(wh) AS "SUM(wh)" FROM public.charted WHERE at >= TO_TIMESTAMP('2027-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND at < TO_TIMESTAMP('2027-01-20 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('GRAIN', at) ORDER BY "SUM(wh)" DESC LIMIT 10000
SELECT DATE_TRUNC('day', ts) AS ts, feeder AS feeder, AVG(volts) AS "AVG(volts)", count(DISTINCT meter_id) AS "COUNT_DISTINCT(meter_id)", max(price) AS "MAX(price)", COUNT(*) AS count FROM public.charted JOIN (SELECT feeder AS feeder__, AVG(volts) AS mme_inner__ FROM public.charted WHERE ts >= TO_TIMESTAMP('2027-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND ts < TO_TIMESTAMP('2027-01-20 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND feeder IN ('f1', 'f2') AND feeder ILIKE 'F%' GROUP BY feeder ORDER BY mme_inner__ DESC LIMIT 2) AS series_limit ON feeder = feeder__ WHERE ts >= TO_TIMESTAMP('2027-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND ts < TO_TIMESTAMP('2027-01-20 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND feeder IN ('f1', 'f2') AND feeder ILIKE 'F%' GROUP BY DATE_TRUNC('day', ts), feeder LIMIT 100
SELECT ts AS ts, attrs AS attrs, price AS price FROM public.charted ORDER BY ts DESC LIMIT 5
SELECT DATE_TRUNC('week', ts) AS ts, fw AS fw, COUNT(*) AS count FROM (SELECT ts, wh, attrs ->> 'fw' AS fw FROM charted ) AS virtual_table WHERE ts >= TO_TIMESTAMP('2027-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND ts < TO_TIMESTAMP('2027-01-20 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('week', ts), fw LIMIT 50000
SELECT DISTINCT feeder AS column_values FROM public.charted LIMIT 10000
SELECT feeder, sum(wh) FROM charted GROUP BY 1 ORDER BY 1 LIMIT 1001
SELECT * FROM charted ORDER BY ts LIMIT 2
