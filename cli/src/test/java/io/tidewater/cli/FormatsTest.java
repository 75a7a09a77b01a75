package io.tidewater.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Build;
import io.tidewater.core.Since;
import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Method;
import io.tidewater.log.replica.LogRecord;
import io.tidewater.scan.batch.BatchProtocol;
import io.tidewater.scan.task.ScanSpec;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each stable feature level has a file with a checksum of samples of every message and stored record. See docs/internals/levels.md. */
class FormatsTest {
    /** Records that are stored, or sent inside another's bytes. */
    private static final Map<String, String> RECORDS = Map.ofEntries(
            Map.entry("backlog copy's label", "scan.worker.CopyFolder$Label"),
            Map.entry("erasure condition", "spi.lake.ErasureCondition"),
            Map.entry("backup index", "cli.backup.BackupFolder$Index"),
            Map.entry("controller change", "control.state.StateDelta"),
            Map.entry("cluster record", "control.store.ClusterRecord"),
            Map.entry("membership", "control.store.MembershipFile$Content"),
            Map.entry("placement", "control.link.PlacementFile$Content"),
            Map.entry("problem", "core.Problem"),
            Map.entry("piece footer", "derived.piece.Piece$Footer"),
            Map.entry("piece manifest", "derived.store.Manifest"),
            Map.entry("resolved manifest", "derived.resolved.ResolvedManifest"),
            Map.entry("saved version", "lake.catalog.SavedVersion$Content"),
            Map.entry("loans", "lake.format.ReaderLeases"),
            Map.entry("pointer", "lake.format.Pointer"),
            Map.entry("publication", "lake.format.Publication"),
            Map.entry("root", "lake.format.Root"),
            Map.entry("piece read", "derived.read.PieceRoute$Shape"),
            Map.entry("api key", "server.auth.ApiKey"));

    /** The codecs of methods that no constant holds. */
    private static final Map<String, String> CODECS = Map.of(
            "batched files", "scan.coordinator.ScanSource#FILES",
            "fan-out calls", "peers.fanout.FanoutProtocol#BUNDLE",
            "fan-out reply", "peers.fanout.FanoutProtocol#REPLY");

    /** The Java methods that lay out stored bytes by hand. */
    private static final Map<String, String> LAYOUTS = Map.of(
            "durable note", "log.replica.DurableNote#encode",
            "log entry", "log.wal.Segment#descriptor",
            "log record", "log.replica.LogRecord#head",
            "log segment", "log.wal.SegmentHeader#encode",
            "log snapshot", "log.replica.ReplicaSnapshot#encode",
            "packed boundary", "spi.table.PackedBoundary#encode",
            "producer state", "lake.format.StateCodec#encode",
            "shelf", "log.replica.ProducerPage#head",
            "side file", "lake.format.SideFile#wrap");

    /** An earlier build refuses or discards what has a later version. */
    private static final Map<String, String> VERSIONS = Map.ofEntries(
            Map.entry("backup", "cli.backup.BackupFolder#FORMAT"),
            Map.entry("batch", "core.batch.ColumnBatch#VERSION"),
            Map.entry("greeting", "core.wire.Hello#NODE_VERSION"),
            Map.entry("log", "log.wal.SegmentHeader#VERSION"),
            Map.entry("parquet writer", "columns.parquet.Footer#WRITER"),
            Map.entry("piece manifest", "derived.store.Manifest#FORMAT"),
            Map.entry("piece", "derived.piece.PieceFile#FORMAT_VERSION"),
            Map.entry("pointer", "lake.format.Pointer#FORMAT"),
            Map.entry("resolved manifest", "derived.resolved.ResolvedManifest#FORMAT"),
            Map.entry("resolved rows", "derived.resolved.PackedRows#VERSION"),
            Map.entry("token", "core.TokenText#VERSION"),
            Map.entry("words", "derived.search.WordTokenizer#RULES_VERSION"));

    /** Each node makes its own, so no constant holds it. */
    private static final GroupMethod<BatchProtocol.Request<ScanSpec>, BatchProtocol.Task<Long>, BatchProtocol.Response>
            BATCH = BatchProtocol.method(403, "scan.batch", ScanSpec.class, Codecs.listOf(Codecs.LONG));

    private record Before(int count, @Nullable String name) {}

    private record Marked(
            int count,
            @Nullable String name,
            @Since(6) @Nullable Long extra) {}

    private record Unmarked(
            int count, @Nullable String name, @Nullable Long extra) {}

    @Test
    void noStableLevelHasChanged() throws IOException, ReflectiveOperationException {
        for (int level = Build.FIRST_LEVEL; level <= Build.RELEASED_LEVEL; level++) {
            String name = "level-%d.txt".formatted(level);
            Path now = Files.write(Path.of("target", name), describe(level));
            assertThat(now)
                    .as("Mark what is new with @Since, and use it only from that level on")
                    .hasSameTextualContentAs(Path.of("src/test/formats", name), UTF_8);
        }
    }

