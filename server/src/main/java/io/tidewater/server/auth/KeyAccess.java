package io.tidewater.server.auth;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.sql.Access;
import io.tidewater.spi.sql.Access.Right;
import io.tidewater.spi.sql.Origin;
import io.tidewater.spi.sql.QueryQuota;
import io.tidewater.spi.table.TableDefinition;
import java.util.List;

/** The rights of one key. It looks the key up at every check, so a revocation reaches connections that are open. */
final class KeyAccess implements Access {
    /** Keys of this principal share the producers of the admin key, and those from before the cluster had keys. */
    private static final String ADMIN_PRINCIPAL = "admin";

    private final KeyRing ring;
    private final ApiKey key;
    private final String principal;
    private final QueryQuota quota;
    private final Object caller;

    KeyAccess(KeyRing ring, ApiKey key) {
        this(ring, key, new Object());
    }

    private KeyAccess(KeyRing ring, ApiKey key, Object caller) {
        this.caller = caller;
        this.ring = ring;
        this.key = key;
        this.quota = ring.quotaOf(key);
        this.principal = key.principal().equals(ADMIN_PRINCIPAL) ? "" : key.principal();
    }

    @Override
    public boolean allows(Right right, String table) {
        return allows(
                right,
                ring.cluster()
                        .state()
                        .findTable(table)
                        .map(found -> found.definition().id())
                        .orElse(Grants.ALL_TABLES));
    }

    @Override
    public boolean allows(Right right, TableDefinition table) {
        return allows(right, table.id());
    }

    private boolean allows(Right right, long tableId) {
        return key.grants().allow(right, tableId) && !isRevoked();
    }

    @Override
    public boolean allowsView(long viewId) {
        return key.grants().read().contains(viewId) && !isRevoked();
    }

    boolean isRevoked() {
        return ring.find(key.id()) == null;
    }

    @Override
    public void requireValid() {
        ring.cluster().requireLease();
        if (isRevoked()) {
            throw new TidewaterException(ErrorCode.UNAUTHENTICATED, "This API key has been revoked");
        }
    }

    @Override
    public void requireUnrevoked() {
        requireValid();
    }

    @Override
    public Object caller() {
        return caller;
    }

    @Override
    public Access from(Origin origin) {
        return new KeyAccess(ring, key, List.of(key.id(), origin));
    }

    @Override
    public QueryQuota quota() {
        return quota;
    }

    @Override
    public String principal() {
        return principal;
    }
}
