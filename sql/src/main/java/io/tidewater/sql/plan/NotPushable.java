package io.tidewater.sql.plan;

/**
 * Ends an attempt to push work down, from however deep in an expression. A query then takes the general path, and a
 * materialized view is refused with the reason.
 */
final class NotPushable extends RuntimeException {
    private static final long serialVersionUID = 1;

    NotPushable() {
        this("each name must be either a column of the table or one alias, and lambdas are not allowed");
    }

    NotPushable(String reason) {
        super(reason, null, false, false);
    }

    static void unless(boolean condition) {
        if (!condition) {
            throw new NotPushable();
        }
    }

    static void unless(boolean condition, String reason) {
        if (!condition) {
            throw new NotPushable(reason);
        }
    }
}
