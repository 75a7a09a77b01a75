package io.tidewater.spi.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryPlanTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @ValueSource(longs = {364, 384, 512, 1024, 1280, 4096, 1 << 20})
    void theDefaultsFitWithThreeEighthsAsHeap(long mebibytes) {
        MemoryPlan plan = plan(mebibytes, "0");

        plan.checkFits(mebibytes * MIB / 8 * 3);
        assertThat(plan.sqlBytes() == mebibytes * MIB / 4).isEqualTo(mebibytes >= 4096);
    }

    @Test
    void aRefusalNamesASettingThatFits() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> plan(4096, "2GiB").checkFits(1536 * MIB))
                .withMessageEndingWith("lower query.memory_bytes to 1024MiB");
        plan(4096, "1024MiB").checkFits(1536 * MIB);
    }

    @Test
    void aSmallHeapOrNodeIsRefused() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> plan(8192, "0").checkFits(1024 * MIB))
                .withMessageContaining("-Xmx");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> plan(360, "0").checkFits(1024 * MIB))
                .withMessageEndingWith("Raise node.memory");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 64, 300, 512})
    void theDefaultHeapHoldsDeadRowsManifestsAndAllTheDefinitionsThatAreAllowed(long definitionMebibytes) {
        long node = 4096 * MIB;
        long definitions = definitionMebibytes * MIB;
        List<MemoryShare> others = Arrays.stream(MemoryShare.values())
                .filter(share -> share.place() == MemoryShare.Place.HEAP && share != MemoryShare.DEFINITIONS)
                .toList();

        assertThat(others).contains(MemoryShare.RESOLVERS, MemoryShare.MANIFESTS);
        assertThat(definitions
                        + others.stream()
                                .mapToLong(share -> share.of(node, definitions))
                                .sum())
                .isLessThanOrEqualTo(node / 8 * 3);
    }

    private static MemoryPlan plan(long mebibytes, String sql) {
        return MemoryPlan.of(mebibytes * MIB, new Settings(Map.of("query.memory_bytes", sql)));
    }
}
