package com.dinvale.modelpool.runtime;

import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OnnxTensorLike;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.TensorInfo;
import ai.onnxruntime.TensorInfo.OnnxTensorType;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.Buffer;
import java.nio.ByteBuffer;

/** The members of ONNX Runtime's Java API that are not public. {@code OnnxRuntimeTest} guards them against upgrades. */
final class OnnxInternals {
    private static final Field API_HANDLE;
    private static final Field DEFAULT_ALLOCATOR;
    private static final Field ALLOCATOR_HANDLE;
    private static final Method GET_NATIVE_HANDLE;
    private static final Method GET_BUFFER;
    private static final Method CREATE_FROM_BUFFER;
    private static final Constructor<TensorInfo> INFO_CONSTRUCTOR;
    private static final Constructor<OnnxTensor> TENSOR_CONSTRUCTOR;

    static {
        try {
            API_HANDLE = Class.forName("ai.onnxruntime.OnnxRuntime").getDeclaredField("ortApiHandle");
            DEFAULT_ALLOCATOR = OrtEnvironment.class.getDeclaredField("defaultAllocator");
            ALLOCATOR_HANDLE = DEFAULT_ALLOCATOR.getType().getDeclaredField("handle");
            GET_NATIVE_HANDLE = OnnxTensorLike.class.getDeclaredMethod("getNativeHandle");
            GET_BUFFER = OnnxTensor.class.getDeclaredMethod("getBuffer");
            CREATE_FROM_BUFFER = OnnxTensor.class.getDeclaredMethod(
                    "createTensorFromBuffer",
                    long.class,
                    long.class,
                    Buffer.class,
                    int.class,
                    long.class,
                    long[].class,
                    int.class);
            INFO_CONSTRUCTOR =
                    TensorInfo.class.getDeclaredConstructor(long[].class, OnnxJavaType.class, OnnxTensorType.class);
            TENSOR_CONSTRUCTOR = OnnxTensor.class.getDeclaredConstructor(long.class, long.class, TensorInfo.class);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of ONNX Runtime lacks " + e.getMessage(), e);
        }
        AccessibleObject.setAccessible(
                new AccessibleObject[] {
                    API_HANDLE,
                    DEFAULT_ALLOCATOR,
                    ALLOCATOR_HANDLE,
                    GET_NATIVE_HANDLE,
                    GET_BUFFER,
                    CREATE_FROM_BUFFER,
                    INFO_CONSTRUCTOR,
                    TENSOR_CONSTRUCTOR
                },
                true);
    }

    private OnnxInternals() {}

    static long getNativeHandle(OnnxTensor tensor) {
        try {
            return (Long) GET_NATIVE_HANDLE.invoke(tensor);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the native handle of a tensor", e);
        }
    }

    /** Returns a view of the native contents. The public API copies them to the heap. */
    static ByteBuffer getContents(OnnxTensor tensor) {
        try {
            return tensor.getInfo().getNumElements() == 0
                    ? ByteBuffer.allocate(0)
                    : (ByteBuffer) GET_BUFFER.invoke(tensor);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the contents of a tensor", e);
        }
    }

    /** Wraps the direct buffer {@code data} in a tensor of {@code type}. The public API has no unsigned types above 8 bits. */
    static OnnxTensor createTensor(OrtEnvironment environment, ByteBuffer data, long[] shape, OnnxTensorType type)
            throws OrtException {
        try {
            Object handle = CREATE_FROM_BUFFER.invoke(
                    null,
                    API_HANDLE.getLong(null),
                    getAllocatorHandle(environment),
                    data,
                    0,
                    (long) data.remaining(),
                    shape,
                    type.value);
            return wrapHandle(environment, (Long) handle, shape, type);
        } catch (ReflectiveOperationException e) {
            if (e.getCause() instanceof OrtException failure) {
                throw failure;
            }
            throw new LinkageError("cannot create a tensor of type " + type, e);
        }
    }

    static long getAllocatorHandle(OrtEnvironment environment) {
        try {
            return ALLOCATOR_HANDLE.getLong(DEFAULT_ALLOCATOR.get(environment));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read the native handle of the allocator", e);
        }
    }

    /** Returns a tensor that owns the native {@code handle}. */
    static OnnxTensor wrapHandle(OrtEnvironment environment, long handle, long[] shape, OnnxTensorType type) {
        try {
            return TENSOR_CONSTRUCTOR.newInstance(
                    handle,
                    getAllocatorHandle(environment),
                    INFO_CONSTRUCTOR.newInstance(shape, OnnxJavaType.mapFromOnnxTensorType(type), type));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot create a tensor of type " + type, e);
        }
    }
}
