package io.tidewater.reads.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.GlobalEventExecutor;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.schema.Column;
import io.tidewater.core.schema.ColumnType;
import io.tidewater.reads.rows.RowsByKey;
import io.tidewater.reads.rows.Subject;
import io.tidewater.spi.node.Peers;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MirrorCopierTest {
    @ParameterizedTest
    @CsvSource({"OVERLOADED, 2, true", "TIMEOUT, 2, true", "TIMEOUT, 3, false", "UNAVAILABLE, 1, false"})
    void itWaitsAWhileForALastDonorThatIsBusyOrSlowButNotForOneThatIsGone(
            ErrorCode code, int failures, boolean copies) {
        EncodedSubject encodedSubject = EncodedSubject.of(
                new Subject(1, 1, 0, null, List.of(new Column(3, "k", ColumnType.BIGINT, true)), 0, -1, 0, 1));
        MirrorCopySource.Update all =
                new MirrorCopySource.Update(new MirrorCopySource.Place(1, 0, RowsByKey.PARTS), List.of(), new byte[0]);
        AtomicInteger calls = new AtomicInteger();
        Peers peers = (Peers) Proxy.newProxyInstance(
                Peers.class.getClassLoader(),
                new Class<?>[] {Peers.class},
                (_, _, _) -> calls.getAndIncrement() < failures
                        ? CompletableFuture.failedFuture(new TidewaterException(code, "Not now"))
                        : CompletableFuture.completedFuture(
                                new MirrorProtocol.Given(new MirrorProtocol.Step(all, new long[1], 0, 0), 0)));

        MirrorCopier copy = new MirrorCopier(
                peers,
                GlobalEventExecutor.INSTANCE,
                new MirrorProtocol.Pull(encodedSubject, 1, 0),
                List.of("twin"),
                null,
                1 << 20);

        assertThat(copy.start().join().copied() != null).isEqualTo(copies);
    }
}
