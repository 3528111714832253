package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Failure;
import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.client.routing.GatewayResponse;
import com.dinvale.modelpool.client.routing.GatewayRouter;
import com.dinvale.modelpool.client.routing.ReplyListener;
import com.dinvale.modelpool.client.routing.WireHeaders;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Completes {@code reply} with the outcome of a call. */
record ReplyDecoder(GatewayRouter router, String modelName, CompletableFuture<InferenceReply> reply)
        implements ReplyListener {
    @Override
    public void onResponse(GatewayResponse response) {
        try {
            Failure failure = WireHeaders.findFailure(response.getLastHeaders());
            if (failure != null) {
                onFailure(failure);
            } else {
                reply.complete(WireFormat.decodeResult(response));
            }
        } catch (IOException e) {
            onFailure(router.createFailure(Reason.DEADLINE, modelName, String.valueOf(e.getMessage())));
        } catch (RuntimeException | Error e) {
            // The call has ended, so nothing else would complete the reply.
            reply.completeExceptionally(e);
        } finally {
            response.body().release();
        }
    }

    @Override
    public void onFailure(Failure failure) {
        switch (failure.reason().getOutcome()) {
            case OVERLOAD -> reply.complete(new InferenceReply.Overload(failure));
            case FALLBACK -> reply.complete(new InferenceReply.Fallback(failure));
            case INVALID -> reply.completeExceptionally(new InvalidRequestException(failure));
        }
    }
}
