package io.tidewater.core.protocol;

import io.tidewater.core.wire.Codec;
import io.tidewater.core.wire.Empty;
import io.tidewater.core.wire.Method;

/** The methods that clients call. */
public final class ClientProtocol {
    public static final Method<TableRoute.Request, TableRoute> ROUTE =
            Method.of(1, "route", Method.Lane.CONTROL, TableRoute.Request.class, TableRoute.class);

    /** Goes to the partition's leader; any other node answers {@code NOT_LEADER}. One connection's writes keep their order. */
    public static final Method<WriteRequest, WriteAck> WRITE =
            new Method<>(2, "write", Method.Lane.BULK, WriteRequest.CODEC, WriteAck.CODEC);

    public static final Method<StatusRequest, WriteStatus> STATUS =
            Method.of(3, "status", Method.Lane.CONTROL, StatusRequest.class, WriteStatus.class);

    /** The query of clients up to release 0.2, who are told to upgrade. */
    public static final Method<Empty, Empty> RETIRED_QUERY =
            Method.of(4, "query", Method.Lane.BULK, Empty.class, Empty.class);

    public static final Method<QueryPage.Next, QueryPage> NEXT_PAGE =
            Method.of(5, "next page", Method.Lane.BULK, QueryPage.Next.class, QueryPage.class);
    public static final Method<WaitRequest, Empty> WAIT =
            Method.of(6, "wait", Method.Lane.CONTROL, WaitRequest.class, Empty.class);
    public static final Method<Watermarks.Request, Watermarks> WATERMARKS =
            Method.of(7, "watermarks", Method.Lane.CONTROL, Watermarks.Request.class, Watermarks.class);
    public static final Method<Empty, NodeUsage.All> USAGE =
            Method.of(8, "usage", Method.Lane.CONTROL, Empty.class, NodeUsage.All.class);

    public static final Method<QueryRequest, QueryPage> QUERY =
            new Method<>(20, "query", Method.Lane.BULK, new RequestCodec(), new PageCodec());

    /** The native addresses of the cluster's readers. */
    public static final Method<Empty, String[]> NODES =
            Method.of(21, "nodes", Method.Lane.CONTROL, Empty.class, String[].class);

    /** It fences nothing. A batch that is too old to be remembered gets {@code ALREADY_WRITTEN}. */
    public static final Method<StatusRequest, WrittenBatch> RECALL =
            Method.of(22, "recall", Method.Lane.CONTROL, StatusRequest.class, WrittenBatch.class);

    /** Says where lookups like this one are best sent. It does not run the statement. */
    public static final Method<QueryRequest, KeyOwners> KEY_OWNERS =
            new Method<>(23, "key owners", Method.Lane.CONTROL, new RequestCodec(), Codec.of(KeyOwners.class));

    /** Waits until the Kafka sink has written a record, and gives its {@link KafkaToken} as text. */
    public static final Method<KafkaOffset.Request, String> KAFKA_TOKEN =
            Method.of(30, "kafka token", Method.Lane.CONTROL, KafkaOffset.Request.class, String.class);

    private ClientProtocol() {}
}
