package io.tidewater.derived.search;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.scan.engine.ScalarFunction;
import java.util.List;
import java.util.function.BiFunction;

/** The SQL functions of a text and a search. They need no index, and give NULL if either is NULL. */
public final class SearchFunctions {
    public static final List<ScalarFunction> ALL = List.of(
            function("matches", ColumnType.BOOLEAN, Search::matches),
            function("score", ColumnType.DOUBLE, Search::score),
            function("snippet", ColumnType.TEXT, Search::snippet));

    private SearchFunctions() {}

    private static ScalarFunction function(String name, ColumnType result, BiFunction<Search, String, Object> body) {
        return new ScalarFunction(name, List.of(ColumnType.TEXT, ColumnType.TEXT), result, (arguments, results) -> {
            ColumnVector texts = arguments.column(0);
            ColumnVector searches = arguments.column(1);
            Search search = null;
            int parsedRow = 0;
            for (int row = 0; row < arguments.rowCount(); row++) {
                if (searches.isNull(row)) {
                    results.addNull();
                    continue;
                }
                if (search == null || searches.sliceAt(row).mismatch(searches.sliceAt(parsedRow)) >= 0) {
                    search = new Search(searches.textAt(row));
                    parsedRow = row;
                }
                results.add(texts.isNull(row) ? null : body.apply(search, texts.textAt(row)));
            }
        });
    }
}