    @Test
    void onlyAMarkedComponentLeavesItsLevelAsItWas() {
        String before = checksum(5, Codec.of(Before.class), Before.class);

        assertThat(checksum(5, Codec.of(Marked.class), Marked.class)).isEqualTo(before);
        assertThat(checksum(6, Codec.of(Marked.class), Marked.class)).isNotEqualTo(before);
        assertThat(checksum(5, Codec.of(Unmarked.class), Unmarked.class)).isNotEqualTo(before);
    }

    private static SortedSet<String> describe(int level) throws ReflectiveOperationException {
        SortedSet<String> lines = new TreeSet<>();
        for (Field field : methods()) {
            if (Samples.isAt(level, field)) {
                field.setAccessible(true);
                lines.add(describe(level, field.get(null), field));
            }
        }
        for (Map.Entry<String, String> stored : RECORDS.entrySet()) {
            Class<?> type = Class.forName("io.tidewater." + stored.getValue());
            if (Samples.isAt(level, type)) {
                lines.add("record %s: %s".formatted(stored.getKey(), checksum(level, Codec.of(type), type)));
            }
        }
        lines.add(describe(level, BATCH, FormatsTest.class.getDeclaredField("BATCH")));
        for (Map.Entry<String, String> version : VERSIONS.entrySet()) {
            Field constant = find(version.getValue(), Class::getDeclaredFields);
            lines.add("version of %s: %s".formatted(version.getKey(), constant.get(null)));
        }
        for (Map.Entry<String, String> codec : CODECS.entrySet()) {
            Field constant = find(codec.getValue(), Class::getDeclaredFields);
            Type type = ((ParameterizedType) constant.getGenericType()).getActualTypeArguments()[0];
            lines.add("codec %s: %s".formatted(codec.getKey(), checksum(level, (Codec<?>) constant.get(null), type)));
        }
        for (Map.Entry<String, String> layout : LAYOUTS.entrySet()) {
            java.lang.reflect.Method method = find(layout.getValue(), Class::getDeclaredMethods);
            if (Samples.isAt(level, method.getDeclaringClass())) {
                lines.add("layout %s: %s".formatted(layout.getKey(), checksumOfLayout(level, method)));
            }
        }
        return lines;
    }

    private static <T extends AccessibleObject & Member> T find(String path, Function<Class<?>, T[]> members)
            throws ClassNotFoundException {
        String[] names = path.split("#", 2);
        List<T> found = Arrays.stream(members.apply(Class.forName("io.tidewater." + names[0])))
                .filter(member -> member.getName().equals(names[1]))
                .toList();
        assertThat(found).as(path).hasSize(1);
        found.getFirst().setAccessible(true);
        return found.getFirst();
    }

    private static String describe(int level, Object any, Field declared) {
        Type[] types = ((ParameterizedType) declared.getGenericType()).getActualTypeArguments();
        if (any instanceof Method<?, ?> method) {
            return "method %03d %s %s: %s %s"
                    .formatted(
                            method.id(),
                            method.lane(),
                            method.reach(),
                            checksum(level, method.request(), types[0]),
                            checksum(level, method.response().forAnswers(), types[1]));
        }
        GroupMethod<?, ?, ?> method = (GroupMethod<?, ?, ?>) any;
        return "group method %03d %s: %s %s %s"
                .formatted(
                        method.id(),
                        method.lane(),
                        checksum(level, method.common(), types[0]),
                        checksum(level, method.part(), types[1]),
                        checksum(level, method.answer(), types[2]));
    }

    private static List<Field> methods() {
        return new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                        .withImportOption(location -> !location.contains("-tests.jar"))
                        .importPackages("io.tidewater")
                        .stream()
                        .flatMap(type -> type.getFields().stream())
                        .filter(field -> field.getModifiers().contains(JavaModifier.STATIC)
                                && (field.getRawType().isEquivalentTo(Method.class)
                                        || field.getRawType().isEquivalentTo(GroupMethod.class)))
                        .map(JavaField::reflect)
                        .toList();
    }

    @SuppressWarnings("unchecked")
    private static String checksum(int level, Codec<?> codec, Type type) {
        return checksum(level, (samples, out) -> ((Codec<Object>) codec).encode(samples.of(type), out));
    }

    private static String checksumOfLayout(int level, java.lang.reflect.Method layout) {
        return checksum(level, (samples, out) -> {
            Object owner = Modifier.isStatic(layout.getModifiers()) ? null : samples.of(layout.getDeclaringClass());
            Object[] arguments = Arrays.stream(layout.getGenericParameterTypes())
                    .map(samples::of)
                    .toArray();
            try {
                switch (layout.invoke(owner, arguments)) {
                    case byte[] bytes -> out.writeBytes(bytes);
                    case MemorySegment bytes -> out.writeBytes(bytes.asByteBuffer());
                    case LogRecord(MemorySegment bytes) -> out.writeBytes(bytes.asByteBuffer());
                    case Object number -> out.writeInt((Integer) number);
                }
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException("No sample of " + layout, e);
            }
        });
    }

    private static String checksum(int level, BiConsumer<Samples, ByteBuf> writer) {
        ByteBuf bytes = Unpooled.buffer();
        Samples.forEachVariant(level, SampleParts.MAKERS, samples -> writer.accept(samples, bytes));
        CRC32C sum = new CRC32C();
        sum.update(bytes.nioBuffer());
        return "%08x".formatted(sum.getValue());
    }
}
