package com.dinvale.modelpool.core.rollout;

import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.RolloutRecord;

/** A leader's decision about one model. It is void once the model's policy, record included, differs from {@code policy}. */
public record RolloutProposal(ModelPolicy policy, RolloutRecord next) {}
