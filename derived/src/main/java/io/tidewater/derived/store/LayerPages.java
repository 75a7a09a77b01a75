package io.tidewater.derived.store;

import io.tidewater.core.Checksums;
import io.tidewater.core.Deadline;
import io.tidewater.core.PositionRanges;
import io.tidewater.core.wire.Records;
import io.tidewater.spi.lake.Days;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.task.Threads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a large manifest's layers in objects of their own, so that a save uploads only those that have changed. Each layer has a
 * page for its ranges, and one for each run of its slices. Calls block.
 */
public final class LayerPages {
    /** Layers with no more pieces and ranges than these stay in the manifest. */
    private static final int MAX_INLINE = 512;

    private static final int DAYS_PER_PAGE = 32;

    /** @param days those of its slices, or null for the page with which a layer begins */
    public record Page(String key, @Nullable Days days, int checksum) {}

    /** A page that is in the store, and what it holds: a layer without slices, or slices without a layer. */
    record Known(Page page, Layer content) {}

    /** @param isWhole false if slices had to be given up, since their page is lost */
    record Loaded(List<Layer> layers, List<Known> pages, boolean isWhole) {}

    private final StageId id;
    private final ObjectStore store;

    LayerPages(StageId id, ObjectStore store) {
        this.id = id;
        this.store = store;
    }

    /**
     * Uploads the pages that the store lacks, and returns all. None means that the layers need no pages.
     *
     * @param before the pages of the manifest that this one is to replace. No others are safe from the collector
     */
    List<Known> write(Manifest manifest, List<Known> before, Deadline deadline) {
        List<Layer> layers = manifest.allLayers();
        long size = layers.stream()
                .mapToLong(layer -> layer.ranges().size()
                        + layer.slices().stream()
                                .mapToLong(slice -> 1L + slice.pieces().size())
                                .sum())
                .sum();
        if (size <= MAX_INLINE) {
            return List.of();
        }
        Map<Object, List<Known>> byPlace =
                before.stream().collect(Collectors.groupingBy(known -> placeOf(known.content)));
        List<Layer> contents = layers.stream().flatMap(LayerPages::contentsOf).toList();
        return Threads.inParallel(
                contents,
                content -> byPlace.getOrDefault(placeOf(content), List.of()).stream()
                        .filter(known -> known.content.equals(content))
                        .findAny()
                        .orElseGet(() -> upload(content, manifest.version(), deadline)));
    }

    private static Object placeOf(Layer content) {
        return content.slices().isEmpty() ? content.id() : daysOf(content.slices());
    }

    private static Days daysOf(List<Slice> slices) {
        return slices.getFirst().days().span(slices.getLast().days());
    }

    private static Stream<Layer> contentsOf(Layer layer) {
        Map<Integer, List<Slice>> runs = layer.slices().stream()
                .collect(Collectors.groupingBy(
                        slice -> Math.floorDiv(slice.days().first(), DAYS_PER_PAGE),
                        TreeMap::new,
                        Collectors.toList()));
        return Stream.concat(
                Stream.of(layer.with(List.of())),
                runs.values().stream().map(slices -> new Layer(0, PositionRanges.EMPTY, 0, 0, slices)));
    }

    private Known upload(Layer content, long version, Deadline deadline) {
        byte[] bytes = Records.toBytes(content);
        String key = id.newPageKey(version);
        store.put(key, bytes, deadline);
        return new Known(
                new Page(key, content.slices().isEmpty() ? null : daysOf(content.slices()), Checksums.crc32c(bytes)),
                content);
    }

    /** Empty if a layer's first page is lost or damaged. */
    Optional<Loaded> read(List<Page> pages, Deadline deadline) {
        List<Optional<Layer>> contents = Threads.inParallel(
                pages,
                page -> store.get(page.key, deadline)
                        .map(ObjectStore.Versioned::bytes)
                        .filter(bytes -> Checksums.crc32c(bytes) == page.checksum)
                        .map(bytes -> Records.fromBytes(bytes, Layer.class)));
        List<Layer> layers = new ArrayList<>();
        List<Known> known = new ArrayList<>();
        for (int at = 0; at < pages.size(); at++) {
            Page page = pages.get(at);
            Optional<Layer> content = contents.get(at);
            content.ifPresent(found -> known.add(new Known(page, found)));
            if (page.days != null) {
                List<Slice> slices = content.map(Layer::slices).orElse(List.of(Slice.unplanned(page.days)));
                layers.add(layers.removeLast().with(page.days, slices));
            } else if (content.isPresent()) {
                layers.add(content.get());
            } else {
                return Optional.empty();
            }
        }
        return Optional.of(new Loaded(layers, known, known.size() == pages.size()));
    }
}
