package com.dinvale.modelpool.gateway.frontend;

import com.dinvale.modelpool.api.proto.health.HealthProto;
import com.dinvale.modelpool.api.proto.inference.InferenceProto;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import java.util.List;

/** Server reflection (v1 and v1alpha have the same fields) for the files that this server has. */
final class GrpcReflection {
    private static final int REQUEST_FILE_BY_FILENAME = 3;
    private static final int REQUEST_FILE_CONTAINING_SYMBOL = 4;
    private static final int REQUEST_LIST_SERVICES = 7;
    private static final int RESPONSE_FILE_DESCRIPTOR = 4;
    private static final int RESPONSE_LIST_SERVICES = 6;
    private static final int RESPONSE_ERROR = 7;
    private static final int STATUS_NOT_FOUND = 5;
    private static final List<FileDescriptor> FILES =
            List.of(InferenceProto.getDescriptor(), HealthProto.getDescriptor());

    private GrpcReflection() {}

    static UnknownFieldSet answerRequest(byte[] message) throws InvalidProtocolBufferException {
        UnknownFieldSet request = UnknownFieldSet.parseFrom(message);
        if (request.hasField(REQUEST_LIST_SERVICES)) {
            ByteString services = ByteString.EMPTY;
            for (FileDescriptor file : FILES) {
                ByteString name =
                        ByteString.copyFromUtf8(file.getServices().getFirst().getFullName());
                services = services.concat(
                        createMessage(1, createMessage(1, name).toByteString()).toByteString());
            }
            return createMessage(RESPONSE_LIST_SERVICES, services);
        }
        for (FileDescriptor file : FILES) {
            if (getText(request, REQUEST_FILE_BY_FILENAME).equals(file.getName())
                    || getText(request, REQUEST_FILE_CONTAINING_SYMBOL).startsWith(file.getPackage() + ".")) {
                return createMessage(
                        RESPONSE_FILE_DESCRIPTOR,
                        createMessage(1, file.toProto().toByteString()).toByteString());
            }
        }
        List<String> fileNames = FILES.stream().map(FileDescriptor::getName).toList();
        UnknownFieldSet error =
                createMessage(2, ByteString.copyFromUtf8("this server has only " + fileNames)).toBuilder()
                        .mergeVarintField(1, STATUS_NOT_FOUND)
                        .build();
        return createMessage(RESPONSE_ERROR, error.toByteString());
    }

    private static String getText(UnknownFieldSet message, int fieldNumber) {
        return message.getField(fieldNumber).getLengthDelimitedList().stream()
                .findFirst()
                .orElse(ByteString.EMPTY)
                .toStringUtf8();
    }

    private static UnknownFieldSet createMessage(int fieldNumber, ByteString value) {
        return UnknownFieldSet.newBuilder()
                .mergeLengthDelimitedField(fieldNumber, value)
                .build();
    }
}
