package io.tidewater.cli.local;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The content of {@code cluster.json}: the process last started for the store and for each node. */
public record ProcessList(List<NodeEntry> nodes, @Nullable StoreEntry store) {
    static final ProcessList EMPTY = new ProcessList(List.of(), null);

    public record NodeEntry(
            String id,
            long pid,
            String dir,
            String http,
            @JsonProperty("native") String nativeAddress,
            String postgres) {}

    public record StoreEntry(long pid, String url, String bucket, String accessKey, String secretKey) {
        @Override
        public String toString() {
            return url;
        }
    }

    public Optional<NodeEntry> node(String id) {
        return nodes.stream().filter(node -> node.id().equals(id)).findFirst();
    }

    Optional<Long> pidOf(String name) {
        return name.equals(LocalCluster.STORE)
                ? Optional.ofNullable(store).map(StoreEntry::pid)
                : node(name).map(NodeEntry::pid);
    }

    ProcessList with(NodeEntry started) {
        List<NodeEntry> all = Stream.concat(
                        nodes.stream().filter(node -> !node.id().equals(started.id())), Stream.of(started))
                .sorted(Comparator.comparingInt((NodeEntry node) -> node.id().length())
                        .thenComparing(NodeEntry::id))
                .toList();
        return new ProcessList(all, store);
    }
}
