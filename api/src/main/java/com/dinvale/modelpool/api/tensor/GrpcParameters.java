package com.dinvale.modelpool.api.tensor;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.inference.InferParameter;
import java.math.BigInteger;

/** Converts the value of a {@link Parameter} from and to gRPC's. */
public final class GrpcParameters {
    private GrpcParameters() {}

    /** A {@link Parameter.Json} becomes its text. */
    public static InferParameter encodeValue(Object value) {
        InferParameter.Builder builder = InferParameter.newBuilder();
        switch (value) {
            case Boolean flag -> builder.setBoolParam(flag);
            case Long number -> builder.setInt64Param(number);
            case BigInteger number -> builder.setUint64Param(number.longValue());
            case Double number -> builder.setDoubleParam(number);
            case Parameter.Json json -> builder.setStringParam(json.text());
            default -> builder.setStringParam((String) value);
        }
        return builder.build();
    }

    public static Object decodeValue(String key, InferParameter parameter) {
        return switch (parameter.getParameterChoiceCase()) {
            case BOOL_PARAM -> parameter.getBoolParam();
            case INT64_PARAM -> parameter.getInt64Param();
            case UINT64_PARAM -> new BigInteger(Long.toUnsignedString(parameter.getUint64Param()));
            case DOUBLE_PARAM -> parameter.getDoubleParam();
            case STRING_PARAM -> parameter.getStringParam();
            case PARAMETERCHOICE_NOT_SET -> throw new InvalidInputException("parameter '" + key + "' has no value");
        };
    }
}
