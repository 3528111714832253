package com.dinvale.modelpool.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.InvalidInputException;
import com.google.protobuf.TextFormat;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Parses protobuf's text format into its JSON form. Protobuf's own parser needs the schema, and cannot list the fields that
 * this lacks, which {@code import} must name.
 */
final class TextProto {
    private static final int MAX_DEPTH = 32;
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
    private static final Pattern SPACE = Pattern.compile("(?:[\\s\\p{Z}\\uFEFF]++|#[^\\r\\n]*+)*+");
    private static final Pattern TOKEN = Pattern.compile(
            "[-+]?[\\w.]++(?:(?<=[eE])[-+]\\d++)?|\"(?:[^\"\\\\\\n]++|\\\\.)*+\"|'(?:[^'\\\\\\n]++|\\\\.)*+'|[\\s\\S]");
    private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");

    private final String text;
    private final Set<String> listNames;
    private final Set<String> mapNames;
    private int tokenStart;
    private String token = "";

    private TextProto(String text, Set<String> listNames, Set<String> mapNames) {
        this.text = text;
        this.listNames = listNames;
        this.mapNames = mapNames;
        advanceToken();
    }

    /** A field in {@code listNames} is always an array, one in {@code mapNames} an object, and another an array if it repeats. */
    static ObjectNode parseText(String text, Set<String> listNames, Set<String> mapNames) {
        return new TextProto(text, listNames, mapNames).parseMessage("", 0);
    }

    private ObjectNode parseMessage(String end, int depth) {
        if (depth > MAX_DEPTH) {
            throw createError("at most " + MAX_DEPTH + " nested messages");
        }
        ObjectNode message = NODES.objectNode();
        while (!acceptToken(end)) {
            if (!NAME.matcher(token).matches()) {
                throw createError(end.isEmpty() ? "a field's name" : "a field's name or '" + end + "'");
            }
            String name = advanceToken();
            if (!acceptToken(":") && !Set.of("{", "<", "[").contains(token)) {
                throw createError("':' or '{' after " + name);
            }
            if (acceptToken("[")) {
                if (!mapNames.contains(name)) {
                    convertToList(message, name);
                }
                while (!acceptToken("]")) {
                    addValue(message, name, parseValue(depth));
                    if (!acceptToken(",") && !token.equals("]")) {
                        throw createError("',' or ']'");
                    }
                }
            } else {
                addValue(message, name, parseValue(depth));
            }
            boolean _ = acceptToken(",") || acceptToken(";");
        }
        return message;
    }

    private void addValue(ObjectNode message, String name, JsonNode value) {
        if (mapNames.contains(name) && value.path("key").isValueNode()) {
            ObjectNode map = message.get(name) instanceof ObjectNode earlier ? earlier : message.putObject(name);
            map.set(value.path("key").asString(), value.has("value") ? value.get("value") : NODES.objectNode());
        } else if (listNames.contains(name) || message.has(name)) {
            convertToList(message, name).add(value);
        } else {
            message.set(name, value);
        }
    }

    private static ArrayNode convertToList(ObjectNode message, String name) {
        JsonNode earlier = message.get(name);
        if (earlier instanceof ArrayNode list) {
            return list;
        }
        return earlier == null ? message.putArray(name) : message.putArray(name).add(earlier);
    }

    private JsonNode parseValue(int depth) {
        if (token.equals("{") || token.equals("<")) {
            return parseMessage(advanceToken().equals("{") ? "}" : ">", depth + 1);
        }
        if (isString()) {
            StringBuilder value = new StringBuilder();
            while (isString()) {
                try {
                    value.append(TextFormat.unescapeBytes(token.substring(1, token.length() - 1))
                            .toString(UTF_8));
                } catch (TextFormat.InvalidEscapeSequenceException e) {
                    throw createError("a string with valid escapes");
                }
                advanceToken();
            }
            return NODES.stringNode(value.toString());
        }
        if (token.matches("[Tt]rue|[Ff]alse")) {
            return NODES.booleanNode(advanceToken().toLowerCase(Locale.ROOT).equals("true"));
        }
        if (NAME.matcher(token).matches()) {
            return NODES.stringNode(advanceToken());
        }
        try {
            JsonNode number = token.matches("-?(\\d+|0[xX]\\p{XDigit}+)")
                    ? NODES.numberNode(Long.decode(token))
                    : NODES.numberNode(new BigDecimal(token.replaceFirst("[fF]$", "")));
            advanceToken();
            return number;
        } catch (NumberFormatException e) {
            throw createError("a value");
        }
    }

    private boolean isString() {
        return token.length() > 1 && (token.startsWith("\"") || token.startsWith("'"));
    }

    private boolean acceptToken(String expected) {
        boolean matches = token.equals(expected);
        if (matches) {
            advanceToken();
        }
        return matches;
    }

    /** Returns the current token, and reads the next. The last one is empty. */
    private String advanceToken() {
        String current = token;
        Matcher matcher = SPACE.matcher(text).region(tokenStart + token.length(), text.length());
        tokenStart = matcher.lookingAt() ? matcher.end() : matcher.regionStart();
        token = matcher.usePattern(TOKEN).region(tokenStart, text.length()).lookingAt() ? matcher.group() : "";
        return current;
    }

    private InvalidInputException createError(String expectation) {
        String found = token.isEmpty()
                ? "the end of the file"
                : token.charAt(0) < ' ' || token.charAt(0) > '~'
                        ? String.format(
                                Locale.ROOT,
                                "U+%04X (%s)",
                                token.codePointAt(0),
                                Character.getName(token.codePointAt(0)))
                        : "'" + token.substring(0, Math.min(token.length(), 40)) + "'";
        String hint =
                text.startsWith("${", tokenStart) ? ", which begins a template variable that was not filled in" : "";
        long line = (text.substring(0, tokenStart) + " ").lines().count();
        return new InvalidInputException("line " + line + " has " + found + hint + "; expected " + expectation);
    }
}
