package com.dinvale.modelpool.client;

import com.dinvale.modelpool.api.Caller;
import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.tensor.Parameter;
import com.dinvale.modelpool.api.tensor.Tensor;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * An inference request. The client copies the tensors before {@code infer} or {@code inferAsync} returns.
 *
 * @param version an approved digest, or empty for any
 * @param id optional; the result repeats it
 * @param outputNames the outputs to return, or empty for all
 * @param timeout the longest time until the call ends, retries included
 * @param parameters for the model's program
 * @param tenant empty for the tenant of the client key; another one needs a key that may name any tenant
 * @param bulk whether the request has a lower priority than the model's other requests
 */
public record InferenceRequest(
        String model,
        String version,
        String id,
        List<Tensor> inputs,
        List<String> outputNames,
        Duration timeout,
        List<Parameter> parameters,
        String tenant,
        boolean bulk) {
    private static final Duration MAX_TIMEOUT = Duration.ofDays(1);

    public InferenceRequest {
        if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
            throw new InvalidInputException("timeout " + timeout + " must be positive and at most " + MAX_TIMEOUT);
        }
        if (!tenant.isEmpty()) {
            Caller.validateTenant("tenant", tenant);
        }
        inputs = List.copyOf(inputs);
        outputNames = List.copyOf(outputNames);
        parameters = List.copyOf(parameters);
        for (Parameter parameter : parameters) {
            checkParameter(parameter, inputs, outputNames);
        }
    }

    public InferenceRequest(
            String model, String version, String id, List<Tensor> inputs, List<String> outputNames, Duration timeout) {
        this(model, version, id, inputs, outputNames, timeout, List.of());
    }

    public InferenceRequest(
            String model,
            String version,
            String id,
            List<Tensor> inputs,
            List<String> outputNames,
            Duration timeout,
            List<Parameter> parameters) {
        this(model, version, id, inputs, outputNames, timeout, parameters, "", false);
    }

    public static InferenceRequest create(String model, List<Tensor> inputs, Duration timeout) {
        return new InferenceRequest(model, "", "", inputs, List.of(), timeout);
    }

    public InferenceRequest withVersion(String digest) {
        return new InferenceRequest(model, digest, id, inputs, outputNames, timeout, parameters, tenant, bulk);
    }

    public InferenceRequest withId(String requestId) {
        return new InferenceRequest(model, version, requestId, inputs, outputNames, timeout, parameters, tenant, bulk);
    }

    public InferenceRequest withTenant(String name) {
        return new InferenceRequest(model, version, id, inputs, outputNames, timeout, parameters, name, bulk);
    }

    public InferenceRequest withBulkPriority() {
        return new InferenceRequest(model, version, id, inputs, outputNames, timeout, parameters, tenant, true);
    }

    public InferenceRequest withOutputNames(List<String> names) {
        return new InferenceRequest(model, version, id, inputs, names, timeout, parameters, tenant, bulk);
    }

    /** {@code value} is a boolean, an integer, a floating-point number or a string. */
    public InferenceRequest withParameter(String key, Object value) {
        return withParameter(new Parameter(Parameter.Scope.MESSAGE, "", key, value));
    }

    /** Throws {@link InvalidInputException} unless the request has this input. */
    public InferenceRequest withInputParameter(String inputName, String key, Object value) {
        return withParameter(new Parameter(Parameter.Scope.INPUT, inputName, key, value));
    }

    /** Throws {@link InvalidInputException} unless {@link #withOutputNames} has named this output. */
    public InferenceRequest withOutputParameter(String outputName, String key, Object value) {
        return withParameter(new Parameter(Parameter.Scope.OUTPUT, outputName, key, value));
    }

    private InferenceRequest withParameter(Parameter parameter) {
        List<Parameter> all =
                Stream.concat(parameters.stream(), Stream.of(parameter)).toList();
        return new InferenceRequest(model, version, id, inputs, outputNames, timeout, all, tenant, bulk);
    }

    private static void checkParameter(Parameter parameter, List<Tensor> inputs, List<String> outputNames) {
        String name = parameter.tensorName();
        boolean hasOwner = switch (parameter.scope()) {
            case MESSAGE -> name.isEmpty();
            case INPUT -> inputs.stream().anyMatch(input -> input.getName().equals(name));
            case OUTPUT -> outputNames.contains(name);
        };
        if (!hasOwner) {
            throw new InvalidInputException("parameter '" + parameter.key() + "' belongs to tensor '" + name
                    + "', which the request does not list");
        }
        if (parameter.value() instanceof Parameter.Json) {
            throw new InvalidInputException("parameter '" + parameter.key()
                    + "' is an object, an array or a number beyond 64 bits, which only REST can carry");
        }
    }
}
