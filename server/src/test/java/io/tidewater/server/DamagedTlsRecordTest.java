package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tidewater.core.wire.ConnectionLimiter;
import io.tidewater.core.wire.Tls;
import io.tidewater.server.auth.Certificates;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import javax.crypto.AEADBadTagException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections share pooled memory, and one that gets a damaged TLS record changes nothing of the others'. */
class DamagedTlsRecordTest {
    private final ByteBufAllocator pool = new PooledByteBufAllocator(true);
    private final EmbeddedChannel server = new EmbeddedChannel();
    private final EmbeddedChannel caller = new EmbeddedChannel();

    @BeforeEach
    void shakeHands(@TempDir Path folder) throws IOException {
        Certificates issued = Certificates.issue(List.of("127.0.0.1"));
        Path certificate = Files.writeString(folder.resolve("node.pem"), issued.certificate());
        Path key = Files.writeString(folder.resolve("node.key"), issued.privateKey());
        Path authority = Files.writeString(folder.resolve("ca.pem"), issued.authority());
        new ConnectionLimiter(Tls.serving(certificate, key), 1, Long.MAX_VALUE).enter(server);
        caller.pipeline()
                .addLast(
                        Tls.calling(Tls.trusting(authority), pool, InetSocketAddress.createUnresolved("127.0.0.1", 1)));
        while (!caller.outboundMessages().isEmpty()) {
            server.writeInbound(sentBy(caller));
            caller.writeInbound(sentBy(server));
        }
    }

    @AfterEach
    void close() {
        server.finishAndReleaseAll();
        caller.finishAndReleaseAll();
    }

    @Test
    void onANode() {
        damageARecord(caller, server);
    }

    @Test
    void onACaller() {
        damageARecord(server, caller);
    }

    private void damageARecord(EmbeddedChannel from, EmbeddedChannel to) {
        byte[] rows = new byte[1_000];
        Arrays.fill(rows, (byte) 7);
        ByteBuf anotherClients = pool.directBuffer(rows.length).writeBytes(rows);
        from.writeOutbound(Unpooled.wrappedBuffer(new byte[10_000]));
        ByteBuf record = sentBy(from);
        record.setByte(100, ~record.getByte(100));

        assertThatThrownBy(() -> to.writeInbound(record)).hasRootCauseInstanceOf(AEADBadTagException.class);

        assertThat(ByteBufUtil.getBytes(anotherClients)).isEqualTo(rows);
        anotherClients.release();
    }

    /** All that a channel has written, as a socket's read gives it. */
    private ByteBuf sentBy(EmbeddedChannel channel) {
        ByteBuf read = pool.directBuffer(32 << 10);
        for (ByteBuf part; (part = channel.readOutbound()) != null; part.release()) {
            read.writeBytes(part);
        }
        return read;
    }
}
