package io.tidewater.client;

import io.netty.handler.ssl.SslContext;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.core.protocol.ClientProtocol;
import io.tidewater.core.protocol.KafkaOffset;
import io.tidewater.core.protocol.KafkaToken;
import io.tidewater.core.protocol.NodeUsage;
import io.tidewater.core.protocol.ProducerSequence;
import io.tidewater.core.protocol.TableRoute;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Hello;
import io.tidewater.core.wire.Network;
import io.tidewater.core.wire.Tls;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a cluster. Make one and share it: any thread may call. Failures are {@link TidewaterException}s.
 *
 * {@snippet :
 * try (TidewaterClient client = TidewaterClient.connect("127.0.0.1:7402");
 *         Producer producer = client.table("readings").producer("gateway-7")) {
 *     producer.add(42L, Instant.now(), 7, 1_250L);
 *     Token token = producer.flush().join();
 *     client.query(Query.of("SELECT * FROM readings WHERE meter_id = $1", 42).after(token))
 *             .forEach(System.out::println);
 * }
 * }
 */
public final class TidewaterClient implements AutoCloseable {
    private final Session session;
    private final Nodes nodes;

    private TidewaterClient(Session session) {
        this.session = session;
        this.nodes = session.nodes();
    }

    /** A client with the default settings. See {@link #builder}. */
    public static TidewaterClient connect(String... addresses) {
        return builder(List.of(addresses)).build();
    }

    /** Takes the native {@code host:port} of one or more nodes. The client learns the others from them. */
    public static Builder builder(List<String> addresses) {
        return new Builder(addresses);
    }

    public Table table(String name) {
        TableRoute.Request request = new TableRoute.Request(name, null, 0);
        return new Table(
                Blocking.await(nodes.call(ClientProtocol.ROUTE, _ -> request, Nodes.Retry.IMPATIENTLY)), session);
    }

    public QueryResult query(String sql, @Nullable Object... params) {
        return query(Query.of(sql, params));
    }

    /** Runs any statement, and returns with its first rows. */
    public QueryResult query(Query query) {
        return Blocking.await(queryAsync(query));
    }

    /** A read, or a statement that takes effect {@linkplain Query#once once}, is retried until its timeout. Any other is retried only if it is known to have had no effect. */
    public CompletableFuture<QueryResult> queryAsync(Query query) {
        Duration timeout = query.timeoutOr(nodes.timeout());
        ProducerSequence sequence = query.sequence();
        if (sequence != null) {
            return session.onceCalls().run(query, sequence, timeout);
        }
        return query.onlyReads()
                ? session.anyReader().read(query, timeout)
                : nodes.call(ClientProtocol.QUERY, query::toRequest, Nodes.Retry.IF_REFUSED, timeout)
                        .thenApply(first -> nodes.resultOf(first.value(), first.address(), timeout));
    }

    /** Waits with the client's timeout. */
    public CompletableFuture<Void> whenReached(String stage, List<Token> tokens) {
        return whenReached(stage, tokens, nodes.timeout());
    }

    /**
     * Completes when a stage has passed every position in the tokens.
     *
     * @param stage {@code accepted}, {@code replicated}, {@code queryable}, {@code durable}, {@code view:NAME} or
     *     {@code index:NAME}
     */
    public CompletableFuture<Void> whenReached(String stage, List<Token> tokens, Duration timeout) {
        return nodes.whenReached(stage, List.copyOf(tokens), timeout);
    }

    /**
     * Completes, within the client's timeout, when the Kafka sink has written a record to the table. The token covers its row,
     * and may cover later ones.
     */
    public CompletableFuture<KafkaToken> kafkaToken(String table, KafkaOffset record) {
        return nodes.call(
                        ClientProtocol.KAFKA_TOKEN,
                        millis -> new KafkaOffset.Request(table, record, millis),
                        Nodes.Retry.ALWAYS)
                .thenApply(KafkaToken::parse);
    }

    /** The CPU time and memory of each node that answers. */
    public List<NodeUsage> usage() {
        return Blocking.await(nodes.call(ClientProtocol.USAGE, _ -> Empty.VALUE, Nodes.Retry.ALWAYS))
                .nodes();
    }

    /** Closes the producers that are open or still closing, which waits for their rows, and throws if any of them failed. */
    @Override
    public void close() {
        try (session) {
            List<Producer> open = List.copyOf(session.producers());
            open.forEach(Producer::beginClosing);
            TidewaterException first = null;
            for (Producer producer : open) {
                try {
                    producer.close();
                } catch (TidewaterException e) {
                    first = first == null ? e : first;
                }
            }
            if (first != null) {
                throw first;
            }
        }
    }

    /** A client's settings. */
    public static final class Builder {
        private final List<String> addresses;
        private @Nullable String key;
        private @Nullable SslContext tls;
        private Duration timeout = Duration.ofSeconds(30);
        private long bufferBytes = 64 << 20;
        private int threads = 1;

        private Builder(List<String> addresses) {
            require(!addresses.isEmpty(), "Give the address of at least one node");
            addresses.forEach(Network::parseAddress);
            this.addresses = List.copyOf(addresses);
        }

        /** The API key. A cluster on loopback needs none. */
        public Builder key(@Nullable String value) {
            key = value;
            return this;
        }

        /** Uses TLS and verifies host names, with the authorities in a PEM file or, for null, the JDK's. */
        public Builder tls(@Nullable Path caFile) {
            tls = Tls.trusting(caFile);
            return this;
        }

        /** How long a query, wait or other call may take, retries included. The default is 30 s. */
        public Builder timeout(Duration value) {
            require(value.isPositive(), "The timeout must be positive");
            timeout = value;
            return this;
        }

        /** How much all producers together may hold before their callers wait. The default is 64 MiB. */
        public Builder bufferBytes(long value) {
            require(value > 0, "bufferBytes must be positive");
            bufferBytes = value;
            return this;
        }

        /** How many threads carry writes, and how many carry reads. The default is 1. */
        public Builder threads(int value) {
            require(value > 0, "There must be at least one thread");
            threads = value;
            return this;
        }

        /** Connections are opened when they are first needed. */
        public TidewaterClient build() {
            return new TidewaterClient(new Session(addresses, Hello.ofClient(key), tls, threads, bufferBytes, timeout));
        }

        private static void require(boolean holds, String otherwise) {
            if (!holds) {
                throw new IllegalArgumentException(otherwise);
            }
        }
    }
}
