package io.tidewater.columns.parquet;

import io.tidewater.columns.vector.ColumnValues;
import io.tidewater.core.schema.Column;
import io.tidewater.spi.lake.ParquetFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Lists the distinct keys of each of a file's row groups. */
final class GroupKeys {
    private GroupKeys() {}

    static void read(FileSource file, Column key, ParquetFiles.KeyVisitor visitor) throws IOException {
        Footer footer = Footer.read(file);
        file.fetch(footer.piecesFor(List.of(key.fieldId())));
        ColumnValues values = new ColumnValues(false);
        boolean isBinary = ColumnValues.isBinary(key.type());
        try (PageDecoder decoder = PageDecoder.take()) {
            for (Footer.Group group : footer.groups) {
                Footer.Pages pages = footer.pagesOf(group, file);
                long[] keys = new long[group.rows];
                int count = 0;
                for (int page = 0; page < pages.count(); page++) {
                    values.reset(key.type()).heap.clear();
                    decoder.read(new PageRun(file, footer, group, pages, page, page + 1), key.fieldId(), values);
                    for (int row = 0; row < values.size; row++) {
                        if (!values.nulls[row]) {
                            keys[count] = isBinary ? values.hashOf(values.words[row]) : values.words[row];
                            count += count == 0 || keys[count] != keys[count - 1] ? 1 : 0;
                        }
                    }
                }
                long[] distinct =
                        Arrays.stream(keys, 0, count).sorted().distinct().toArray();
                if (!visitor.visit(group.chunks.getFirst().bytes().offset(), distinct)) {
                    return;
                }
            }
        }
    }
}
