package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.gateway.frontend.codec.RequestCodec;
import com.dinvale.modelpool.transport.http.RequestListener;
import com.dinvale.modelpool.transport.http.ServerExchange;

/** An inference request as the listener of its exchange. */
abstract class ExchangeCall extends FrontendCall implements RequestListener {
    final ClientConnection client;
    final ServerExchange exchange;

    ExchangeCall(ClientConnection client, ServerExchange exchange, RequestCodec codec, RequestHeaders headers) {
        super(client, codec, headers);
        this.client = client;
        this.exchange = exchange;
    }

    @Override
    final void allowBody(boolean critical) {
        exchange.allowBody(critical);
    }

    @Override
    final ServerExchange getExchange() {
        return exchange;
    }

    @Override
    public final void refuseBody(Failure failure) {
        client.state.invalidRequestCount.increment();
        refuseCall(failure);
    }
}
