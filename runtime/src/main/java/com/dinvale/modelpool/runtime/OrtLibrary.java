package com.dinvale.modelpool.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.Libc;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** ONNX Runtime's native library, loaded from the working directory, which a worker's model processes share. */
@SuppressWarnings("restricted")
final class OrtLibrary {
    /** {@code StringNormalizer} needs this locale unless the model names another. Minimal hosts lack it. */
    static final String DEFAULT_LOCALE = "en_US.UTF-8";

    private static final String FILE_NAME = "libonnxruntime.so";
    private static final int API_VERSION = 24;
    private static final int MAX_TEXT_BYTES = 64 << 10;
    private static final MemorySegment STRNLEN = Libc.findFunction("strnlen");
    private static final MemorySegment MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final SymbolLookup LIBRARY = SymbolLookup.libraryLookup(extractLibrary(), Arena.global());
    private static final long API = findApi();

    private static boolean localeProvided;

    private OrtLibrary() {}

    private static long findApi() {
        long base = Libc.callWithArguments(findEntryPoint());
        return Libc.callWithArguments(readFunction(base, 0), API_VERSION);
    }

    private static Path extractLibrary() {
        Path file = Path.of(FILE_NAME).toAbsolutePath();
        if (Files.exists(file)) {
            return file;
        }
        String platform = System.getProperty("os.arch").equals("amd64") ? "linux-x64" : "linux-aarch64";
        String resource = "/ai/onnxruntime/native/" + platform + "/" + FILE_NAME;
        try (InputStream library = OrtLibrary.class.getResourceAsStream(resource)) {
            if (library == null) {
                throw new IOException("ONNX Runtime has no library " + resource);
            }
            Path partial = Files.createTempFile(Path.of(""), FILE_NAME, ".partial");
            try {
                Files.copy(library, partial, StandardCopyOption.REPLACE_EXISTING);
                return Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(partial);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Makes {@link #DEFAULT_LOCALE} an alias of {@code C.UTF-8} in this process, which converts letter case alike. */
    static synchronized void provideDefaultLocale() throws IOException {
        if (localeProvided) {
            return;
        }
        Path directory = Files.createDirectories(Path.of("locales").toAbsolutePath());
        Path target = Path.of("/usr/lib/locale/C.utf8");
        try {
            Files.createSymbolicLink(
                    directory.resolve(DEFAULT_LOCALE),
                    Files.exists(target) ? target : target.resolveSibling("C.UTF-8"));
        } catch (FileAlreadyExistsException expected) {
            // Another model process has created it.
        }
        try (Arena arena = Arena.ofConfined()) {
            long _ = Libc.callWithArguments(
                    Libc.findFunction("setenv"),
                    arena.allocateFrom("LOCPATH").address(),
                    arena.allocateFrom(directory.toString()).address(),
                    1);
        }
        localeProvided = true;
    }

    /** Returns whether the alias hides the host's other locales. */
    static synchronized boolean hidesLocales() {
        return localeProvided;
    }

    static MemorySegment findFunction(int index) {
        return readFunction(API, index);
    }

    static MemorySegment viewMemory(long address, long byteCount) {
        // reinterpret would inspect the caller's frame each time.
        return MEMORY.asSlice(address, byteCount);
    }

    /** Truncates the text, because an error message can quote an input that exceeds the heap. */
    static String readText(long address) {
        long byteCount = Libc.callLongFunction(STRNLEN, address, MAX_TEXT_BYTES, 0, 0);
        return UTF_8.decode(viewMemory(address, byteCount).asByteBuffer()).toString();
    }

    /** Returns any function of the library. */
    static MemorySegment findEntryPoint() {
        return LIBRARY.findOrThrow("OrtGetApiBase");
    }

    private static MemorySegment readFunction(long table, int index) {
        return viewMemory(table, (index + 1) * ADDRESS.byteSize()).getAtIndex(ADDRESS, index);
    }
}
