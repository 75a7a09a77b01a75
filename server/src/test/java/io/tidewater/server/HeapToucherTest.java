package io.tidewater.server;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class HeapToucherTest {
    @Test
    void theJvmNamesAllOfG1sHeapAndNoOtherCollectors() {
        boolean isG1 = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .anyMatch(collector -> collector.getName().startsWith("G1"));

        assertThat(HeapToucher.findHeap().map(heap -> heap.to() - heap.from()))
                .isEqualTo(isG1 ? Optional.of(Runtime.getRuntime().maxMemory()) : Optional.empty());
    }

    @Test
    void touchingChangesNoByte() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = arena.allocate(5 << 20, 64 << 10).fill((byte) 7);
            long[] before = memory.toArray(JAVA_LONG);

            HeapToucher.touch(new HeapToucher.Range(memory.address(), memory.address() + memory.byteSize()));

            assertThat(memory.toArray(JAVA_LONG)).isEqualTo(before);
        }
    }
}
