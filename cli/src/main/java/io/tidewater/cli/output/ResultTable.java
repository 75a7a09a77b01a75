package io.tidewater.cli.output;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidewater.cli.api.Api;
import io.tidewater.cli.api.Http;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints the JSON answer to a statement as a table while it arrives. Numbers keep the digits that they came with. */
public final class ResultTable {
    private ResultTable() {}

    /** Returns the answer's other fields, with {@code rows} as a count. An answer that is cut short throws. */
    public static JsonNode print(InputStream answer, PrintWriter out) throws IOException {
        ObjectNode rest = Api.object();
        try (JsonParser json = Http.JSON.createParser(answer)) {
            json.nextToken();
            while (json.nextToken() == JsonToken.FIELD_NAME) {
                String name = json.currentName();
                if (json.nextToken() == JsonToken.START_ARRAY && name.equals("rows")) {
                    rest.put(name, printRows(json, rest.path("columns").findValuesAsText("name"), out));
                } else {
                    rest.set(name, json.readValueAsTree());
                }
            }
        }
        return rest;
    }

    private static long printRows(JsonParser json, List<String> columns, PrintWriter out) throws IOException {
        TextTable table = new TextTable(out, columns);
        long rows = 0;
        for (; json.nextToken() == JsonToken.START_ARRAY; rows++) {
            List<String> cells = new ArrayList<>();
            while (json.nextToken() != JsonToken.END_ARRAY) {
                cells.add(cellOf(json));
            }
            table.add(cells);
        }
        if (!columns.isEmpty()) {
            table.flush();
        }
        return rows;
    }

    private static String cellOf(JsonParser json) throws IOException {
        if (!json.currentToken().isStructStart()) {
            return json.currentToken() == JsonToken.VALUE_NULL ? "NULL" : json.getText();
        }
        StringWriter text = new StringWriter();
        try (JsonGenerator copy = Http.JSON.createGenerator(text)) {
            copy.copyCurrentStructureExact(json);
        }
        return text.toString();
    }
}
