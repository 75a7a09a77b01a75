package io.tidewater.server.postgres.session;

import io.tidewater.spi.sql.MetType;
import io.tidewater.spi.sql.SqlDialect;
import io.tidewater.spi.sql.SqlService;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A connection's latest queries with parameters, so that running one again needs no rewriting and no describing. */
final class Translations {
    private static final int MAX_CHARS = 16 << 10;

    private record Key(String sql, List<Integer> declaredOids, SqlDialect dialect) {}

    /** What is known of one query. */
    static final class Known {
        /** For the SQL service, as long as no parameter is an array. */
        @Nullable
        String text;

        SqlService.@Nullable Description description;

        /** Of a statement with marks for its untyped values. */
        @Nullable
        List<MetType> types;

        /** Of the cluster's state, before the description or the types were found. */
        long version;
    }

    private final SequencedMap<Key, Known> queries = new LinkedHashMap<>(16, 0.75f, true);
    private final Supplier<SqlDialect> dialect;
    private int chars;

    Translations(Supplier<SqlDialect> dialect) {
        this.dialect = dialect;
    }

    /** A query without parameters is seldom sent twice, so nothing is kept of it. */
    Known of(String sql, List<Integer> declaredOids) {
        return sql.indexOf('$') < 0 ? new Known() : of(new Key(sql, declaredOids, dialect.get()));
    }

    Known ofMarked(String sql, String signature) {
        return of(new Key(signature + '\0' + sql, List.of(), dialect.get()));
    }

    void forgetTypes() {
        queries.values().forEach(known -> known.types = null);
    }

    private Known of(Key key) {
        if (sizeOf(key) > MAX_CHARS) {
            return new Known();
        }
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
