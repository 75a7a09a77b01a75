package io.tidewater.server.postgres.session;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.postgres.wire.SqlState;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The table or view that each name stands for in one transaction block: that of the block's cut, or else that of the
 * name's first use.
 */
final class PinnedNames {
    /** By name in lower case. */
    private final Map<String, Long> ids = new HashMap<>();

    private @Nullable String conflict;

    void learn(List<TableDefinition> tables) {
        for (TableDefinition table : tables) {
            learn(table.name(), table.id());
            table.plainViews().forEach(view -> learn(view.name(), view.id()));
            table.views().forEach(view -> learn(view.name(), view.id()));
        }
    }

    void require(String name, long id) {
        if (learn(name, id) != id) {
            throw SqlState.SERIALIZATION_FAILURE.error(passed("The name " + name));
        }
    }

    /** Runs a statement under an access that judges each name as the statement resolves it, so no DDL can come in between. */
    <T> T guard(ConnectionAccess access, boolean atBlocksCut, Function<Access, T> statement) {
        conflict = null;
        try {
            return statement.apply(new Guard(access, atBlocksCut));
        } catch (TidewaterException e) {
            throw conflict == null ? e : SqlState.SERIALIZATION_FAILURE.error(passed(conflict));
        }
    }

    private long learn(String name, long id) {
        return ids.computeIfAbsent(name.toLowerCase(Locale.ROOT), _ -> id);
    }

    private static String passed(String subject) {
        return subject + " has passed to another table or view during this block; start a new block";
    }

    private final class Guard extends ConnectionAccess {
        private final boolean atBlocksCut;

        Guard(ConnectionAccess access, boolean atBlocksCut) {
            super(access);
            this.atBlocksCut = atBlocksCut;
        }

        @Override
        public boolean readsAtGivenCut() {
            return atBlocksCut;
        }

        @Override
        public void requireMeaning(String name, long id, String subject) {
            if (learn(name, id) != id) {
                conflict = subject;
                throw new TidewaterException(ErrorCode.INVALID_REQUEST, passed(subject));
            }
        }
    }
}
