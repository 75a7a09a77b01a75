package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.tidewater.standin.Faults.Fate;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.commons.io.input.TaggedInputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes each S3 request through its signature check, its faults and its operation. */
final class S3Handler implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(S3Handler.class);
    private static final int MIN_LATE_MILLIS = 100;
    private static final int MAX_LATE_MILLIS = 3_000;
    private static final long MAX_DISCARDED_BYTES = 128 << 20;

    private final StoreServer.Options options;
    private final Map<String, S3Operations> operations;
    private final Bandwidth link;
    private final RequestCounts counts;
    private final Executor executor;

    S3Handler(
            StoreServer.Options options,
            Map<String, S3Operations> operations,
            Bandwidth link,
            RequestCounts counts,
            Executor executor) {
        this.options = options;
        this.operations = operations;
        this.link = link;
        this.counts = counts;
        this.executor = executor;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            link.requireUp();
            // Half comes before the request takes effect and half after, as on a network.
            double delayMillis = link.faults().drawDelayMillis(ThreadLocalRandom.current());
            try (Reply reply = answer(exchange, delayMillis / 2)) {
                // A client that is still sending would see a broken pipe instead of a refusal.
                Streams.copy(exchange.getRequestBody(), OutputStream.nullOutputStream(), MAX_DISCARDED_BYTES);
                Bandwidth.pauseMillis(delayMillis / 2);
                link.requireUp();
                reply.send(exchange, link.carry(reply.body()));
            }
        }
    }

    private Reply answer(HttpExchange exchange, double delayMillis) throws IOException {
        Bandwidth.pauseMillis(delayMillis);
        link.requireUp();
        Fate fate = link.faults().drawFate(ThreadLocalRandom.current());
        TaggedInputStream body = new TaggedInputStream(exchange.getRequestBody());
        Reply reply;
        try {
            reply = perform(Request.of(exchange), link.carry(body), fate);
        } catch (S3Error refusal) {
            reply = refusal.toReply();
        } catch (Bandwidth.Dropped dropped) {
            throw dropped;
        } catch (IOException | RuntimeException e) {
            // A client that hangs up is no news: it drops the slower of two copies of a request.
            body.throwIfCauseOf(e);
            LOG.warn("{} {} failed: {}", exchange.getRequestMethod(), exchange.getRequestURI(), e.toString());
            reply = new S3Error(500, "InternalError", e.toString()).toReply();
        }
        if (fate == Fate.REPLY_LOST) {
            reply.close();
            throw new Bandwidth.Dropped();
        }
        return reply;
    }

    private Reply perform(Request request, InputStream body, Fate fate) throws IOException {
        Signature signature = Signature.verify(request, options.accessKey(), options.secretKey());
        counts.add(request);
        if (fate == Fate.THROTTLED) {
            throw new S3Error(503, "SlowDown", "Please reduce your request rate");
        }
        Action action = receive(request, new Payload(request, signature, body));
        if (fate == Fate.APPLIED_LATE) {
            executor.execute(() -> applyLate(action));
            throw new Bandwidth.Dropped();
        }
        try (action) {
            return action.apply();
        }
    }

    private Action receive(Request request, Payload payload) throws IOException {
        if (request.bucket().isEmpty() && request.method().equals("GET")) {
            Xml list = new Xml("ListAllMyBucketsResult").open("Buckets");
            operations
                    .keySet()
                    .forEach(name -> list.open("Bucket").add("Name", name).close());
            return () -> Reply.xml(200, list);
        }
        String source = request.header("x-amz-copy-source");
        if (source == null) {
            return operationsOf(request.bucket()).receive(request, payload);
        }
        String[] names = URLDecoder.decode(source.replace("+", "%2B"), UTF_8)
                .replaceFirst("^/", "")
                .split("/", 2);
        return operationsOf(request.bucket()).copy(request, operationsOf(names[0]), names[names.length - 1]);
    }

    private S3Operations operationsOf(String bucket) {
        S3Operations found = operations.get(bucket);
        if (found == null) {
            throw new S3Error(
                    404, "NoSuchBucket", "This store's buckets are " + String.join(" and ", operations.keySet()));
        }
        return found;
    }

    private static void applyLate(Action action) {
        try (action) {
            Bandwidth.pauseMillis(ThreadLocalRandom.current().nextInt(MIN_LATE_MILLIS, MAX_LATE_MILLIS));
            action.apply().close();
        } catch (IOException | S3Error e) {
            LOG.debug("A late request had no effect", e);
        }
    }
}
