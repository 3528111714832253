package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.NamePatterns;
import com.dinvale.modelpool.api.proto.TokenScope;
import com.google.protobuf.ByteString;

/**
 * Who makes a change.
 *
 * @param name as it appears in the history
 * @param tokenSha256 the hash of a named admin token; empty for an author that cannot be revoked
 * @param scope the default instance for an author that is not limited to some models
 */
public record Author(String name, ByteString tokenSha256, TokenScope scope) {
    /** The leader itself. */
    public static final Author SYSTEM = new Author("modelpool", ByteString.EMPTY);

    /** The holder of the token in {@code --admin-token-file}. */
    public static final Author ROOT = new Author("admin", ByteString.EMPTY);

    /** The author's token was valid when the call began, and has been revoked since. */
    public static final class RevokedException extends RuntimeException {
        private RevokedException(String name) {
            super("token '" + name + "' was revoked during this call; nothing has changed");
        }
    }

    public Author(String name, ByteString tokenSha256) {
        this(name, tokenSha256, TokenScope.getDefaultInstance());
    }

    public boolean isScoped() {
        return scope.getModelsCount() > 0;
    }

    public boolean mayAccess(String modelName) {
        return !isScoped() || NamePatterns.matchesAny(scope.getModelsList(), modelName);
    }

    public void checkToken(ReplicatedState state) {
        if (!tokenSha256.isEmpty() && state.findToken(tokenSha256) == null) {
            throw new RevokedException(name);
        }
    }
}
