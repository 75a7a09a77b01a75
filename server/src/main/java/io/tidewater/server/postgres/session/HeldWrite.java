package io.tidewater.server.postgres.session;

import io.tidewater.core.Level;
import io.tidewater.server.postgres.wire.PostgresException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.SqlService;
import io.tidewater.spi.table.TableDefinition;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a transaction has written. It takes effect as one batch or one edit when that commits, which is why it must all be of one table. */
sealed interface HeldWrite extends AutoCloseable permits HeldRows, HeldWrite.Edits {
    /** Ends each refusal of what cannot be one write. */
    String ADVICE = "commit first, or under autocommit send this statement apart from the batch or pipeline";

    TableDefinition table();

    /** It rises with each statement that has added anything. */
    int count();

    /** Goes back to a count above 0 that it has had. */
    void keepFirst(int count);

    void commit(Backend backend, Level level, CompletableFuture<Void> cancel);

    @Override
    void close();

    default PostgresException cannotBeRead() {
        return SqlState.NOT_SUPPORTED.error(
                "A transaction cannot read %s after writing to it, since its rows are written when it commits; %s"
                        .formatted(table().name(), ADVICE));
    }

    /** Drops all that came later, and returns null if nothing is left. */
    static @Nullable HeldWrite firstOf(@Nullable HeldWrite held, int count) {
        if (held == null) {
            return null;
        }
        if (count == 0) {
            held.close();
            return null;
        }
        held.keepFirst(count);
        return held;
    }

    /** Fails unless it is of this kind. */
    default <T extends HeldWrite> T as(Class<T> kind) {
        if (!kind.isInstance(this)) {
            throw SqlState.NOT_SUPPORTED.error(
                    "A transaction can insert rows, or else update and delete them, but not both; " + ADVICE);
        }
        return kind.cast(this);
    }

    /** DELETEs and UPDATEs or a REPLACE WHERE, of which at least one has found a row. */
    record Edits(SqlService.HeldEdits statements) implements HeldWrite {
        @Override
        public TableDefinition table() {
            return Objects.requireNonNull(statements.table());
        }

        @Override
        public int count() {
            return statements.count();
        }

        @Override
        public void keepFirst(int count) {
            statements.keepFirst(count);
        }

        @Override
        public void commit(Backend backend, Level level, CompletableFuture<Void> cancel) {
            backend.commit(statements, cancel);
        }

        @Override
        public void close() {
            statements.close();
        }
    }
}
