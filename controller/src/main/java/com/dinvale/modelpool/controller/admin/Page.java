package com.dinvale.modelpool.controller.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A part of a listing in the order of names, as the query parameters {@code prefix}, {@code after} and {@code limit} select it.
 *
 * @param next the value of {@code after} for the next page; null on the last one
 */
public record Page<T>(List<T> entries, @Nullable String next) {
    /** Release 0.4.0 allows this many models, and lists them all. */
    public static final int MAX_LIMIT = 20_000;

    /** {@code lister} returns so many entries whose names pass the filter. It visits every name, so call this off the loop. */
    public static <T> Page<T> selectPage(
            AdminRequest request,
            int defaultLimit,
            BiFunction<Predicate<String>, Integer, List<T>> lister,
            Function<T, String> namer) {
        long limit = request.getLong("limit", defaultLimit);
        if (limit < 1 || limit > MAX_LIMIT) {
            throw new InvalidInputException("query parameter 'limit' is " + limit + "; expected 1 to " + MAX_LIMIT);
        }
        String prefix = Objects.requireNonNullElse(request.findParameter("prefix"), "");
        String after = Objects.requireNonNullElse(request.findParameter("after"), "");
        List<T> entries = lister.apply(
                name -> name.startsWith(prefix)
                        && name.compareTo(after) > 0
                        && request.author().mayAccess(name),
                (int) limit + 1);
        return entries.size() <= limit
                ? new Page<>(entries, null)
                : new Page<>(entries.subList(0, (int) limit), namer.apply(entries.get((int) limit - 1)));
    }
}
