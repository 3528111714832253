package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.gateway.frontend.TrafficClassifier.TrafficClass;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** A connection that is ready for its protocol, on {@code loop}. A handshake loop has no {@code loopClass}. */
record AcceptedConnection(
        FrontendState state,
        Channel channel,
        ConnectionLoop loop,
        @Nullable TrafficClass loopClass) {}
