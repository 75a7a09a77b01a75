package io.tidewater.spi.sql;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What one caller may do. */
public interface Access {
    Access ALL = (_, _) -> true;

    enum Right {
        READ,
        WRITE,
        DELETE,
        ERASE,
        ADMIN
    }

    /** Views and indexes go by their table's name. The empty name stands for the cluster as a whole. */
    boolean allows(Right right, String table);

    /** For a table that is at hand, whose name may meanwhile have passed to another. */
    default boolean allows(Right right, TableDefinition table) {
        return allows(right, table.name());
    }

    /** Whether it may read the view with this ID, whatever its rights on the tables behind it. */
    default boolean allowsView(long viewId) {
        return false;
    }

    /** Whether a request's {@code at} is a cut that the node chose, as for a PostgreSQL block, and not the caller. */
    default boolean readsAtGivenCut() {
        return false;
    }

    default void require(Right right, String table) {
        if (!allows(right, table)) {
            throw refusal(right, table.isEmpty() ? "the cluster" : table);
        }
    }

    default void require(Right right, TableDefinition table) {
        require(right, table, table.name());
    }

    /** For a caller that has reached the table through a view or a token, and must not learn its name from the refusal. */
    default void require(Right right, TableDefinition table, String subject) {
        if (!allows(right, table)) {
            throw refusal(right, subject);
        }
    }

    /** Fails with UNAUTHENTICATED once the caller's key is revoked, and with UNAVAILABLE while the node has no lease. */
    default void requireValid() {}

    /** Likewise, for a read that is under way. A caller that has no key to revoke needs no lease for that. */
    default void requireUnrevoked() {}

    /** Fails if this name must stand for another table or view than the one with this ID, as it can in a PostgreSQL block. */
    default void requireMeaning(String name, long id) {
        requireMeaning(name, id, "The name " + name);
    }

    /** For a name that the caller must not learn from the refusal. */
    default void requireMeaning(String name, long id, String subject) {}

    /** What {@code now()} gives in a statement that begins at this moment. A PostgreSQL transaction keeps one value. */
    default Instant clockAt(Instant start) {
        return start;
    }

    /** Whose producers the caller's are. See {@code ProducerNames}. */
    default String principal() {
        return "";
    }

    /** Equal for the calls that share one turn in the queues of reads. */
    default Object caller() {
        return this;
    }

    /** Equal for the statements of one PostgreSQL connection, whose client cannot read one result while it waits for the next. */
    default @Nullable Object connection() {
        return null;
    }

    /** The same rights, for a {@link #caller} that is told by its key and this origin. */
    default Access from(Origin origin) {
        return this;
    }

    default QueryQuota quota() {
        return QueryQuota.UNLIMITED;
    }

    /** False only inside a warm-up's private cluster, whose definitions are no user's doing. */
    default boolean isAudited() {
        return true;
    }

    /** The principal, as people know it. The admin key is admin, and so is everyone in a cluster without keys. */
    default String who() {
        return principal().isEmpty() ? "admin" : principal();
    }

    private TidewaterException refusal(Right right, String subject) {
        requireValid();
        return new TidewaterException(
                ErrorCode.FORBIDDEN,
                "This key has no %s right on %s".formatted(right.name().toLowerCase(Locale.ROOT), subject));
    }
}
