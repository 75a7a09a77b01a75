package io.tidewater.sim.edits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/** The object store, with one table's pointer and its edits' files. A request takes about 50 ms. */
final class Store {
    final Set<Edit.File> files = new LinkedHashSet<>();
    Version pointer;
    boolean isDown;

    private final Network network;

    Store(Network network, Version first) {
        this.network = network;
        pointer = first;
        first.edits().forEach(edit -> files.add(edit.file()));
    }

    /** Makes the change, and answers with the version that the pointer then names. */
    void request(Runnable change, Consumer<Version> then) {
        network.after(
                30 + network.random.nextInt(40),
                () -> network.send(() -> {
                    if (!isDown) {
                        change.run();
                        Version seen = pointer;
                        network.send(() -> then.accept(seen));
                    }
                }));
    }

    void read(Consumer<Version> then) {
        request(() -> {}, then);
    }

    @SuppressWarnings("ReferenceEquality") // An ETag names one object.
    void replace(Version expected, Version next, Consumer<Version> then) {
        request(() -> pointer = pointer == expected ? next : pointer, then);
    }

    void checkFiles() {
        assertThat(pointer.edits().stream().allMatch(edit -> files.contains(edit.file())))
                .as("COMMITTED_FILES_STAY")
                .isTrue();
    }
}
