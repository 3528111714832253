package com.dinvale.modelpool.api.format;

/** The forms of a model that a runtime loads. */
public enum ModelFormat {
    PROGRAM(0, "process", "a program with a modelpool.json"),
    /** A model of Triton's backends python, pytorch or fil, or an ensemble, as {@code modelpool import} packs it. */
    TRITON(1, "python", "a Triton model"),
    PYTHON_CLASS(2, "python", "a Python class"),
    ONNX(3, "onnx", "an ONNX model"),
    ORT(4, "onnx", "an ORT-format model"),
    MLFLOW(5, "python", "an MLflow model"),
    // Any of these four can be a part of another, such as the booster of a pickled pipeline.
    TORCHSCRIPT(6, "python", "a TorchScript module"),
    XGBOOST(6, "python", "an XGBoost model"),
    LIGHTGBM(6, "python", "a LightGBM model"),
    PICKLE(6, "python", "a pickle or joblib file"),
    SYNTHETIC(7, "synthetic", "a synthetic model");

    /** The file that has the {@code config.pbtxt} of a {@link #TRITON} model as JSON. */
    public static final String TRITON_CONFIG_NAME = "triton_config.json";

    /** The file beside an imported ONNX model that has the {@code reshape} settings of its {@code config.pbtxt}. */
    public static final String TRITON_RESHAPE_NAME = "triton_reshape.json";

    public static final String LABEL_DIRECTORY = "labels";

    private final int rank;
    private final String runtime;
    private final String description;

    ModelFormat(int rank, String runtime, String description) {
        this.rank = rank;
        this.runtime = runtime;
        this.description = description;
    }

    /** Returns the name, from the top of an archive, of the file that has one label per line for the classes of an output. */
    public static String formatLabelsName(String outputName) {
        return LABEL_DIRECTORY + "/" + outputName.replace('/', '_') + ".txt";
    }

    /** Of two files at the same depth of an archive, the one with the lower rank is the model. */
    int getRank() {
        return rank;
    }

    /** Returns the value of {@code runtime} in the pool file. */
    public String getRuntime() {
        return runtime;
    }

    public String getDescription() {
        return description;
    }
}
