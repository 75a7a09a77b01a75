package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.resolver.AddressResolver;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class NameLookupsTest {
    @Test
    void aNameIsLookedUpOnlyByAConnectionToIt() throws IOException {
        try (Network network = new Network("test", 1);
                ServerSocket server = new ServerSocket(0, 1, InetAddress.getByName("localhost"))) {
            InetSocketAddress address = Network.parseAddress("localhost:" + server.getLocalPort());
            assertThat(address.isUnresolved()).isTrue();

            try (Connection _ = new Connection(network, address, Hello.ofClient(null));
                    Socket caller = server.accept()) {
                assertThat(caller.getInputStream().read()).isNotNegative();
            }
        }
    }

    @Test
    void aSlowLookupHoldsUpNoOther() throws InterruptedException {
        CompletableFuture<Void> givenUp = new CompletableFuture<>();
        try (Network network = new Network("test", 1);
                NameLookups names = new NameLookups(host -> {
                    if (host.equals("dead")) {
                        givenUp.join();
                        throw new UnknownHostException(host);
                    }
                    return new InetAddress[] {InetAddress.getLoopbackAddress()};
                })) {
            AddressResolver<InetSocketAddress> resolver =
                    names.getResolver(network.loops().next());

            Future<InetSocketAddress> dead = resolver.resolve(Network.parseAddress("dead:1"));
            Future<InetSocketAddress> alive = resolver.resolve(Network.parseAddress("alive:1"));

            assertThat(alive.await().getNow().getAddress().isLoopbackAddress()).isTrue();
            assertThat(dead.isDone()).isFalse();
            givenUp.complete(null);
            assertThat(dead.await().cause()).hasRootCauseInstanceOf(UnknownHostException.class);
        }
    }
}
