package io.tidewater.derived.search;

import io.tidewater.core.batch.ColumnVector;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.spi.sql.ScalarFunction;
import io.tidewater.spi.table.Stemming;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The SQL functions of a text, a search and perhaps a stemming. They need no index, and give NULL if an argument is NULL. */
public final class SearchFunctions implements ScalarFunction.Library {
    private interface Body {
        Object apply(Search search, ColumnVector texts, int row);
    }

    @Override
    public List<ScalarFunction> functions() {
        return Stream.of(2, 3)
                .flatMap(arity -> Stream.of(
                        function(
                                "matches",
                                arity,
                                ColumnType.BOOLEAN,
                                (search, texts, row) -> search.matches(texts.sliceAt(row))),
                        function(
                                "score",
                                arity,
                                ColumnType.DOUBLE,
                                (search, texts, row) -> search.score(texts.sliceAt(row))),
                        function(
                                "snippet",
                                arity,
                                ColumnType.TEXT,
                                (search, texts, row) -> search.snippet(texts.textAt(row)))))
                .toList();
    }

    private static ScalarFunction function(String name, int arity, ColumnType result, Body body) {
        return new ScalarFunction(name, Collections.nCopies(arity, ColumnType.TEXT), result, (arguments, results) -> {
            ColumnVector texts = arguments.column(0);
            ColumnVector searches = arguments.column(1);
            ColumnVector stemmings = arity == 2 ? null : arguments.column(2);
            Search search = null;
            int parsedRow = 0;
            for (int row = 0; row < arguments.rowCount(); row++) {
                if (searches.isNull(row) || (stemmings != null && stemmings.isNull(row))) {
                    results.addNull();
                    continue;
                }
                if (search == null
                        || differ(searches, row, parsedRow)
                        || (stemmings != null && differ(stemmings, row, parsedRow))) {
                    search = new Search(
                            searches.textAt(row),
                            stemmings == null ? Stemming.NONE : Stemming.named(stemmings.textAt(row)));
                    parsedRow = row;
                }
                results.add(texts.isNull(row) ? null : body.apply(search, texts, row));
            }
        });
    }

    private static boolean differ(ColumnVector texts, int row, int otherRow) {
        return texts.sliceAt(row).mismatch(texts.sliceAt(otherRow)) >= 0;
    }
}
