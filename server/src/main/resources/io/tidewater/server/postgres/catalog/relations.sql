-- PostgreSQL's catalog as of version 14, each relation as "name = query;". Only the columns that tools ask for are here.

-- Tables and views. An OID comes from the table's ID and the name, so it is the same on every node.
pg_relations = SELECT CAST(16384 + hash(table_id, name) % 2000000000 AS BIGINT) AS oid, name, kind, primary_key,
    replace(definition, chr(10) || '/* dialect: postgres */', '') AS definition
  FROM system.tables WHERE kind <> 'index';

pg_fields = SELECT r.oid AS relation_oid, c.table_name, c.column_name, c.ordinal, c.nullable, c.primary_key_ordinal,
    coalesce(CASE WHEN starts_with(c.type, 'VARCHAR(') THEN 1043 END,
             pg_oid_of_type(regexp_replace(c.type, '\(\d+, ?\d+\)$', '')),
             CASE WHEN starts_with(c.type, 'BLOB[]') THEN 1001 WHEN starts_with(c.type, 'FLOAT[]') THEN 1021
                  WHEN starts_with(c.type, 'INTERVAL[]') THEN 1187
                  WHEN regexp_matches(c.type, '^(STRUCT|MAP|UNION)|\]$') THEN 114 ELSE 25 END) AS type_oid,
    TRY_CAST(regexp_extract(c.type, '^DECIMAL\((\d+), ?\d+\)$', 1) AS INTEGER) AS digits,
    TRY_CAST(regexp_extract(c.type, '^DECIMAL\(\d+, ?(\d+)\)$', 1) AS INTEGER) AS fraction_digits,
    TRY_CAST(regexp_extract(c.type, '^VARCHAR\((\d+)\)$', 1) AS INTEGER) AS max_length
  FROM (SELECT * REPLACE (postgres_dialect_type AS type) FROM system.columns) c JOIN pg_relations r ON r.name = c.table_name;

pg_namespace = SELECT oid, nspname, 10 AS nspowner, CAST(NULL AS TEXT[]) AS nspacl
  FROM (VALUES (11, 'pg_catalog'), (12, 'information_schema'), (2200, 'public')) n(oid, nspname);

pg_database = SELECT 1 AS oid, 'tidewater' AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
  false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 0 AS dattablespace, CAST(NULL AS TEXT[]) AS datacl;

pg_roles = SELECT 10 AS oid, 'tidewater' AS rolname, false AS rolsuper, true AS rolinherit, false AS rolcreaterole,
  false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication, false AS rolbypassrls, -1 AS rolconnlimit,
  CAST(NULL AS TIMESTAMPTZ) AS rolvaliduntil;

pg_class = SELECT oid, name AS relname, 2200 AS relnamespace, 0 AS reltype, 0 AS reloftype, 10 AS relowner, 0 AS relam,
    0 AS reltablespace, 0 AS relpages, CAST(-1 AS REAL) AS reltuples, 0 AS reltoastrelid, primary_key IS NOT NULL AS relhasindex,
    'p' AS relpersistence, CASE kind WHEN 'view' THEN 'm' WHEN 'plain_view' THEN 'v' WHEN 'key' THEN 'i' ELSE 'r' END AS relkind,
    0 AS relchecks, false AS relhasrules,
    false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity,
    true AS relispopulated, 'd' AS relreplident, false AS relispartition, CAST(NULL AS TEXT[]) AS relacl,
    CAST(NULL AS TEXT[]) AS reloptions, CAST(NULL AS TEXT) AS relpartbound
  FROM (SELECT oid, name, kind, primary_key FROM pg_relations
        UNION ALL SELECT oid + 2000000000, name || '_pkey', 'key', NULL FROM pg_relations WHERE primary_key IS NOT NULL);

pg_types_and_arrays = SELECT oid, typname, typlen, 0 AS typelem, typarray,
    typname || CASE WHEN regexp_matches(typname, '^(date|time|interval|numeric|uuid|json)') THEN '_' ELSE '' END AS stem
  FROM pg_known_types
  UNION ALL SELECT typarray, '_' || typname, -1, oid, 0, 'array_' FROM pg_known_types;

