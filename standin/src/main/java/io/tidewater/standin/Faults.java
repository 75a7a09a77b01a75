package io.tidewater.standin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import java.io.UncheckedIOException;
import java.util.random.RandomGenerator;

/**
 * How the store misbehaves.
 *
 * @param latencyMillis added to every request; the median, if a 99th percentile is given
 * @param latencyP99Millis makes the latency log-normal, with this 99th percentile
 * @param jitterMillis a further delay, uniform between nothing and this
 * @param throttle the fraction of requests answered 503, and not applied
 * @param bytesPerSecond shared by all bodies in both directions; 0 is no limit
 * @param down whether every connection is dropped, also in the middle of a body
 * @param loseReply the fraction of requests that are applied, and then have their connection dropped
 * @param applyLate the fraction of requests that have their connection dropped, and are applied up to 3 s later
 * @param ignoreConditions whether writes are applied whatever their If-Match and If-None-Match say
 * @param refuseQuotedEtags whether a write's If-Match fails when its ETag is in quotes
 * @param requireMd5OnDelete whether DeleteObjects needs Content-MD5
 * @param requireChecksumOnPut whether objects and parts need Content-MD5 or another checksum, as under Object Lock
 */
@JsonInclude(JsonInclude.Include.NON_DEFAULT)
public record Faults(
        @JsonProperty("latency_ms") double latencyMillis,
        @JsonProperty("latency_p99_ms") double latencyP99Millis,
        @JsonProperty("jitter_ms") double jitterMillis,
        @JsonProperty("throttle") double throttle,
        @JsonProperty("bytes_per_second") long bytesPerSecond,
        @JsonProperty("down") boolean down,
        @JsonProperty("lose_reply") double loseReply,
        @JsonProperty("apply_late") double applyLate,
        @JsonProperty("ignore_conditions") boolean ignoreConditions,
        @JsonProperty("refuse_quoted_etags") boolean refuseQuotedEtags,
        @JsonProperty("require_md5_on_delete") boolean requireMd5OnDelete,
        @JsonProperty("require_checksum_on_put") boolean requireChecksumOnPut) {
    public static final Faults NONE = new Faults(0, 0, 0, 0, 0, false, 0, 0, false, false, false, false);

    private static final ObjectMapper JSON = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    private static final double STANDARD_NORMAL_P99 = 2.3263;
    private static final double MAX_DELAY_MILLIS = 3_600_000;

    /** What becomes of one request. */
    enum Fate {
        SERVED,
        THROTTLED,
        REPLY_LOST,
        APPLIED_LATE
    }

    public Faults {
        requireBetween("latency_ms", latencyMillis, 0, MAX_DELAY_MILLIS);
        requireBetween("jitter_ms", jitterMillis, 0, MAX_DELAY_MILLIS);
        requireBetween("throttle", throttle, 0, 1);
        requireBetween("lose_reply", loseReply, 0, 1);
        requireBetween("apply_late", applyLate, 0, 1);
        if (bytesPerSecond < 0) {
            throw new IllegalArgumentException("bytes_per_second cannot be negative");
        }
        if (latencyP99Millis != 0) {
            requireBetween("latency_p99_ms", latencyP99Millis, latencyMillis, MAX_DELAY_MILLIS);
            if (latencyMillis == 0) {
                throw new IllegalArgumentException("latency_p99_ms needs latency_ms, the median");
            }
        }
    }

    /** Reads the body of {@code PUT /_faults}. */
    public static Faults parse(String json) {
        try {
            Faults faults = JSON.readValue(json, Faults.class);
            if (faults == null) {
                throw new IllegalArgumentException("Give the faults as a JSON object");
            }
            return faults;
        } catch (UnrecognizedPropertyException e) {
            throw new IllegalArgumentException(
                    "There is no fault '%s'; there are %s".formatted(e.getPropertyName(), e.getKnownPropertyIds()), e);
        } catch (JsonProcessingException e) {
            throw e.getCause() instanceof IllegalArgumentException outOfRange
                    ? outOfRange
                    : new IllegalArgumentException("Give the faults as a JSON object: " + e.getOriginalMessage(), e);
        }
    }

    public String toJson() {
        try {
            return JSON.writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    double drawDelayMillis(RandomGenerator random) {
        double sigma = latencyP99Millis == 0 ? 0 : Math.log(latencyP99Millis / latencyMillis) / STANDARD_NORMAL_P99;
        return latencyMillis * Math.exp(sigma * random.nextGaussian()) + jitterMillis * random.nextDouble();
    }

    /** One draw decides, so each fraction is of all requests. */
    Fate drawFate(RandomGenerator random) {
        double draw = random.nextDouble();
        if (draw < throttle) {
            return Fate.THROTTLED;
        }
        if (draw < throttle + loseReply) {
            return Fate.REPLY_LOST;
        }
        return draw < throttle + loseReply + applyLate ? Fate.APPLIED_LATE : Fate.SERVED;
    }

    private static void requireBetween(String name, double value, double lowest, double highest) {
        if (!(value >= lowest && value <= highest)) {
            throw new IllegalArgumentException("%s must be between %s and %s".formatted(name, lowest, highest));
        }
    }
}
