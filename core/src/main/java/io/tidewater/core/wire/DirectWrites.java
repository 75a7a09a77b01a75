package io.tidewater.core.wire;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Sends small frames straight to a socket. Netty's way takes a task and some twenty objects, none of which is in the processor's
 * cache when there are thousands of connections. Only the connection's event loop uses it.
 */
record DirectWrites(Socket socket, Channel.Unsafe channel) {
    private static final int MAX_BYTES = 4 << 10;

    /** Null if the channel's bytes must pass through its pipeline. */
    static @Nullable DirectWrites to(Channel channel) {
        return channel instanceof EpollSocketChannel epoll
                        && epoll.fd() instanceof Socket socket
                        && channel.pipeline().get(SslHandler.class) == null
                ? new DirectWrites(socket, channel.unsafe())
                : null;
    }

    /** Returns whether all of the frame has gone. If not, the caller writes what is left of it in the usual way. */
    boolean send(ByteBuf frame) {
        // Netty drops this buffer before it closes the socket, so the descriptor cannot be another connection's by now.
        ChannelOutboundBuffer earlier = channel.outboundBuffer();
        if (earlier == null
                || earlier.totalPendingWriteBytes() > 0
                || frame.readableBytes() > MAX_BYTES
                || !frame.hasMemoryAddress()) {
            return false;
        }
        try {
            frame.skipBytes(socket.sendAddress(frame.memoryAddress(), frame.readerIndex(), frame.writerIndex()));
        } catch (IOException _) {
            // The usual write meets the broken connection too, and closes it.
        }
        return !frame.isReadable();
    }
}
