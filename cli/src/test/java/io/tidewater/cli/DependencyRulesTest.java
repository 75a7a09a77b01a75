package io.tidewater.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidewater.core.Deadline;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** Which packages may know of which. */
class DependencyRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.tidewater");

    @Test
    void thePartsOfANodeMeetOnlyThroughTheContracts() {
        var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : List.of(
                "core", "spi", "control", "log", "objects", "lake", "query", "server", "client", "bench", "store",
                "check")) {
            layers = layers.layer(module).definedBy("io.tidewater." + module + "..");
        }
        for (String part : List.of("control", "log", "objects", "lake", "query")) {
            layers = layers.whereLayer(part).mayOnlyAccessLayers("core", "spi");
        }
        layers.whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("store")
                .mayNotAccessAnyLayer()
                .whereLayer("check")
                .mayOnlyAccessLayers("core", "client")
                .whereLayer("spi")
                .mayOnlyAccessLayers("core")
                .whereLayer("client")
                .mayOnlyAccessLayers("core")
                .whereLayer("bench")
                .mayOnlyAccessLayers("core", "client")
                .check(CLASSES);
    }

    @Test
    void theServerSeesOnlyEachPartsEntry() {
        noClasses()
                .that()
                .resideInAPackage("io.tidewater.server..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.tidewater\\.(control|log|objects|lake|query)\\.(?!.*Part(\\$.*)?$).*")
                .check(CLASSES);
    }

    @Test
    void subpackagesHaveNoCycles() {
        slices().matching("io.tidewater.(*).(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void eachHeavyLibraryStaysInOnePlace() {
        Map.of(
                        "org.apache.ratis..", "io.tidewater.control..",
                        "software.amazon..", "io.tidewater.objects..",
                        "org.apache.iceberg..", "io.tidewater.lake..",
                        "org.apache.lucene..", "io.tidewater.query.search..",
                        "org.duckdb..", "io.tidewater.query.engine..")
                .forEach((library, home) -> noClasses()
                        .that()
                        // The checker reads the store as an outside engine would.
                        .resideOutsideOfPackages(home, "io.tidewater.check.client..")
                        .should()
                        .dependOnClassesThat()
                        .resideInAPackage(library)
                        .check(CLASSES));
    }

    @Test
    void protocolLogicHasNoClockThreadOrFileOfItsOwn() {
        noClasses()
                .that()
                .resideInAnyPackage(
                        "io.tidewater.log.protocol..",
                        "io.tidewater.log.replica..",
                        "io.tidewater.control.plan..",
                        "io.tidewater.control.state..")
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(Thread.class, ThreadLocalRandom.class, Deadline.class)
                .orShould()
                .dependOnClassesThat()
                .resideInAnyPackage("java.nio.file..", "java.net..")
                .check(CLASSES);
    }
}
