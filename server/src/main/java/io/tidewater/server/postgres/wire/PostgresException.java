package io.tidewater.server.postgres.wire;

/** What an ErrorResponse or a NoticeResponse says. Empty fields are not sent. */
public final class PostgresException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final SqlState state;
    private final String detail;
    private final String routine;
    private final int position;

    PostgresException(SqlState state, String message, String detail, String routine, int position) {
        super(message, null, false, false);
        this.state = state;
        this.detail = detail;
        this.routine = routine;
        this.position = position;
    }

    public static PostgresException resultTypeChanged() {
        // Drivers know this routine's name, and prepare the statement again.
        return new PostgresException(
                SqlState.NOT_SUPPORTED, "cached plan must not change result type", "", "RevalidateCachedQuery", 0);
    }

    /** After some errors, drivers and frameworks send a whole request again by themselves, since PostgreSQL would have undone it. */
    public PostgresException notToBeRepeated() {
        boolean invitesRetry = switch (state) {
            case SERIALIZATION_FAILURE, UNKNOWN_STATEMENT, INSUFFICIENT_RESOURCES, OUT_OF_MEMORY -> true;
            default -> !routine.isEmpty();
        };
        return invitesRetry ? new PostgresException(SqlState.COMPLETION_UNKNOWN, text(), detail, "", position) : this;
    }

    public PostgresException withDetail(String more) {
        return new PostgresException(state, text(), (detail + " " + more).strip(), routine, position);
    }

    /** Points at the character with this index in the text that the client sent. */
    public PostgresException at(String sql, int index) {
        return new PostgresException(state, text(), detail, routine, sql.codePointCount(0, index) + 1);
    }

    public SqlState state() {
        return state;
    }

    public String text() {
        return String.valueOf(getMessage());
    }

    String detail() {
        return detail;
    }

    String routine() {
        return routine;
    }

    /** Counts from 1; 0 is none. */
    int position() {
        return position;
    }
}
