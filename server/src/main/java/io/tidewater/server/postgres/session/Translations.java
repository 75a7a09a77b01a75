package io.tidewater.server.postgres.session;

import io.tidewater.spi.sql.SqlService;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** A connection's latest queries with parameters, so that running one again needs no rewriting and no describing. */
final class Translations {
    private static final int MAX_CHARS = 16 << 10;

    private record Key(String sql, List<Integer> declaredOids) {}

    /** What is known of one query. */
    static final class Known {
        /** For the SQL service, as long as no parameter is an array. */
        @Nullable
        String text;

        SqlService.@Nullable Description description;

        /** Of the cluster's state, before the description was made. */
        long version;
    }

    private final SequencedMap<Key, Known> queries = new LinkedHashMap<>(16, 0.75f, true);
    private int chars;

    /** A query without parameters is seldom sent twice, so nothing is kept of it. */
    Known of(String sql, List<Integer> declaredOids) {
        if (sql.indexOf('$') < 0) {
            return new Known();
        }
        Key key = new Key(sql, declaredOids);
        Known known = queries.get(key);
        if (known == null) {
            known = new Known();
            queries.put(key, known);
            chars += sizeOf(key);
            while (chars > MAX_CHARS) {
                chars -= sizeOf(queries.pollFirstEntry().getKey());
            }
        }
        return known;
    }

    private static int sizeOf(Key key) {
        return key.sql().length() + key.declaredOids().size();
    }
}
