package io.tidewater.server.console;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.TidewaterException;
import io.tidewater.server.http.Exchange;
import io.tidewater.server.http.HttpRoutes;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** Serves the console's files. They hold no data, so they need no key. */
public final class ConsolePages {
    private static final Map<String, String> TYPES =
            Map.of("html", "text/html", "css", "text/css", "js", "text/javascript");

    /** The files of the chart library, which come from its WebJar. */
    private static final Map<String, String> UPLOT = Map.of("uplot.js", "uPlot.esm.js", "uplot.css", "uPlot.min.css");

    /** The version is the one in the module's POM. */
    private static final String UPLOT_FOLDER = "/META-INF/resources/webjars/uplot/1.6.30/dist/";

    private ConsolePages() {}

    public static void addTo(HttpRoutes routes) {
        routes.addOpen("/", (exchange, _) -> send(exchange, "index.html"));
        routes.addOpen("/console/*", (exchange, names) -> send(exchange, names.getFirst()));
    }

    private static void send(Exchange exchange, String name) throws IOException {
        String resource = UPLOT.containsKey(name) ? UPLOT_FOLDER + UPLOT.get(name) : name;
        try (InputStream file =
                name.matches("[a-z]+\\.(html|css|js)") ? ConsolePages.class.getResourceAsStream(resource) : null) {
            if (file == null) {
                throw new TidewaterException(ErrorCode.NOT_FOUND, "The console has no such file");
            }
            exchange.setHeader("content-security-policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
            exchange.setHeader("cache-control", "no-cache");
            exchange.send(
                    200, TYPES.get(name.substring(name.indexOf('.') + 1)) + "; charset=utf-8", file.readAllBytes());
        }
    }
}
