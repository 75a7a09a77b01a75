package io.tidewater.core.wire;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tidewater.core.Prefetch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** The objects of a connection that a request or an answer passes through one after another, in one array to {@link Prefetch}. */
final class ChannelParts extends ChannelInboundHandlerAdapter {
    private final Object[] parts;

    private ChannelParts(Object[] parts) {
        this.parts = parts;
    }

    /** Returns the channel's parts, with the given ones. */
    static Object[] prefetchOnRead(Channel channel, Object... others) {
        List<Object> parts = new ArrayList<>(Arrays.asList(others));
        Collections.addAll(
                parts,
                channel,
                channel.config(),
                channel.pipeline(),
                channel.voidPromise(),
                channel.unsafe(),
                channel.unsafe().outboundBuffer());
        channel.pipeline().forEach(named -> Collections.addAll(parts, named.getValue(), channel.pipeline().context(named.getKey())));
        ChannelParts handler = new ChannelParts(parts.toArray());
        channel.pipeline().addFirst(handler);
        return handler.parts;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        Prefetch.objects(parts);
        context.fireChannelRead(bytes);
    }
}
