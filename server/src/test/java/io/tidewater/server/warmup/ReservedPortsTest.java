package io.tidewater.server.warmup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.wire.Network;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;

class ReservedPortsTest {
    @Test
    void aPortIsKeptFromClientsBeforeItsServerStartsAndWhileThatRestarts() throws IOException {
        try (ReservedPorts ports = new ReservedPorts();
                Network network = new Network("test", 1)) {
            InetSocketAddress last = new InetSocketAddress("127.0.0.1", ports.reserve(3) + 2);
            for (int run = 0; run < 2; run++) {
                try (Socket client = new Socket()) {
                    assertThatThrownBy(() -> client.bind(last)).isInstanceOf(BindException.class);
                }
                network.listen(last, _ -> {}).close().syncUninterruptibly();
            }
        }
    }
}
