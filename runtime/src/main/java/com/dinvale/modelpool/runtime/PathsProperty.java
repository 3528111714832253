package com.dinvale.modelpool.runtime;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A system property in which the worker passes paths to a model process. */
record PathsProperty(String name) {
    String formatJavaOption(List<Path> paths) {
        return "-D" + name + "="
                + paths.stream().map(path -> path.toAbsolutePath().toString()).collect(Collectors.joining("\n"));
    }

    List<Path> listCanonicalPaths() throws IOException {
        List<Path> paths = new ArrayList<>();
        for (String path : System.getProperty(name, "").lines().toList()) {
            paths.add(new File(path).getCanonicalFile().toPath());
        }
        return paths;
    }
}
