package com.dinvale.modelpool.controller.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;

/** Plugs {@link LinkRpc} into Ratis, which creates this class by name. */
public final class LinkRpcType implements RpcType {
    static final String RPC_PARAMETER = "modelpool.rpc";

    @Override
    public String name() {
        return LinkRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return new ServerFactory() {
            @Override
            public RaftServerRpc newRaftServerRpc(RaftServer server) {
                return parameters.getNonNull(RPC_PARAMETER, LinkRpc.class);
            }

            @Override
            public RpcType getRpcType() {
                return LinkRpcType.this;
            }
        };
    }
}
