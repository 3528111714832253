package com.dinvale.modelpool.api.format;

/** The forms of a model that a runtime loads. Of two at the same depth of an archive, the earlier one is the model. */
public enum ModelFormat {
    PROGRAM("process", "a program with a modelpool.json"),
    /** A model of Triton's Python backend, or an ensemble, as {@code modelpool import} packs it. */
    TRITON("python", "a Triton Python model or ensemble"),
    PYTHON_CLASS("python", "a Python class"),
    ONNX("onnx", "an ONNX model"),
    ORT("onnx", "an ORT-format model"),
    MLFLOW("python", "an MLflow model"),
    TORCHSCRIPT("python", "a TorchScript module"),
    XGBOOST("python", "an XGBoost model"),
    LIGHTGBM("python", "a LightGBM model"),
    PICKLE("python", "a pickle or joblib file"),
    SYNTHETIC("synthetic", "a synthetic model");

    /** The file that has the {@code config.pbtxt} of a {@link #TRITON} model as JSON. */
    public static final String TRITON_CONFIG_NAME = "triton_config.json";

    public static final String LABEL_DIRECTORY = "labels";

    private final String runtime;
    private final String description;

    ModelFormat(String runtime, String description) {
        this.runtime = runtime;
        this.description = description;
    }

    /** Returns the name, from the top of an archive, of the file that has one label per line for the classes of an output. */
    public static String formatLabelsName(String outputName) {
        return LABEL_DIRECTORY + "/" + outputName.replace('/', '_') + ".txt";
    }

    /** Returns the value of {@code runtime} in the pool file. */
    public String getRuntime() {
        return runtime;
    }

    public String getDescription() {
        return description;
    }
}
