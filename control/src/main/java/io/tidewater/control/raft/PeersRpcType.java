package io.tidewater.control.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Plugs {@link PeersRpc} into Ratis, which makes an instance of this class from its name. */
public final class PeersRpcType implements RpcType {
    static final String RPC_PARAMETER = "tidewater.rpc";

    @Override
    public String name() {
        return getClass().getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return parameters.getNonNull(RPC_PARAMETER, PeersRpc.class);
            }

            @Override
            public RpcType getRpcType() {
                return PeersRpcType.this;
            }
        };
    }
}
