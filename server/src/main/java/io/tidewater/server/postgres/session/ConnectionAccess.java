package io.tidewater.server.postgres.session;

import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.QueryQuota;
import io.tidewater.spi.table.TableDefinition;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** A login's access, for the statements of one connection. */
class ConnectionAccess implements Access {
    private final Access access;
    private final Object connection;

    /** The connection's transaction's time, which is null until a statement has read the clock. */
    private final AtomicReference<@Nullable Instant> clock;

    ConnectionAccess(ConnectionAccess same) {
        this(same.access, same.connection, same.clock);
    }

    ConnectionAccess(Access access, Object connection, AtomicReference<@Nullable Instant> clock) {
        this.clock = clock;
        this.access = access;
        this.connection = connection;
    }

    @Override
    public boolean allows(Right right, String table) {
        return access.allows(right, table);
    }

    @Override
    public boolean allows(Right right, TableDefinition table) {
        return access.allows(right, table);
    }

    @Override
    public boolean allowsView(long viewId) {
        return access.allowsView(viewId);
    }

    @Override
    public void requireValid() {
        access.requireValid();
    }

    @Override
    public void requireUnrevoked() {
        access.requireUnrevoked();
    }

    @Override
    public Instant clockAt(Instant start) {
        return Objects.requireNonNullElse(clock.compareAndExchange(null, start), start);
    }

    @Override
    public Object caller() {
        return access.caller();
    }

    @Override
    public Object connection() {
        return connection;
    }

    @Override
    public QueryQuota quota() {
        return access.quota();
    }

    @Override
    public String principal() {
        return access.principal();
    }

    @Override
    public boolean isAudited() {
        return access.isAudited();
    }
}
