package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import java.io.IOException;
import java.util.Objects;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code GET} and {@code PUT /_faults}, and {@code GET /_requests}. No fault applies to these. */
final class ControlHandler implements HttpHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ControlHandler.class);
    private static final int MAX_BODY_BYTES = 16 << 10;
    private static final Pattern LOOPBACK_HOST = Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?");

    private final Bandwidth link;
    private final RequestCounts counts;
    private final StoreServer.Options options;

    ControlHandler(Bandwidth link, RequestCounts counts, StoreServer.Options options) {
        this.link = link;
        this.counts = counts;
        this.options = options;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try (exchange;
                Reply reply = answer(exchange)) {
            reply.with("X-Content-Type-Options", "nosniff").send(exchange, reply.body());
        }
    }

    private Reply answer(HttpExchange exchange) throws IOException {
        if (!isAllowed(exchange.getRequestHeaders())) {
            return refusal(403, "Send the store's secret key as 'Authorization: Bearer KEY'");
        }
        if (exchange.getRequestURI().getPath().equals("/_requests")) {
            return Reply.of(200, "text/plain; charset=utf-8", counts.toText().getBytes(UTF_8));
        }
        if (exchange.getRequestMethod().equals("PUT")) {
            try {
                link.setFaults(Faults.parse(new String(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), UTF_8)));
            } catch (IllegalArgumentException e) {
                return refusal(400, String.valueOf(e.getMessage()));
            }
            LOG.info("The faults are now {}", link.faults().toJson());
        } else if (!exchange.getRequestMethod().equals("GET")) {
            return refusal(405, "Use GET or PUT").with("Allow", "GET, PUT");
        }
        return Reply.of(200, "application/json", (link.faults().toJson() + "\n").getBytes(UTF_8));
    }

    /** A web page gives itself away by its Origin or, if its name was pointed at loopback, by its Host. */
    private boolean isAllowed(Headers headers) {
        String authorization = Objects.requireNonNullElse(headers.getFirst("Authorization"), "");
        return Digests.sameSecret(authorization, "Bearer " + options.secretKey())
                || (options.address().getAddress().isLoopbackAddress()
                        && !headers.containsKey("Origin")
                        && LOOPBACK_HOST
                                .matcher(Objects.requireNonNullElse(headers.getFirst("Host"), ""))
                                .matches());
    }

    private static Reply refusal(int status, String message) {
        return Reply.of(status, "text/plain; charset=utf-8", (message + "\n").getBytes(UTF_8));
    }
}
