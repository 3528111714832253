package com.dinvale.modelpool.core.policy;

import com.dinvale.modelpool.api.NamePatterns;
import com.dinvale.modelpool.api.PolicySnapshot;
import com.dinvale.modelpool.api.pool.ModelSchema;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.api.proto.TokenScope;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** What a token with a {@link TokenScope} may change. A value above its grant may stay or fall, but not rise. */
public final class TokenScopes {
    private static final List<Priority> RISING_PRIORITIES =
            List.of(Priority.BULK, Priority.STANDARD, Priority.CRITICAL);

    /** Absorbs the rounding of sums of fractional slots. */
    private static final double TOLERANCE = 1e-6;

    private TokenScopes() {}

    /** The author's token is valid, but does not allow the call. */
    public static final class ForbiddenException extends RuntimeException {
        public ForbiddenException(Author author, String detail) {
            super("token '" + author.name() + "' " + detail);
        }
    }

    public static String formatPriority(Priority priority) {
        return priority.name().toLowerCase(Locale.ROOT);
    }

    /** Throws unless {@code author} may read and change the model {@code name}, whether or not that exists. */
    public static void checkName(Author author, String name) {
        if (!author.mayAccess(name)) {
            throw new ForbiddenException(
                    author,
                    "is limited to the models " + author.scope().getModelsList() + ", which do not match '" + name
                            + "'");
        }
    }

    /** Throws if {@code change} concerns anything but the models of {@code author}. */
    public static void checkNames(Author author, PoolChange change) {
        if (author.isScoped() && change.scope() instanceof ChangeScope.WholePool) {
            throw new ForbiddenException(author, "is limited to some models, and cannot replace the pool; use merge");
        }
        if (author.isScoped() && !change.tenants().isEmpty()) {
            throw new ForbiddenException(author, "is limited to some models, and cannot set tenants");
        }
        change.scope().listNames().forEach(name -> checkName(author, name));
    }

    /** Throws if {@code next} raises a priority or the reserves beyond the grant of {@code author}. */
    public static void checkGrant(Author author, PolicySnapshot current, PolicySnapshot next) {
        if (!author.isScoped()) {
            return;
        }
        TokenScope scope = author.scope();
        for (ModelPolicy model : next.compareModels(current).changed()) {
            ModelPolicy before = current.findModel(model.getName());
            int rank = RISING_PRIORITIES.indexOf(model.getPriority());
            if (rank > RISING_PRIORITIES.indexOf(scope.getMaxPriority())
                    && (before == null || rank > RISING_PRIORITIES.indexOf(before.getPriority()))) {
                throw new ForbiddenException(
                        author,
                        "cannot set models[" + model.getName() + "].priority to " + formatPriority(model.getPriority())
                                + "; its max_priority is " + formatPriority(scope.getMaxPriority()));
            }
        }
        checkTotal(author, current, next, "slots", ReserveCheck::getReservedSlots, scope.getMaxReserveSlots());
        checkTotal(author, current, next, "replicas", ModelPolicy::getReserveReplicas, scope.getMaxReserveReplicas());
    }

    private static void checkTotal(
            Author author,
            PolicySnapshot current,
            PolicySnapshot next,
            String field,
            ToDoubleFunction<ModelPolicy> value,
            double limit) {
        ToDoubleFunction<PolicySnapshot> total = policy -> policy.listReservedModels().stream()
                .filter(model -> NamePatterns.matchesAny(author.scope().getModelsList(), model.getName()))
                .mapToDouble(value)
                .sum();
        double required = total.applyAsDouble(next);
        if (required > Math.max(limit, total.applyAsDouble(current)) + TOLERANCE) {
            throw new ForbiddenException(
                    author,
                    "cannot raise the total reserve." + field + " of its models to "
                            + ModelSchema.formatNumber(Math.rint(required * 1000) / 1000) + "; its max_reserve_" + field
                            + " is " + ModelSchema.formatNumber(limit));
        }
    }
}
