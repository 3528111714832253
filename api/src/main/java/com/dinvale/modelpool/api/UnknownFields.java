package com.dinvale.modelpool.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The fields that a later release has stored, and that this one must keep after a downgrade (journal/unknown-fields.md). */
public final class UnknownFields {
    private UnknownFields() {}

    /** Throws if {@code instruction} itself has a field that this release would ignore. Nested messages are not checked. */
    public static void checkInstruction(Message instruction) {
        if (!instruction.getUnknownFields().isEmpty()) {
            throw new InvalidInputException("the stored "
                    + instruction.getDescriptorForType().getName() + " has the fields "
                    + instruction.getUnknownFields().asMap().keySet()
                    + ", which this release cannot apply; run the later release that has written it");
        }
    }

    /**
     * Returns {@code next} with the unknown fields of {@code previous}, which it replaces, unless it has them or they are reserved.
     * Nested messages get those of their predecessors, which have the same value in their first field.
     */
    @SuppressWarnings("unchecked") // A message's builder builds that type.
    public static <T extends Message> T copyFields(T previous, T next) {
        return hasUnknownField(previous) ? (T) mergeMessage(previous, next) : next;
    }

    /** Needs no reflection, which is slow. */
    private static boolean hasUnknownField(Message message) {
        return discardFields(message).getSerializedSize() != message.getSerializedSize();
    }

    private static Message discardFields(Message message) {
        try {
            return DiscardUnknownFieldsParser.wrap(message.getParserForType()).parseFrom(message.toByteString());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("cannot parse a serialized " + message.getClass(), e);
        }
    }

    private static Message mergeMessage(Message previous, Message next) {
        UnknownFieldSet.Builder unknown = next.getUnknownFields().toBuilder();
        previous.getUnknownFields().asMap().forEach((number, field) -> {
            if (!unknown.hasField(number) && !next.getDescriptorForType().isReservedNumber(number)) {
                unknown.addField(number, field);
            }
        });
        Message.Builder merged = next.toBuilder().setUnknownFields(unknown.build());
        next.getAllFields().forEach((field, value) -> {
            if (field.getJavaType() != FieldDescriptor.JavaType.MESSAGE) {
                return;
            }
            if (field.isRepeated()) {
                merged.setField(field, mergeMessages((List<?>) previous.getField(field), (List<?>) value));
            } else {
                merged.setField(
                        field,
                        mergeMessages(List.of(previous.getField(field)), List.of(value))
                                .getFirst());
            }
        });
        return merged.build();
    }

    private static List<Message> mergeMessages(List<?> previous, List<?> next) {
        Map<Object, Message> previousByKey = new HashMap<>();
        previous.stream().map(Message.class::cast).forEach(message -> previousByKey.put(getKey(message), message));
        return next.stream()
                .map(Message.class::cast)
                .map(message -> mergeMessage(previousByKey.getOrDefault(getKey(message), message), message))
                .toList();
    }

    private static Object getKey(Message message) {
        Object key = message.getField(message.getDescriptorForType().getFields().getFirst());
        return key instanceof Message nested ? discardFields(nested) : key;
    }
}
