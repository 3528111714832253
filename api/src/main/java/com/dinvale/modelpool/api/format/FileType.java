package com.dinvale.modelpool.api.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.dinvale.modelpool.api.IterativeGzipStream;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** What a file is, by its first bytes. The first type whose pattern matches them applies. */
public enum FileType {
    EMPTY("an empty file", "\\z"),
    TAR("a tar archive", null),
    TAR_GZIP("a tar.gz archive", null),
    // PyTorch names every entry ARCHIVE/NAME, and begins with the code's or a tensor's record.
    TORCHSCRIPT(
            ModelFormat.TORCHSCRIPT,
            "PK\3\4.{26}[^/\0-\37]{1,255}/(data/0|code/__torch__[^\0]{0,255}?|data\\.pkl|extra/[^\0]{1,255}?)FB"),
    ZIP("a ZIP archive", "PK\3\4"),
    EMPTY_ZIP("an empty ZIP archive", "PK\5\6"),
    XGBOOST(ModelFormat.XGBOOST, "binf|\\{(\\s*\"|L\0{7}\7|[iU]\7)learner"),
    SYNTHETIC(ModelFormat.SYNTHETIC, "[ \t]*\\{[^\n]*\"compute_ms\""),
    ORT(ModelFormat.ORT, ".{4}ORTM"),
    ONNX(ModelFormat.ONNX, "\\x08[\\x01-\\x3f][\\x12\\x1a\\x22\\x28\\x32\\x3a\\x42\\x72]"),
    LIGHTGBM(ModelFormat.LIGHTGBM, "tree\r?\nversion="),
    TORCH_CHECKPOINT(
            "a PyTorch checkpoint, which lacks the model's code (save it with torch.jit.save, export it to ONNX, or add a model.py)",
            "\\x80\2\\x8a\nl\\xfc\\x9cF"),
    // A joblib file may be compressed with zlib.
    PICKLE(ModelFormat.PICKLE, "\\x80[\2-\5]|ccopy_reg\n|x[\\x01\\x5e\\x9c\\xda]"),
    PYTHON_SOURCE(ModelFormat.PYTHON_CLASS, "([^\0]*\n)?class (Model|TritonPythonModel)\\b"),
    GZIP("a gzip file that holds no tar archive (decompress it)", "\\x1f\\x8b"),
    BZIP2("a bzip2 file (decompress it, or use gzip)", "BZh[1-9]"),
    XZ("an xz file (decompress it, or use gzip)", "\\xfd7zXZ"),
    ZSTANDARD("a Zstandard file (decompress it, or use gzip)", "\\(\\xb5/\\xfd"),
    SEVEN_ZIP("a 7-Zip archive (use ZIP or tar.gz)", "7z\\xbc\\xaf"),
    RAR("a RAR archive (use ZIP or tar.gz)", "Rar!\\x1a"),
    HDF5("an HDF5 file, such as a Keras model (export it to ONNX, or add a model.py)", "\\x89HDF"),
    TENSORFLOW_LITE("a TensorFlow Lite model (export it to ONNX, or add a model.py)", ".{4}TFL3"),
    SAFETENSORS("a safetensors file, which has only weights (add a model.py that loads it)", ".{4}\0{4}\\{ *\""),
    GGUF("a GGUF file (add a model.py that loads it)", "GGUF"),
    CATBOOST("a CatBoost model (export it to ONNX, or add a model.py)", "CBM1"),
    NUMPY("a NumPy array", "\\x93NUMPY"),
    EXECUTABLE("an executable or a script (a program needs an archive with a modelpool.json)", "\\x7fELF|#!"),
    GIT_LFS("a Git LFS pointer (run 'git lfs pull' to get the file)", "version https://git-lfs"),
    MARKUP("an HTML or XML document, such as the error page of a download", "(\\xef\\xbb\\xbf)?\\s*<[!?a-zA-Z]"),
    JSON("a JSON document", "(\\xef\\xbb\\xbf)?\\s*[\\[{]\\s*[\"\\[\\]{}]"),
    TEXT("a text file", "[^\0-\\x08\\x0e-\\x1a]*+\\z"),
    UNKNOWN("a binary file of an unknown format", "");

    /** How many of a file's first bytes {@link #detectType(byte[])} needs. */
    static final int HEAD_BYTES = 64 << 10;

    private final String description;
    private final @Nullable String pattern;
    private final @Nullable ModelFormat format;

    /** Compiled at its first use, because a model process mostly needs only the first few. */
    @SuppressWarnings("ImmutableEnumChecker")
    private volatile @Nullable Pattern compiledPattern;

    FileType(String description, @Nullable String pattern) {
        this.description = description;
        this.pattern = pattern;
        format = null;
    }

    FileType(ModelFormat format, String pattern) {
        description = format.getDescription();
        this.pattern = pattern;
        this.format = format;
    }

    /** Returns a noun phrase with its article, and for some types what to do instead. */
    public String getDescription() {
        return description;
    }

    /** Returns the format of a file that is a model by itself, and otherwise null. */
    public @Nullable ModelFormat getFormat() {
        return format;
    }

    /** Returns whether {@link ArchiveReader} reads it. */
    public boolean isArchive() {
        return this == ZIP || this == TAR || this == TAR_GZIP;
    }

    public static FileType detectType(ByteSource source) throws IOException {
        FileType type = detectType(source.readRange(0, (int) Math.min(HEAD_BYTES, source.getSize())));
        if (type != TORCHSCRIPT) {
            return type;
        }
        boolean[] hasCode = {false};
        try {
            new ZipReader(source)
                    .visitEntries(entry -> hasCode[0] |= entry.name().endsWith("/constants.pkl"));
        } catch (ZipException | EOFException e) {
            return ZIP;
        }
        return hasCode[0] ? TORCHSCRIPT : TORCH_CHECKPOINT;
    }

    static FileType detectType(byte[] head) {
        if (TarReader.isHeader(head)) {
            return TAR;
        }
        String text = new String(head, ISO_8859_1);
        for (FileType type : values()) {
            if (type.matchesText(text)) {
                return type == GZIP ? detectCompressedType(head) : type;
            }
        }
        return UNKNOWN;
    }

    private boolean matchesText(String text) {
        if (pattern == null) {
            return false;
        }
        Pattern compiled = compiledPattern;
        if (compiled == null) {
            compiled = Pattern.compile(pattern, Pattern.DOTALL);
            compiledPattern = compiled;
        }
        return compiled.matcher(text).lookingAt();
    }

    private static FileType detectCompressedType(byte[] head) {
        try (InputStream input = new IterativeGzipStream(new ByteArrayInputStream(head), TarReader.BLOCK_BYTES)) {
            byte[] block = input.readNBytes(TarReader.BLOCK_BYTES);
            if (TarReader.isHeader(block)) {
                return TAR_GZIP;
            }
            return PICKLE.matchesText(new String(block, ISO_8859_1)) ? PICKLE : GZIP;
        } catch (IOException e) {
            // Reading it as an archive reports the damage.
            return TAR_GZIP;
        }
    }
}
