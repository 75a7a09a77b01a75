package io.tidewater.spi.sql;

import java.net.InetAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a call over HTTP or the PostgreSQL port comes from. Those carry one call at a time, so a busy program has many
 * connections, which must count as one caller.
 *
 * @param program its {@code User-Agent} or {@code application_name}
 */
public record Origin(InetAddress address, @Nullable String program) {}
