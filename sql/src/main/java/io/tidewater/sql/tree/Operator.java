package io.tidewater.sql.tree;

import java.util.List;

/** The kinds of {@link Expr.Operation}. */
public enum Operator {
    EQUAL("COMPARE_EQUAL", "="),
    NOT_EQUAL("COMPARE_NOTEQUAL", "!="),
    LESS("COMPARE_LESSTHAN", "<"),
    AT_MOST("COMPARE_LESSTHANOREQUALTO", "<="),
    GREATER("COMPARE_GREATERTHAN", ">"),
    AT_LEAST("COMPARE_GREATERTHANOREQUALTO", ">="),
    DISTINCT_FROM("COMPARE_DISTINCT_FROM", "IS DISTINCT FROM"),
    NOT_DISTINCT_FROM("COMPARE_NOT_DISTINCT_FROM", "IS NOT DISTINCT FROM"),
    AND("CONJUNCTION_AND", "AND"),
    OR("CONJUNCTION_OR", "OR"),
    NOT("OPERATOR_NOT", "NOT"),
    IS_NULL("OPERATOR_IS_NULL", "IS NULL"),
    IS_NOT_NULL("OPERATOR_IS_NOT_NULL", "IS NOT NULL"),
    /** The value, then the list. */
    IN("COMPARE_IN", "IN"),
    NOT_IN("COMPARE_NOT_IN", "NOT IN"),
    /** The value, then its bounds. */
    BETWEEN("COMPARE_BETWEEN", "BETWEEN"),
    /** Each condition followed by its result, and last the ELSE. */
    CASE("CASE_EXPR", "CASE"),
    COALESCE("OPERATOR_COALESCE", "COALESCE"),
    TRY("OPERATOR_TRY", "TRY"),
    GROUPING("GROUPING_FUNCTION", "GROUPING"),
    UNPACK("OPERATOR_UNPACK", "UNPACK"),
    ARRAY("ARRAY_CONSTRUCTOR", "ARRAY"),
    ELEMENT("ARRAY_EXTRACT", "[]"),
    SLICE("ARRAY_SLICE", "[:]"),
    FIELD("STRUCT_EXTRACT", "."),
    /** The parameters, then the body. */
    LAMBDA("LAMBDA_KEYWORD", "lambda"),
    /** Extraction from JSON, or a lambda in the older syntax. */
    ARROW("SINGLE_ARROW", "->");

    private final String parserName;
    private final String symbol;

    Operator(String parserName, String symbol) {
        this.parserName = parserName;
        this.symbol = symbol;
    }

    static Operator parse(String parserName) {
        for (Operator operator : values()) {
            if (operator.parserName.equals(parserName)) {
                return operator;
            }
        }
        throw SqlErrors.unsupported(parserName);
    }

    String symbol() {
        return symbol;
    }

    /** Whether it tests a value against others, and is null if that is. */
    public boolean isComparison() {
        return switch (this) {
            case EQUAL, NOT_EQUAL, LESS, AT_MOST, GREATER, AT_LEAST, IN, NOT_IN, BETWEEN -> true;
            default -> false;
        };
    }

    public Expr.Operation of(Expr... operands) {
        return new Expr.Operation(this, List.of(operands));
    }
}
