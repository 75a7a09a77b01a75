package io.tidewater.sql.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.parquet.ForeignFile;
import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Identifiers;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a file that is imported, as its folder's listing showed it. */
record SourceFile(StoreAddress folder, String key, long sizeBytes, String etag) {
    private static final long READ_MILLIS = 60_000;
    private static final String NULL_FOLDER = "__HIVE_DEFAULT_PARTITION__";

    static SourceFile of(StoreAddress folder, ObjectStore.Entry entry) {
        return new SourceFile(folder, entry.key(), entry.sizeBytes(), bare(entry.etag()));
    }

    StoreAddress address() {
        return folder.resolve(key);
    }

    /** Every read of it fails once it has another content. */
    ForeignFile open(ExternalStore external, Runnable check) {
        ObjectStore store = external.open(folder);
        return new ForeignFile(address().toString(), sizeBytes, (offset, length) -> {
            check.run();
            return store.getVersionedRange(key, offset, length, Deadline.afterMillis(READ_MILLIS))
                    .filter(range -> bare(range.etag()).equals(etag) && range.bytes().length == length)
                    .orElseThrow(() -> new TidewaterException(
                            ErrorCode.INVALID_REQUEST,
                            "%s was changed or deleted while it was read".formatted(address())))
                    .bytes();
        });
    }

    /** What folders named like {@code region=north} say of a column. It holds null for a folder of nulls. */
    List<@Nullable String> folderValuesOf(String column) {
        List<String> names = List.of(address().path().split("/", -1));
        List<@Nullable String> values = new ArrayList<>();
        for (String name : names.subList(0, names.size() - 1)) {
            int equals = name.indexOf('=');
            if (equals > 0 && Identifiers.same(unescaped(name.substring(0, equals)), column)) {
                String value = name.substring(equals + 1);
                values.add(value.equals(NULL_FOLDER) ? null : unescaped(value));
            }
        }
        return values;
    }

    private static String unescaped(String text) {
        try {
            return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            return text;
        }
    }

    /** Some stores quote it only in one kind of answer. */
    private static String bare(String etag) {
        return etag.replace("\"", "");
    }
}
