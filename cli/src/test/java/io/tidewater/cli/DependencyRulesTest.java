package io.tidewater.cli;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidewater.core.Deadline;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which packages may know of which. */
class DependencyRulesTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.tidewater");

    private static final Map<String, String> MAY_USE = Map.ofEntries(
            Map.entry("spi", "core"),
            Map.entry("client", "core"),
            Map.entry("bench", "core client"),
            Map.entry("check", "core client"),
            Map.entry("peers", "core spi"),
            Map.entry("control", "core spi"),
            Map.entry("log", "core spi"),
            Map.entry("objects", "core spi"),
            Map.entry("lake", "core spi"),
            Map.entry("cuts", "core spi"),
            Map.entry("columns", "core spi"),
            Map.entry("scan", "core spi columns"),
            Map.entry("sql", "core spi columns scan"),
            Map.entry("derived", "core spi columns scan sql"),
            Map.entry("reads", "core spi columns scan sql"),
            Map.entry("query", "core spi columns scan sql derived reads"));

    @Test
    void thePartsOfANodeMeetOnlyThroughTheContracts() {
        var layers = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : Stream.concat(MAY_USE.keySet().stream(), Stream.of("core", "standin", "server"))
                .toList()) {
            layers = layers.layer(module).definedBy("io.tidewater." + module + "..");
        }
        for (var rule : MAY_USE.entrySet()) {
            layers = layers.whereLayer(rule.getKey())
                    .mayOnlyAccessLayers(rule.getValue().split(" "));
        }
        layers.whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("standin")
                .mayNotAccessAnyLayer()
                .check(CLASSES);
    }

    @Test
    void theServerSeesOnlyEachPartsEntry() {
        noClasses()
                .that()
                .resideInAPackage("io.tidewater.server..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching(
                        "io\\.tidewater\\.(control|log|objects|lake|columns|scan|sql|derived|reads|query)\\.(?!.*Part(\\$.*)?$).*")
                .check(CLASSES);
    }

    @Test
    void noPartOfANodeSizesItselfByTheHeap() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.tidewater.cli..", "io.tidewater.bench..")
                .and()
                .haveNameNotMatching(".*\\.(server\\.Node|server\\.NodeSettings|spi\\.node\\.Heap\\$1)")
                .should()
                .accessTargetWhere(target(name("maxMemory")))
                .because("MemoryPlan can count only a MemoryShare")
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.tidewater.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void eachHeavyLibraryStaysInOnePlace() {
        Map.of(
                        "org.apache.ratis..", "io.tidewater.control..",
                        "software.amazon..", "io.tidewater.objects..",
                        "org.apache.iceberg..", "io.tidewater.lake..",
                        "org.apache.lucene..", "io.tidewater.derived.search..",
                        "org.duckdb..", "io.tidewater.scan.engine..")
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
