package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.binary.Hex;
import org.apache.commons.codec.digest.DigestUtils;

/** A request's verified AWS Signature Version 4, from which the signatures of its chunks follow one by one. */
final class Signature {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final String HASH_OF_NOTHING = DigestUtils.sha256Hex("");
    private static final Pattern AUTHORIZATION = Pattern.compile(ALGORITHM
            + " Credential=([^/]+)/(\\d{8}/[^/]*/s3/aws4_request), ?SignedHeaders=([^,]+), ?Signature=([0-9a-f]{64})");

    private final byte[] signingKey;
    private final String timeAndScope;
    private final String payloadHash;
    private String previous = "";

    private Signature(String secretKey, String time, String scope, String payloadHash) {
        byte[] key = ("AWS4" + secretKey).getBytes(UTF_8);
        for (String step : scope.split("/", -1)) {
            key = Digests.hmac(key, step);
        }
        this.signingKey = key;
        this.timeAndScope = time + "\n" + scope;
        this.payloadHash = payloadHash;
    }

    static Signature verify(Request request, String accessKey, String secretKey) {
        Matcher fields = AUTHORIZATION.matcher(Objects.requireNonNullElse(request.header("Authorization"), ""));
        String time = request.header("x-amz-date");
        String payloadHash = request.header("x-amz-content-sha256");
        if (!fields.matches() || time == null || payloadHash == null) {
            throw new S3Error(403, "AccessDenied", "Sign requests with Signature Version 4, in their headers");
        }
        if (!fields.group(1).equals(accessKey)) {
            throw new S3Error(403, "InvalidAccessKeyId", "This store has another access key");
        }
        Signature signature = new Signature(secretKey, time, fields.group(2), payloadHash);
        String canonical = canonicalForm(request, fields.group(3), payloadHash);
        signature.require("", DigestUtils.sha256Hex(canonical), fields.group(4));
        return signature;
    }

    /** The body's SHA-256 in hex, or the name of another way to protect it. */
    String payloadHash() {
        return payloadHash;
    }

    void verifyChunk(byte[] chunkHash, String claimed) {
        require("-PAYLOAD", String.join("\n", previous, HASH_OF_NOTHING, Hex.encodeHexString(chunkHash)), claimed);
    }

    void verifyTrailer(String trailerLines, String claimed) {
        require("-TRAILER", previous + "\n" + DigestUtils.sha256Hex(trailerLines), claimed);
    }

    private void require(String kind, String subject, String claimed) {
        previous = Hex.encodeHexString(
                Digests.hmac(signingKey, String.join("\n", ALGORITHM + kind, timeAndScope, subject)));
        if (!Digests.sameSecret(previous, claimed)) {
            throw new S3Error(403, "SignatureDoesNotMatch", "The signature is wrong: check the secret key");
        }
    }

    private static String canonicalForm(Request request, String signedHeaders, String payloadHash) {
        Map<String, String> query = new TreeMap<>();
        request.query().forEach((name, value) -> query.put(Request.escape(name), Request.escape(value)));
        StringBuilder headers = new StringBuilder();
        for (String name : signedHeaders.split(";", -1)) {
            String values = request.headers().getOrDefault(name, List.of()).stream()
                    .map(value -> value.strip().replaceAll(" +", " "))
                    .collect(joining(","));
            headers.append(name).append(':').append(values).append('\n');
        }
        return String.join(
                "\n",
                request.method(),
                Request.escape(request.path()).replace("%2F", "/"),
                query.entrySet().stream()
                        .map(pair -> pair.getKey() + "=" + pair.getValue())
                        .collect(joining("&")),
                headers,
                signedHeaders,
                payloadHash);
    }
}
