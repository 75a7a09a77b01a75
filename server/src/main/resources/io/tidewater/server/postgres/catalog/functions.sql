-- PostgreSQL's functions, each as "name = expression;". $1 is the first argument, $0 is all, and a missing one is NULL.
-- A subquery's own columns have names that no caller's argument would use.

version = 'PostgreSQL 14.0 (Tidewater)';
current_database = 'tidewater';
current_catalog = 'tidewater';
current_user = 'tidewater';
current_role = 'tidewater';
session_user = 'tidewater';
current_schema = 'public';
current_schemas = CASE WHEN $1 THEN ['pg_catalog', 'public'] ELSE ['public'] END;
pg_is_in_recovery = false;
pg_get_userbyid = 'tidewater';
pg_advisory_unlock_all = CAST(NULL AS TEXT);
pg_encoding_to_char = 'UTF8';

-- The relations list only what the caller may read, and all of it is in the schema public.
pg_table_is_visible = true;
pg_type_is_visible = true;
pg_function_is_visible = true;
pg_collation_is_visible = true;
has_schema_privilege = true;
pg_relation_is_publishable = false;

-- Whether the caller may write is not known here.
pg_may = CASE WHEN to_regclass($1) IS NULL OR lower($2) IN ('update', 'truncate') THEN false WHEN lower($2) = 'select' THEN true END;
has_table_privilege = CASE WHEN $3 IS NULL THEN pg_may($1, $2) ELSE pg_may($2, $3) END;
has_any_column_privilege = has_table_privilege($1, $2, $3);

-- Nothing has a comment, a default or a trigger.
obj_description = CAST(NULL AS TEXT);
col_description = CAST(NULL AS TEXT);
shobj_description = CAST(NULL AS TEXT);
pg_get_expr = CAST(NULL AS TEXT);
pg_get_partkeydef = CAST(NULL AS TEXT);
pg_partition_ancestors = SELECT CAST(NULL AS BIGINT) AS relid WHERE false;
pg_get_triggerdef = CAST(NULL AS TEXT);
pg_get_serial_sequence = CAST(NULL AS TEXT);
pg_get_statisticsobjdef_columns = CAST(NULL AS TEXT);
pg_get_function_result = CAST(NULL AS TEXT);
pg_get_function_arguments = CAST(NULL AS TEXT);
pg_tablespace_location = CAST(NULL AS TEXT);
pg_stat_get_numscans = CAST(NULL AS BIGINT);
pg_indexam_has_property = false;

-- The only constraints and indexes are primary keys.
pg_get_constraintdef = SELECT 'PRIMARY KEY (' || array_to_string(found_names, ', ') || ')'
  FROM (SELECT oid AS found_oid, names AS found_names FROM pg_primary_keys) WHERE found_oid = $1;
pg_get_indexdef = list_extract((SELECT found_parts
  FROM (SELECT oid AS found_oid, list_prepend(
          concat('CREATE UNIQUE INDEX ', name, ' ON public.', table_name, ' USING btree (', array_to_string(names, ', '), ')'),
          names) AS found_parts
        FROM pg_primary_keys)
  WHERE found_oid = $1), coalesce($2, 0) + 1);
information_schema._pg_expandarray = unnest(list_transform($1, lambda found_value, found_place: {'x': found_value, 'n': found_place}));

-- Sizes are in system.files, and not known here.
pg_table_size = CAST(NULL AS BIGINT);
pg_relation_size = CAST(NULL AS BIGINT);
pg_total_relation_size = CAST(NULL AS BIGINT);

pg_setting_named = SELECT found_text FROM (SELECT name AS found_name, setting AS found_text FROM pg_settings)
  WHERE found_name = lower($1);
pg_get_viewdef = SELECT found_text FROM (SELECT oid AS found_oid, definition AS found_text FROM pg_relations) WHERE found_oid = $1;
to_regclass = SELECT found_oid FROM (SELECT oid AS found_oid, name AS found_name FROM pg_relations)
  WHERE lower(found_name) = lower(regexp_replace(replace($1, '"', ''), '^public\.', ''));
pg_show_regclass = SELECT found_name FROM (SELECT oid AS found_oid, name AS found_name FROM pg_relations)
  WHERE found_oid = TRY_CAST($1 AS BIGINT);
to_regtype = SELECT found_oid FROM (SELECT oid AS found_oid, typname AS found_name FROM pg_known_types)
  WHERE $1 IN (found_name, pg_name_of_type(found_oid));
pg_show_regtype = pg_name_of_type($1);
format_type = pg_name_of_type($1)
  || CASE WHEN $1 = 1700 AND $2 >= 4 THEN concat('(', ($2 - 4) >> 16, ',', ($2 - 4) & 65535, ')')
     WHEN $1 = 1043 AND $2 >= 4 THEN concat('(', $2 - 4, ')') ELSE '' END;

-- Only the words that a name cannot be without quotes.
pg_get_keywords = SELECT unnest(string_split(
  'all analyse analyze and anti any array as asc asof asymmetric at authorization binary both by case cast check '
  || 'collate collation column columns concurrently constraint create cross default deferrable desc describe distinct do '
  || 'else end except false fetch for foreign freeze from full generated glob group having ilike in initially inner '
  || 'intersect into is isnull join lambda lateral leading left like limit map natural not notnull null offset on only or '
  || 'order outer overlaps pivot pivot_longer pivot_wider placing positional primary qualify references returning right '
  || 'select semi show similar some struct summarize symmetric table tablesample then to trailing true try_cast tuple '
  || 'union unique unpack unpivot using variadic verbose when where window with', ' ')) AS word;

quote_ident = CASE WHEN regexp_full_match($1, '[a-z_][a-z0-9_]*')
    AND NOT contains(' '
      || 'all analyse analyze and any array as asc asymmetric authorization between bigint binary bit boolean both case cast char '
      || 'character check coalesce collate collation column concurrently constraint create cross current_catalog current_date '
      || 'current_role current_schema current_time current_timestamp current_user dec decimal default deferrable desc distinct do '
      || 'else end except exists extract false fetch float for foreign freeze from full grant greatest group grouping having ilike '
      || 'in initially inner inout int integer intersect interval into is isnull join json json_array json_arrayagg json_exists '
      || 'json_object json_objectagg json_query json_scalar json_serialize json_table json_value lateral leading least left like '
      || 'limit localtime localtimestamp merge_action national natural nchar none normalize not notnull null nullif numeric offset '
      || 'on only or order out outer overlaps overlay placing position precision primary real references returning right row '
      || 'select session_user setof similar smallint some substring symmetric system_user table tablesample then time timestamp to '
      || 'trailing treat trim true union unique user using values varchar variadic verbose when where window with xmlattributes '
      || 'xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable ', ' ' || $1 || ' ')
  THEN $1 ELSE '"' || replace($1, '"', '""') || '"' END;
parse_ident = regexp_extract_all(replace($1, '"', ''), '[^.]+');
json_build_object = json_object($0);
array_remove = list_filter($1, lambda kept_element: kept_element IS DISTINCT FROM $2);
pg_dimension = CASE WHEN $2 = 1 THEN nullif(len($1), 0)
  WHEN $2 > 1 AND typeof($1) LIKE '%][]' THEN error('The bounds of a further dimension are not supported; use len') END;
array_lower = CASE WHEN pg_dimension($1, $2) > 0 THEN 1 END;
array_upper = CAST(pg_dimension($1, $2) AS INTEGER);
