package io.tidewater.columns.parquet;

import static org.apache.parquet.format.FieldRepetitionType.OPTIONAL;
import static org.apache.parquet.format.FieldRepetitionType.REPEATED;
import static org.apache.parquet.format.FieldRepetitionType.REQUIRED;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * DuckDB cuts an INT96 to microseconds before any SQL sees it. So a copy of a file gets a second column on the same pages, which
 * has the times' bytes.
 *
 * @param field the place of the top column that holds the times
 * @param steps the way from the second column to its bytes
 */
public record RawTimes(int field, List<Step> steps) {
    /** The name of the only field of each struct on that way. */
    public static final String INNER = "raw";

    private static final int BYTES = 12;
    private static final int NANOS_PER_MICRO = 1_000;
    private static final ValueLayout.OfLong NANOS = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    /** What holds the next step, or the bytes. */
    public enum Step {
        STRUCT,
        LIST
    }

    /** Whether any of these times, which lie one after another, is finer than a microsecond. */
    public static boolean haveNanoseconds(MemorySegment times) {
        for (long at = 0; at < times.byteSize(); at += BYTES) {
            if (times.get(NANOS, at) % NANOS_PER_MICRO != 0) {
                return true;
            }
        }
        return false;
    }

    /** Appends one for each INT96, at any depth. It throws IndexOutOfBoundsException if the schema and the chunks disagree. */
    static List<RawTimes> addTo(FileMetaData footer) {
        List<RawTimes> added = new ArrayList<>();
        List<SchemaElement> elements = List.copyOf(footer.schema.subList(1, footer.schema.size()));
        footer.setSchema(new ArrayList<>(footer.schema));
        List<SchemaElement> path = new ArrayList<>();
        List<Integer> unread = new ArrayList<>();
        int field = -1;
        int leaf = 0;
        for (SchemaElement element : elements) {
            if (path.isEmpty()) {
                field++;
            } else {
                unread.add(unread.removeLast() - 1);
            }
            path.add(element);
            unread.add(element.num_children);
            if (element.num_children == 0 && element.type == Type.INT96) {
                added.add(new RawTimes(field, add(footer, path, leaf)));
            }
            leaf += element.num_children == 0 ? 1 : 0;
            while (!path.isEmpty() && unread.getLast() == 0) {
                path.removeLast();
                unread.removeLast();
            }
        }
        return added;
    }

    /** The pages' levels count only the optional and repeated elements of a path, so the new one has as many of each. */
    private static List<Step> add(FileMetaData footer, List<SchemaElement> path, int leaf) {
        List<SchemaElement> own = new ArrayList<>();
        List<Step> steps = new ArrayList<>();
        FieldRepetitionType last = path.getLast().repetition_type;
        for (SchemaElement element : last == REPEATED ? path : path.subList(0, path.size() - 1)) {
            if (element.repetition_type == OPTIONAL) {
                own.add(elementOf(OPTIONAL).setNum_children(1));
                steps.add(Step.STRUCT);
            } else if (element.repetition_type == REPEATED) {
                own.add(elementOf(REQUIRED).setNum_children(1).setConverted_type(ConvertedType.LIST));
                own.add(elementOf(REPEATED).setName("list").setNum_children(1));
                steps.add(Step.LIST);
            }
        }
        own.add(elementOf(last == OPTIONAL ? OPTIONAL : REQUIRED)
                .setType(Type.FIXED_LEN_BYTE_ARRAY)
                .setType_length(BYTES));
        own.getFirst().setName("~" + INNER + leaf);
        footer.schema.getFirst().num_children++;
        footer.schema.addAll(own);
        for (RowGroup group : footer.row_groups) {
            ColumnChunk chunk = group.columns.get(leaf).deepCopy();
            chunk.meta_data
                    .setType(Type.FIXED_LEN_BYTE_ARRAY)
                    .setPath_in_schema(own.stream().map(SchemaElement::getName).toList());
            group.addToColumns(chunk);
        }
        return steps;
    }

    private static SchemaElement elementOf(FieldRepetitionType repetition) {
        return new SchemaElement(INNER).setRepetition_type(repetition);
    }
}
