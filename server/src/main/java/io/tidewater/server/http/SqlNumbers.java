package io.tidewater.server.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NumericNode;
import com.fasterxml.jackson.databind.node.ValueNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Objects;

/** Reads JSON's numbers as SQL reads its own: one with an exponent is a double, and any other keeps every digit. */
final class SqlNumbers extends JsonParserDelegate {
    private static final ObjectReader READER =
            Json.MAPPER.reader().without(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

    private SqlNumbers(JsonParser parser) {
        super(parser);
    }

    static JsonNode readTree(JsonParser source) throws IOException {
        try (SqlNumbers parser = new SqlNumbers(source)) {
            return Objects.requireNonNullElse(
                    READER.with(new SignedZeros(parser)).<JsonNode>readTree(parser), MissingNode.getInstance());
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

    /** An exact zero has no sign. Its text keeps one, for a reader that makes a float of it. */
    @SuppressWarnings("serial")
    private static final class SignedZeros extends JsonNodeFactory {
        private final JsonParser parser;

        SignedZeros(JsonParser parser) {
            this.parser = parser;
        }

        @Override
        public NumericNode numberNode(int value) {
            if (value != 0 || !hasMinus()) {
                return super.numberNode(value);
            }
            return new IntNode(0) {
                @Override
                public String asText() {
                    return "-0";
                }
            };
        }

        @Override
        public ValueNode numberNode(BigDecimal value) {
            if (value.signum() != 0 || !hasMinus()) {
                return super.numberNode(value);
            }
            return new DecimalNode(value) {
                @Override
                public String asText() {
                    return "-" + super.asText();
                }
            };
        }

        private boolean hasMinus() {
            try {
                return parser.getText().startsWith("-");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