pg_attribute = SELECT relation_oid AS attrelid, column_name AS attname, type_oid AS atttypid, t.typlen AS attlen,
    ordinal AS attnum, coalesce(digits * 65536 + fraction_digits + 4, max_length + 4, -1) AS atttypmod, 0 AS attndims,
    NOT nullable AS attnotnull, false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
    0 AS attcollation, 'p' AS attstorage, '' AS attcompression, -1 AS attstattarget, CAST(NULL AS TEXT[]) AS attacl
  FROM pg_fields JOIN pg_types_and_arrays t ON t.oid = type_oid;

pg_type = SELECT oid, typname, 11 AS typnamespace, 10 AS typowner, typlen, 'b' AS typtype, ',' AS typdelim, 0 AS typrelid,
    typelem, typarray, false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod,
    0 AS typcollation, CAST(NULL AS TEXT) AS typdefault, true AS typisdefined, 0 AS typndims,
    stem || 'in' AS typinput, stem || 'out' AS typoutput, stem || 'recv' AS typreceive, stem || 'send' AS typsend,
    CASE WHEN typelem <> 0 THEN 'A' WHEN typname = 'bool' THEN 'B' WHEN typname = 'interval' THEN 'T'
      WHEN typname IN ('date', 'time', 'timestamp', 'timestamptz') THEN 'D'
      WHEN typname IN ('int2', 'int4', 'int8', 'oid', 'float4', 'float8', 'numeric') THEN 'N'
      WHEN typname IN ('text', 'name', 'bpchar', 'varchar') THEN 'S' ELSE 'U' END AS typcategory
  FROM pg_types_and_arrays;

pg_tables = SELECT 'public' AS schemaname, name AS tablename, 'tidewater' AS tableowner FROM pg_relations WHERE kind = 'table';

-- Rows are not counted here.
pg_stat_user_tables = SELECT oid AS relid, 'public' AS schemaname, name AS relname, CAST(NULL AS BIGINT) AS n_live_tup
  FROM pg_relations WHERE kind <> 'plain_view';

pg_views = SELECT 'public' AS schemaname, name AS viewname, 'tidewater' AS viewowner, definition
  FROM pg_relations WHERE kind = 'plain_view';

pg_matviews = SELECT 'public' AS schemaname, name AS matviewname, 'tidewater' AS matviewowner, true AS ispopulated, definition
  FROM pg_relations WHERE kind = 'view';

information_schema.schemata = SELECT 'tidewater' AS catalog_name, nspname AS schema_name, 'tidewater' AS schema_owner
  FROM pg_namespace;

-- PostgreSQL leaves materialized views out of these, but a dashboard's editor should offer them.
information_schema.tables = SELECT 'tidewater' AS table_catalog, 'public' AS table_schema, name AS table_name,
    CASE kind WHEN 'table' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
  FROM pg_relations;

information_schema.views = SELECT 'tidewater' AS table_catalog, 'public' AS table_schema, name AS table_name,
    definition AS view_definition
  FROM pg_relations WHERE kind <> 'table';

information_schema.columns = SELECT 'tidewater' AS table_catalog, 'public' AS table_schema, table_name, column_name,
    ordinal AS ordinal_position, CAST(NULL AS TEXT) AS column_default,
    CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, pg_name_of_type(type_oid) AS data_type,
    max_length AS character_maximum_length,
    CASE type_oid WHEN 21 THEN 16 WHEN 23 THEN 32 WHEN 20 THEN 64 WHEN 700 THEN 24 WHEN 701 THEN 53 ELSE digits END AS numeric_precision,
    CASE WHEN type_oid IN (20, 21, 23, 700, 701) THEN 2 WHEN type_oid = 1700 THEN 10 END AS numeric_precision_radix,
    CASE WHEN type_oid IN (20, 21, 23) THEN 0 ELSE fraction_digits END AS numeric_scale,
    'pg_catalog' AS udt_schema, t.typname AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
  FROM pg_fields JOIN pg_types_and_arrays t ON t.oid = type_oid ORDER BY table_name, ordinal;

-- A primary key is both a constraint and an index, under one OID.
pg_primary_keys = SELECT relation_oid + 2000000000 AS oid, relation_oid, table_name, table_name || '_pkey' AS name,
    list(ordinal ORDER BY primary_key_ordinal) AS ordinals,
    list(quote_ident(column_name) ORDER BY primary_key_ordinal) AS names
  FROM pg_fields WHERE primary_key_ordinal IS NOT NULL GROUP BY relation_oid, table_name;

