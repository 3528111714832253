package com.dinvale.modelpool.api.pool;

import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.constructor.StandardConstructor;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/** Builds the tree of a YAML document, and keeps the text of each integer that does not print as it was written. */
final class LiteralConstructor extends StandardConstructor {
    /** An integer such as {@code 007} or {@code 0x10}. As a label it is {@code text}, and as a quantity {@code value}. */
    record IntegerLiteral(Object value, String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    LiteralConstructor(LoadSettings settings) {
        super(settings);
    }

    @Override
    protected @Nullable Object constructObject(Node node) {
        Object value = super.constructObject(node);
        return value != null
                        && node.getTag().equals(Tag.INT)
                        && node instanceof ScalarNode scalar
                        && !scalar.getValue().equals(value.toString())
                ? new IntegerLiteral(value, scalar.getValue())
                : value;
    }
}
