package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.proto.ForwardedReply;
import com.dinvale.modelpool.controller.raft.Futures;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.TokenScopes;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Turns the results and failures of routes into HTTP statuses and JSON. */
final class Replies {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();
    private static final Logger LOG = LoggerFactory.getLogger(Replies.class);

    private Replies() {}

    static ForwardedReply createReply(int status, Object body) {
        return ForwardedReply.newBuilder()
                .setStatus(status)
                .setBody(UnsafeByteOperations.unsafeWrap(MAPPER.writeValueAsBytes(body)))
                .build();
    }

    static ForwardedReply convertFailure(Throwable wrapped) {
        Throwable failure = Futures.unwrapFailure(wrapped);
        int status = switch (failure) {
            case AdminException refusal -> refusal.getStatus();
            case InvalidInputException _ -> 400;
            case Author.RevokedException _ -> 401;
            case TokenScopes.ForbiddenException _ -> 403;
            case PoolChange.StaleRevisionException _ -> 412;
            case ChangeRefusedException _ -> 409;
            case OperationFailedException _ -> 503;
            default -> {
                LOG.warn("an admin call failed", failure);
                yield 503;
            }
        };
        return createReply(
                status, Map.of("error", failure.getMessage() == null ? failure.toString() : failure.getMessage()));
    }

    static AdminException parseFailure(ForwardedReply reply) {
        return new AdminException(
                reply.getStatus(),
                MAPPER.readTree(reply.getBody().toByteArray()).path("error").asString());
    }
}
