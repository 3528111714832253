package com.dinvale.modelpool.core.placement.rules;

import com.dinvale.modelpool.core.placement.state.Action;
import com.dinvale.modelpool.core.placement.state.ClusterState;
import com.dinvale.modelpool.core.placement.state.ModelState;
import java.util.List;

/** One step of planning for one model: a function from the state to actions, which changes nothing itself. */
@FunctionalInterface
public interface Rule {
    List<Action> planActions(ClusterState state, ModelState model);
}