pg_constraint = SELECT oid, name AS conname, 2200 AS connamespace, 'p' AS contype, false AS condeferrable,
    false AS condeferred, relation_oid AS conrelid, 0 AS contypid, oid AS conindid, 0 AS conparentid, 0 AS confrelid,
    '' AS confupdtype, '' AS confdeltype, ordinals AS conkey, CAST(NULL AS INTEGER[]) AS confkey
  FROM pg_primary_keys;

pg_index = SELECT oid AS indexrelid, relation_oid AS indrelid, len(ordinals) AS indnatts, len(ordinals) AS indnkeyatts,
    zeros AS indclass, zeros AS indcollation, true AS indisunique, true AS indisprimary, false AS indisclustered,
    true AS indisvalid, false AS indisreplident, ordinals AS indkey, zeros AS indoption, CAST(NULL AS TEXT) AS indexprs,
    CAST(NULL AS TEXT) AS indpred
  FROM (SELECT *, list_transform(ordinals, lambda place: 0) AS zeros FROM pg_primary_keys);

information_schema.table_constraints = SELECT 'tidewater' AS constraint_catalog, 'public' AS constraint_schema,
    name AS constraint_name, 'tidewater' AS table_catalog, 'public' AS table_schema, table_name, 'PRIMARY KEY' AS constraint_type
  FROM pg_primary_keys;

information_schema.key_column_usage = SELECT 'tidewater' AS constraint_catalog, 'public' AS constraint_schema,
    table_name || '_pkey' AS constraint_name, 'tidewater' AS table_catalog, 'public' AS table_schema, table_name, column_name,
    primary_key_ordinal AS ordinal_position
  FROM pg_fields WHERE primary_key_ordinal IS NOT NULL;

-- What Tidewater has none of.
pg_am = SELECT 0 AS oid, '' AS amname WHERE false;
pg_attrdef = SELECT 0 AS oid, 0 AS adrelid, 0 AS adnum, '' AS adbin WHERE false;
pg_auth_members = SELECT 0 AS roleid, 0 AS member WHERE false;
pg_collation = SELECT 0 AS oid, '' AS collname, 0 AS collnamespace WHERE false;
pg_depend = SELECT 0 AS classid, 0 AS objid, 0 AS refclassid, 0 AS refobjid, 0 AS refobjsubid, '' AS deptype WHERE false;
pg_description = SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;
pg_enum = SELECT 0 AS oid, 0 AS enumtypid, 0 AS enumsortorder, '' AS enumlabel WHERE false;
pg_extension = SELECT 0 AS oid, '' AS extname, 0 AS extnamespace, '' AS extversion WHERE false;
pg_inherits = SELECT 0 AS inhrelid, 0 AS inhparent, 0 AS inhseqno, false AS inhdetachpending WHERE false;
pg_opclass = SELECT 0 AS oid, '' AS opcname, false AS opcdefault WHERE false;
pg_policy = SELECT '' AS polname, 0 AS polrelid, '' AS polcmd, false AS polpermissive, [0] AS polroles,
  '' AS polqual, '' AS polwithcheck WHERE false;
pg_proc = SELECT 0 AS oid, '' AS proname, 0 AS pronamespace, '' AS prokind, 0 AS prorettype WHERE false;
pg_publication = SELECT 0 AS oid, '' AS pubname, false AS puballtables WHERE false;
pg_publication_rel = SELECT 0 AS prpubid, 0 AS prrelid WHERE false;
pg_range = SELECT 0 AS rngtypid, 0 AS rngsubtype, 0 AS rngmultitypid WHERE false;
pg_sequence = SELECT 0 AS seqrelid, 0 AS seqstart, 0 AS seqincrement, 0 AS seqmin, 0 AS seqmax, 0 AS seqcache,
  false AS seqcycle WHERE false;
pg_statistic_ext = SELECT 0 AS oid, 0 AS stxrelid, 0 AS stxnamespace, '' AS stxname, [''] AS stxkind,
  0 AS stxstattarget WHERE false;
pg_tablespace = SELECT 0 AS oid, '' AS spcname WHERE false;
