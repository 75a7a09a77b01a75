package io.tidewater.objects;

import io.tidewater.objects.cache.DiskCache;
import io.tidewater.objects.s3.StoreClient;
import io.tidewater.objects.s3.StoreSettings;
import io.tidewater.spi.cluster.Cluster;
import io.tidewater.spi.node.NodeContext;
import io.tidewater.spi.node.Setting;
import io.tidewater.spi.objects.ExternalStore;
import io.tidewater.spi.objects.FileCache;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Background;
import java.util.List;
import java.util.stream.Stream;

/** A node's access to the object store, and its cache of files. It starts whether or not the store is up. */
public final class ObjectsPart implements AutoCloseable {
    public static final Setting<Boolean> ALLOW_PLAINTEXT = StoreSettings.ALLOW_PLAINTEXT;

    public static final List<Setting<?>> SETTINGS = Stream.<Setting<?>>concat(
                    StoreSettings.ALL.stream(), DiskCache.SETTINGS.stream())
            .toList();

    private final StoreClient client;
    private final DiskCache cache;
    private final Background background;

    private ObjectsPart(StoreClient client, DiskCache cache, Background background) {
        this.background = background;
        this.client = client;
        this.cache = cache;
    }

    public static ObjectsPart start(NodeContext context) {
        StoreClient client = new StoreClient(
                context.settings(), context.metrics(), context.background().pacer()::awaitTurn);
        try {
            return new ObjectsPart(client, DiskCache.open(context, client.store()), context.background());
        } catch (RuntimeException e) {
            client.close();
            throw e;
        }
    }

    /** Lets the cache keep second copies on the cluster's other nodes, and none of erased tables. */
    public void join(Cluster cluster, String nodeId) {
        cache.shareWith(cluster, nodeId);
        cache.dropErasedTables(background, cluster);
    }

    /** See {@link DiskCache#dropDeleted}. */
    public boolean dropDeletedCopies(long tableId, boolean isPurged) {
        return cache.dropDeleted(tableId, isPurged);
    }

    public ObjectStore store() {
        return client.store();
    }

    public ExternalStore external() {
        return client.external();
    }

    public FileCache cache() {
        return cache;
    }

    @Override
    public void close() {
        client.close();
        cache.close();
    }
}
