package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.proto.Policy;
import com.dinvale.modelpool.api.proto.PolicyUpdate;
import com.dinvale.modelpool.api.proto.StateCommand;
import com.dinvale.modelpool.controller.Commands;
import com.dinvale.modelpool.core.policy.Author;
import com.dinvale.modelpool.core.policy.ChangeRefusedException;
import com.dinvale.modelpool.core.policy.PoolChange;
import com.dinvale.modelpool.core.policy.ReplicatedState;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Selects the state from which a forced epoch begins, so that it undoes no revocation that any survivor knows.
 *
 * @param backup the state in the operator's file
 * @param gatewayPolicies the newest policy that running gateways hold, by cluster id
 * @param keepModels takes the models from the newest source instead of {@code backup}
 * @param reapprove allows {@code backup} to bring back revoked digests
 */
record ForcedRestore(
        @Nullable ReplicatedState backup, Map<String, Policy> gatewayPolicies, boolean keepModels, boolean reapprove) {
    /** {@code surviving} is the state after the newest log of the controllers that answer. */
    ReplicatedState selectState(@Nullable ReplicatedState surviving) {
        ReplicatedState newest = applyGatewayPolicy(selectStoredState(surviving));
        return backup == null || keepModels
                ? newest
                : restoreModels(newest, backup.policy().getPolicy());
    }

    private ReplicatedState selectStoredState(@Nullable ReplicatedState surviving) {
        if (backup != null) {
            return surviving != null
                            && getClusterId(surviving).equals(getClusterId(backup))
                            && surviving.policy().getRevision()
                                    >= backup.policy().getRevision()
                    ? surviving
                    : backup;
        }
        if (surviving != null) {
            return surviving;
        }
        if (gatewayPolicies.size() != 1) {
            throw new ChangeRefusedException(
                    "no controller that answers has a readable log, and the running gateways hold the policies of "
                            + gatewayPolicies.size() + " clusters; give a backup file");
        }
        return ReplicatedState.parseState(ReplicatedState.createInitial(
                gatewayPolicies.keySet().iterator().next(),
                Commands.createHistoryEntry(Author.ROOT, "begin a new history, because no log survives")
                        .build()));
    }

    private ReplicatedState applyGatewayPolicy(ReplicatedState stored) {
        Policy policy = gatewayPolicies.get(getClusterId(stored));
        if (policy == null || policy.getRevision() <= stored.policy().getRevision()) {
            return stored;
        }
        return stored.applyCommand(StateCommand.newBuilder()
                .setPolicyUpdate(PolicyUpdate.newBuilder().setPolicy(policy))
                .setHistory(Commands.createHistoryEntry(
                        Author.ROOT, "recover revision " + policy.getRevision() + " from the running gateways"))
                .build());
    }

    private ReplicatedState restoreModels(ReplicatedState newest, Policy restored) {
        try {
            new PoolChange(restored.getModelsList(), OptionalLong.empty(), true, reapprove)
                    .checkPreconditions(newest.policy(), newest.message().getRevocationsList());
        } catch (ChangeRefusedException e) {
            throw new ChangeRefusedException("the backup has revision " + restored.getRevision() + ", and its "
                    + e.getMessage() + ". To keep the models of revision "
                    + newest.policy().getRevision() + " instead, add --keep-models");
        }
        StateCommand.Builder command = Commands.createPolicyChange(
                newest.policy(),
                newest.policy().getPolicy().toBuilder()
                        .clearModels()
                        .addAllModels(restored.getModelsList())
                        .build(),
                Author.ROOT,
                "restore the models of revision " + restored.getRevision());
        return command == null ? newest : newest.applyCommand(command.build());
    }

    private static String getClusterId(ReplicatedState state) {
        return state.policy().getPolicy().getClusterId();
    }
}
