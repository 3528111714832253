package com.dinvale.modelpool.api.pool;

import com.dinvale.modelpool.api.InvalidInputException;
import java.util.BitSet;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Parse;
import org.snakeyaml.engine.v2.events.CollectionEndEvent;
import org.snakeyaml.engine.v2.events.CollectionStartEvent;
import org.snakeyaml.engine.v2.events.Event;
import org.snakeyaml.engine.v2.events.ScalarEvent;

/** Refuses a mapping with two {@code <<} keys. The YAML library merges them before it looks for duplicates. */
final class MergeKeyCheck {
    private MergeKeyCheck() {}

    static void checkText(String text, LoadSettings settings) {
        BitSet mergedDepths = new BitSet();
        int depth = 0;
        for (Event event : new Parse(settings).parseString(text)) {
            switch (event) {
                case CollectionStartEvent _ -> depth++;
                case CollectionEndEvent _ -> mergedDepths.clear(depth--);
                case ScalarEvent scalar
                when scalar.isPlain() && scalar.getValue().equals("<<") -> {
                    if (mergedDepths.get(depth)) {
                        throw new InvalidInputException("duplicate key << in line "
                                + (scalar.getStartMark().orElseThrow().getLine() + 1)
                                + "; to merge several mappings, write <<: [*first, *second]");
                    }
                    mergedDepths.set(depth);
                }
                default -> {}
            }
        }
    }
}
