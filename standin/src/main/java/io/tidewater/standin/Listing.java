package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.UnaryOperator;
import org.apache.commons.codec.binary.Hex;

/** One page of ListObjectsV2. */
final class Listing {
    private static final int MAX_KEYS = 1_000;

    /** Put after a common prefix, it sorts after the keys that share that prefix. */
    private static final String HIGHEST_CHARACTER = Character.toString(Character.MAX_CODE_POINT);

    private Listing() {}

    static Xml page(Request request, NavigableMap<String, ObjectFile> index) {
        String prefix = request.parameter("prefix");
        String delimiter = request.parameter("delimiter");
        String asked = request.query().getOrDefault("max-keys", Integer.toString(MAX_KEYS));
        int limit = Math.min(MAX_KEYS, Request.number("max-keys", asked, 0, Integer.MAX_VALUE));
        boolean escaped = request.parameter("encoding-type").equals("url");
        UnaryOperator<String> shown = escaped ? Request::escape : UnaryOperator.identity();
        Xml page = new Xml("ListBucketResult")
                .add("Name", request.bucket())
                .add("Prefix", shown.apply(prefix))
                .add("MaxKeys", limit);
        if (escaped) {
            page.add("EncodingType", "url");
        }

        String after = startOf(request);
        Map.Entry<String, ObjectFile> next =
                Bucket.compareKeys(after, prefix) < 0 ? index.ceilingEntry(prefix) : index.higherEntry(after);
        int count = 0;
        for (; next != null && next.getKey().startsWith(prefix) && count < limit; count++) {
            ObjectFile object = next.getValue();
            int split = delimiter.isEmpty() ? -1 : object.key().indexOf(delimiter, prefix.length());
            if (split < 0) {
                after = object.key();
                page.open("Contents")
                        .add("Key", shown.apply(object.key()))
                        .add("LastModified", object.modified())
                        .add("ETag", object.etag())
                        .add("Size", object.sizeBytes())
                        .add("StorageClass", "STANDARD")
                        .close();
            } else {
                String common = object.key().substring(0, split + delimiter.length());
                String past = common + HIGHEST_CHARACTER;
                after = Bucket.compareKeys(past, object.key()) > 0 ? past : object.key();
                page.open("CommonPrefixes").add("Prefix", shown.apply(common)).close();
            }
            next = index.higherEntry(after);
        }
        boolean truncated = count > 0 && next != null && next.getKey().startsWith(prefix);
        page.add("KeyCount", count).add("IsTruncated", truncated);
        return truncated ? page.add("NextContinuationToken", Hex.encodeHexString(after.getBytes(UTF_8))) : page;
    }

    private static String startOf(Request request) {
        String token = request.parameter("continuation-token");
        try {
            return token.isEmpty()
                    ? request.parameter("start-after")
                    : new String(HexFormat.of().parseHex(token), UTF_8);
        } catch (IllegalArgumentException _) {
            throw S3Error.invalid("The continuation token is damaged");
        }
    }
}
