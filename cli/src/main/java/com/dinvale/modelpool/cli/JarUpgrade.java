package com.dinvale.modelpool.cli;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A build step that copies a jar with its classes in the current class file version. The JVM's ahead-of-time cache leaves
 * out classes older than Java 6, such as picocli's, which costs every start 0.2 s (journal/fault-stalls.md).
 */
public final class JarUpgrade {
    private JarUpgrade() {}

    /** Arguments: the source jar and the target jar, which must not exist. */
    public static void main(String[] arguments) throws IOException {
        Path source = Path.of(arguments[0]);
        try (FileSystem target = FileSystems.newFileSystem(Files.copy(source, Path.of(arguments[1])));
                Stream<Path> entries = Files.walk(target.getPath("/"));
                URLClassLoader loader =
                        new URLClassLoader(new URL[] {source.toUri().toURL()})) {
            ClassFile format = ClassFile.of(
                    ClassFile.ConstantPoolSharingOption.NEW_POOL,
                    ClassFile.StackMapsOption.GENERATE_STACK_MAPS,
                    ClassFile.ClassHierarchyResolverOption.of(ClassHierarchyResolver.ofResourceParsing(loader)));
            ClassTransform upgrade = ClassTransform.dropping(ClassFileVersion.class::isInstance)
                    .andThen(ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL));
            for (Path entry : entries.filter(
                            path -> path.toString().endsWith(".class") && !path.startsWith("/META-INF"))
                    .toList()) {
                Files.write(entry, format.transformClass(format.parse(entry), upgrade));
            }
        }
    }
}
