package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A read-modify-write of the pool. If another change comes in between, it starts again, so that neither is lost. */
abstract class EditCommand extends ChangeCommand {
    private static final int MAX_ATTEMPTS = 30;
    private static final long MAX_BACKOFF_NANOS = 200_000_000;

    /** Edits the model {@code name}, or with null every model. */
    final void editModels(
            AdminClient client,
            @Nullable String name,
            String summary,
            boolean reapprove,
            UnaryOperator<ModelPolicy> edit) {
        for (int attempt = 1; ; attempt++) {
            PoolFile pool = GetCommand.fetchPool(client);
            if (name != null
                    && pool.models().stream().noneMatch(model -> model.getName().equals(name))) {
                throw new InvalidInputException("the pool has no model '" + name + "'");
            }
            List<ModelPolicy> models = pool.models().stream()
                    .map(model ->
                            name == null || model.getName().equals(name) ? dropInvalidCanary(edit.apply(model)) : model)
                    .toList();
            checkEdit(client, pool.models(), models);
            AdminReply reply = sendChange(
                    client,
                    "/v1/pool",
                    new PoolFile(pool.revision(), models).formatJson(),
                    pool.revision(),
                    new ChangeOptions(summary, false, reapprove));
            if (reply.status() != 412 || attempt == MAX_ATTEMPTS) {
                printChange(reply.requireSuccess());
                return;
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS));
        }
    }

    /** A canary ends when its digest is revoked or becomes the active one. */
    private static ModelPolicy dropInvalidCanary(ModelPolicy model) {
        return ModelSchema.listDigests(model).contains(model.getCanaryDigest())
                        && !model.getCanaryDigest().equals(model.getActiveDigest())
                ? model
                : model.toBuilder().clearCanaryDigest().clearCanaryPercent().build();
    }

    /** May refuse the edit before it is sent. */
    void checkEdit(AdminClient client, List<ModelPolicy> before, List<ModelPolicy> after) {}
}
