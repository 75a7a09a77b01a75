package io.tidewater.derived.view;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.core.schema.Schema;
import io.tidewater.scan.engine.Engine;
import io.tidewater.spi.table.TableDefinition;
import io.tidewater.spi.table.ViewDefinition;
import io.tidewater.sql.plan.ViewCompiler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ViewLayoutsTest {
    @Test
    @Timeout(120)
    void onlyAFewViewsWaitForAnEngineThatIsStarting() throws InterruptedException {
        CountDownLatch waiting = new CountDownLatch(ViewLayouts.MAX_AT_ONCE);
        CountDownLatch started = new CountDownLatch(1);
        Engine engine = (Engine)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Engine.class}, (_, _, _) -> {
                    if (waiting.getCount() > 0) {
                        waiting.countDown();
                        started.await();
                    }
                    throw new IllegalStateException("It reached the engine");
                });
        ViewLayouts layouts = new ViewLayouts(engine, new ViewCompiler(engine));

        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                for (int number = 1; number <= ViewLayouts.MAX_AT_ONCE; number++) {
                    int id = number;
                    threads.execute(() -> assertThatThrownBy(() -> workOut(layouts, id, 120_000)));
                }
                waiting.await();

                assertThatThrownBy(() -> workOut(layouts, 100, 10)).hasMessageContaining("other views were compiled");
            } finally {
                started.countDown();
            }
        }

        assertThatThrownBy(() -> workOut(layouts, 100, 120_000)).hasMessageContaining("It reached the engine");
    }

    private static void workOut(ViewLayouts layouts, int id, long millis) {
        Schema schema = new Schema(1, List.of(new Column(3, "n", ColumnType.BIGINT, true)), 3);
        ViewDefinition view = new ViewDefinition(id, "v", "SELECT sum(n + %d) AS total FROM t".formatted(id), 1);
        TableDefinition table = new TableDefinition(1, "t", 1, 1, List.of(schema), 0, 0, 0, List.of(view), List.of());
        layouts.of(table, view, Deadline.afterMillis(millis));
    }
}
