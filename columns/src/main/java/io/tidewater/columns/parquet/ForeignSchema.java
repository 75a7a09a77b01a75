package io.tidewater.columns.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.columns.parquet.ForeignFile.Field;
import io.tidewater.core.schema.Identifiers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.jspecify.annotations.Nullable;

/** Finds the columns of another program's file whose values DuckDB would not give as they were written. */
final class ForeignSchema {
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final String ARROW_KEY = "ARROW:schema";
    private static final String PANDAS_KEY = "pandas";
    private static final String ADVICE = ". Write it as another type";

    private final List<SchemaElement> elements;
    private final OldCalendar calendar;
    private final Set<String> counts = new HashSet<>();
    private @Nullable String lostIndex;
    /** The top column of each chunk in a row group. */
    private final List<Integer> owners = new ArrayList<>();

    private final List<Field> fields = new ArrayList<>();

    /**
     * Takes from the footer the annotations that DuckDB fails on, so that the file's other columns can be read.
     *
     * @throws IOException if the metadata of Arrow or pandas is damaged
     */
    ForeignSchema(FileMetaData footer) throws IOException {
        Map<String, String> metadata = new HashMap<>();
        for (KeyValue entry : Objects.requireNonNullElse(footer.key_value_metadata, List.<KeyValue>of())) {
            metadata.put(entry.key, Objects.requireNonNullElse(entry.value, ""));
        }
        calendar = OldCalendar.of(metadata);
        byte[] arrow = metadata.getOrDefault(ARROW_KEY, "").getBytes(UTF_8);
        if (arrow.length > 0) {
            counts.addAll(FrameMetadata.countsOfUnits(arrow));
        }
        byte[] pandas = metadata.getOrDefault(PANDAS_KEY, "").getBytes(UTF_8);
        if (pandas.length > 0) {
            counts.addAll(FrameMetadata.durations(pandas));
            lostIndex = FrameMetadata.rangeIndex(pandas)
                    .map(FrameMetadata.RangeIndex::name)
                    .orElse(null);
        }
        elements = footer.schema;
        walk();
    }

    static boolean needs(String metadataKey) {
        return metadataKey.equals(ARROW_KEY)
                || metadataKey.equals(PANDAS_KEY)
                || OldCalendar.KEYS.contains(metadataKey);
    }

    int chunkCount() {
        return owners.size();
    }

    /** Marks the column that has this chunk of a row group. */
    void noteDamage(int chunk) {
        note(owners.get(chunk), "a page is damaged. Write the file again");
    }

    ForeignFile.Fields fields(List<RawTimes> rawTimes) {
        Map<String, String> absent = new HashMap<>();
        counts.forEach(name -> absent.put(Identifiers.fold(name), lostUnit()));
        return new ForeignFile.Fields(fields, absent, lostIndex, rawTimes);
    }

    private record Group(int size, List<String> names) {}

    private void walk() {
        Deque<Group> open = new ArrayDeque<>();
        for (int place = 1; place < elements.size(); place++) {
            SchemaElement element = elements.get(place);
            if (open.isEmpty()) {
                fields.add(new Field(element.name, counts.contains(element.name) ? lostUnit() : null, false));
            } else {
                open.getLast().names.add(Identifiers.fold(element.name));
            }
            judge(place);
            if (element.num_children > 0) {
                open.addLast(new Group(element.num_children, new ArrayList<>()));
            } else {
                owners.add(fields.size() - 1);
            }
            while (!open.isEmpty() && open.getLast().names.size() == open.getLast().size) {
                Group group = open.removeLast();
                if (Set.copyOf(group.names).size() < group.size) {
                    note(fields.size() - 1, "two fields of a struct have one name, apart from its case" + ADVICE);
                }
            }
        }
    }

    private void judge(int place) {
        SchemaElement element = elements.get(place);
        int last = fields.size() - 1;
        if (calendar.shifts(element)) {
            Field field = fields.get(last);
            fields.set(last, new Field(field.name(), field.fault(), true));
        }
        LogicalType logical = Objects.requireNonNullElseGet(element.logicalType, LogicalType::new);
        if (element.precision > MAX_DECIMAL_DIGITS
                || (logical.isSetDECIMAL() && logical.getDECIMAL().precision > MAX_DECIMAL_DIGITS)) {
            note(last, "a decimal of over 38 digits would be rounded" + ADVICE);
        }
        if (element.converted_type == ConvertedType.BSON || logical.isSetBSON()) {
            makePlain(element);
        }
        boolean isMap = element.converted_type == ConvertedType.MAP || logical.isSetMAP();
        if (isMap && place + 1 < elements.size() && elements.get(place + 1).num_children == 1) {
            makePlain(element);
            makePlain(elements.get(place + 1));
            note(last, "a map has no values" + ADVICE);
        }
    }

    private static void makePlain(SchemaElement element) {
        element.unsetConverted_type();
        element.unsetLogicalType();
    }

    private void note(int index, String fault) {
        Field field = fields.get(index);
        fields.set(index, new Field(field.name(), fault, field.hasOldCalendar()));
    }

    private static String lostUnit() {
        return "a period or duration would lose its unit" + ADVICE;
    }
}
