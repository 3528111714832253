package com.dinvale.modelpool.api;

import java.util.List;

/** Patterns of model names: a name, or the beginning of names followed by {@code *}. */
public final class NamePatterns {
    private NamePatterns() {}

    /** {@code name} may itself be a pattern, and then matches if all of its names do. */
    public static boolean matchesAny(List<String> patterns, String name) {
        for (int index = 0; index < patterns.size(); index++) {
            String pattern = patterns.get(index);
            if (pattern.endsWith("*")
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : pattern.equals(name)) {
                return true;
            }
        }
        return false;
    }
}
