package io.tidewater.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tidewater.core.protocol.Watermarks;
import io.tidewater.cuts.Stage;
import io.tidewater.server.format.JsonResult;
import io.tidewater.server.http.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes watermarks as JSON: whole, or as what has changed since an earlier reading. */
final class WatermarkJson {
    private WatermarkJson() {}

    /** One reading of a stream. A view that was made again under its name is another stage. */
    record Reading(Set<Stage> stages, Watermarks watermarks) {}

    static void writeEvent(OutputStream answer, Reading reading, @Nullable Reading last) throws IOException {
        Watermarks now = reading.watermarks();
        Watermarks sent = last != null && last.stages().equals(reading.stages()) ? last.watermarks() : null;
        boolean whole = sent == null;
        if (whole
                || now.stages().entrySet().stream()
                        .anyMatch(stage -> hasChanged(
                                stage.getValue(), requireNonNull(sent).stages().get(stage.getKey())))) {
            answer.write("event: %s\ndata: "
                    .formatted(whole ? "watermarks" : "changes")
                    .getBytes(UTF_8));
            write(answer, now, sent);
        } else {
            answer.write(":\n".getBytes(UTF_8));
        }
        answer.write('\n');
    }

    private static boolean hasChanged(Watermarks.Stage now, Watermarks.@Nullable Stage before) {
        return before == null
                || !Objects.equals(now.token(), before.token())
                || !Arrays.equals(now.positions(), before.positions())
                || !now.behind().equals(before.behind());
    }

    static void write(OutputStream out, Watermarks watermarks, @Nullable Watermarks since) throws IOException {
        JsonGenerator json = Json.MAPPER.createGenerator(out);
        json.writeStartObject();
        json.writeObjectFieldStart("stages");
        for (Map.Entry<String, Watermarks.Stage> entry : watermarks.stages().entrySet()) {
            Watermarks.Stage before = since == null ? null : since.stages().get(entry.getKey());
            if (hasChanged(entry.getValue(), before)) {
                json.writeObjectFieldStart(entry.getKey());
                writeStage(json, entry.getValue(), before);
                json.writeEndObject();
            }
        }
        json.writeEndObject();
        json.writeEndObject();
        json.writeRaw('\n');
        json.flush();
    }

    private static void writeStage(JsonGenerator json, Watermarks.Stage stage, Watermarks.@Nullable Stage before)
            throws IOException {
        json.writeStringField(
                "token", stage.token() == null ? null : stage.token().toString());
        json.writeFieldName("positions");
        if (before == null) {
            json.writeStartArray();
            for (long position : stage.positions()) {
                writePosition(json, position);
            }
            json.writeEndArray();
        } else {
            json.writeStartObject();
            for (int partition = 0; partition < stage.positions().length; partition++) {
                if (stage.positions()[partition] != before.positions()[partition]) {
                    json.writeFieldId(partition);
                    writePosition(json, stage.positions()[partition]);
                }
            }
            json.writeEndObject();
        }
        json.writeFieldName("behind");
        JsonResult.writeLaggards(json, stage.behind());
    }

    private static void writePosition(JsonGenerator json, long position) throws IOException {
        if (position == Watermarks.UNPROVEN) {
            json.writeNull();
        } else {
            json.writeNumber(position);
        }
    }
}
