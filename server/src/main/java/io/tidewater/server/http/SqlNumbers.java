package io.tidewater.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.util.Objects;

/** Reads JSON's numbers as SQL reads its own: one with an exponent is a double, and any other keeps every digit. */
final class SqlNumbers extends JsonParserDelegate {
    private static final ObjectReader READER =
            Json.MAPPER.reader().without(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private SqlNumbers(JsonParser parser) {
        super(parser);
    }

    static JsonNode readTree(JsonParser source) throws IOException {
        try (JsonParser parser = new SqlNumbers(source)) {
            return Objects.requireNonNullElse(READER.<JsonNode>readTree(parser), MissingNode.getInstance());
        }
    }

    @Override
    public NumberTypeFP getNumberTypeFP() throws IOException {
        String text = getText();
        boolean hasExponent = text.indexOf('e') >= 0 || text.indexOf('E') >= 0;
        // One that is too large for a double stays exact, so that it is refused and not taken for infinity.
        return isNaN() || (hasExponent && Double.isFinite(Double.parseDouble(text)))
                ? NumberTypeFP.DOUBLE64
                : NumberTypeFP.BIG_DECIMAL;
    }
}
