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
import io.tidewater.scan.batch.BatchProtocol;
import io.tidewater.scan.task.Job;
import io.tidewater.spi.node.Codecs;
import io.tidewater.spi.node.GroupMethod;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each stable feature level has a file with a checksum of samples of every message and stored record. See docs/internals/levels.md. */
class FormatsTest {
    /** Records that are stored, or sent inside another's bytes. */
    private static final Map<String, String> RECORDS = Map.ofEntries(
            Map.entry("backup index", "cli.backup.BackupFolder$Index"),
            Map.entry("controller change", "control.state.Change"),
            Map.entry("cluster record", "control.store.ClusterRecord"),
            Map.entry("membership", "control.store.MembershipFile$Content"),
            Map.entry("problem", "core.Problem"),
            Map.entry("piece footer", "derived.piece.Piece$Footer"),
            Map.entry("piece manifest", "derived.store.Manifest"),
            Map.entry("resolved manifest", "derived.resolved.ResolvedManifest"),
            Map.entry("saved version", "lake.catalog.SavedVersion$Content"),
            Map.entry("loans", "lake.format.Loans"),
            Map.entry("pointer", "lake.format.Pointer"),
            Map.entry("root", "lake.format.Root"),
            Map.entry("piece read", "derived.read.PieceRoute$Shape"),
            Map.entry("api key", "server.auth.ApiKey"));

    /** These are laid out by hand. {@code ReleasedDataTest} fails if one changes without its version. */
    private static final Map<String, String> VERSIONS = Map.of(
            "backup", "cli.backup.BackupFolder#FORMAT",
            "batch", "core.batch.ColumnBatch#VERSION",
            "greeting", "core.wire.Hello#NODE_VERSION",
            "log", "log.wal.SegmentHeader#VERSION",
            "parquet writer", "columns.parquet.Footer#WRITER",
            "piece", "derived.piece.PieceFile#FORMAT_VERSION",
            "piece manifest", "derived.store.Manifest#FORMAT",
            "pointer", "lake.format.Pointer#FORMAT",
            "token", "core.TokenText#VERSION",
            "words", "derived.search.Words#RULES_VERSION");

    /** Each node makes its own, so no constant holds it. */
    private static final GroupMethod<BatchProtocol.Request<Job>, BatchProtocol.Task<Long>, BatchProtocol.Response>
            BATCH = BatchProtocol.method(403, "scan.batch", Job.class, Codecs.listOf(Codecs.LONG));

    private record Before(int count, @Nullable String name) {}

    private record Marked(
            int count,
            @Nullable String name,
            @Since(6) @Nullable Long extra) {}

    private record Unmarked(
            int count, @Nullable String name, @Nullable Long extra) {}

    @Test
    void noStableLevelHasChanged() throws IOException, ReflectiveOperationException {
        for (int level = Build.FIRST_LEVEL; level <= Build.STABLE_LEVEL; level++) {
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
            lines.add("record %s: %s".formatted(stored.getKey(), checksum(level, Codec.of(type), type)));
        }
        lines.add(describe(level, BATCH, FormatsTest.class.getDeclaredField("BATCH")));
        for (Map.Entry<String, String> version : VERSIONS.entrySet()) {
            String[] names = version.getValue().split("#", 2);
            Field constant = Class.forName("io.tidewater." + names[0]).getDeclaredField(names[1]);
            constant.setAccessible(true);
            lines.add("version of %s: %s".formatted(version.getKey(), constant.get(null)));
        }
        return lines;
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
        ByteBuf bytes = Unpooled.buffer();
        for (int variant = 0; variant < Samples.VARIANTS; variant++) {
            ((Codec<Object>) codec).encode(new Samples(level, variant, SampleParts.MAKERS).of(type), bytes);
        }
        CRC32C sum = new CRC32C();
        sum.update(bytes.nioBuffer());
        return "%08x".formatted(sum.getValue());
    }
}
