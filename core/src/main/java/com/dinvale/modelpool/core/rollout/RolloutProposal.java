package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;
import org.jspecify.annotations.Nullable;

/**
 * A leader's decision about one model. It is void once the model's policy or record differs from what it was based on.
 *
 * @param expected null if the model has no record
 */
public record RolloutProposal(ModelPolicy policy, @Nullable RolloutRecord expected, RolloutRecord next) {}
