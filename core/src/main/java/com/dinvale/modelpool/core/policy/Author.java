package com.dinvale.modelpool.core.policy;

import com.google.protobuf.ByteString;

/**
 * Who makes a change.
 *
 * @param name as it appears in the history
 * @param tokenSha256 the hash of a named admin token; empty for an author that cannot be revoked
 */
public record Author(String name, ByteString tokenSha256) {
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

    public void checkToken(ReplicatedState state) {
        if (!tokenSha256.isEmpty() && state.findToken(tokenSha256) == null) {
            throw new RevokedException(name);
        }
    }
}
