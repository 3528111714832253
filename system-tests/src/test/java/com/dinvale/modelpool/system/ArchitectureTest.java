package com.dinvale.modelpool.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final String ROOT = "com.dinvale.modelpool";
    private static final int MAX_CLASS_CYCLE_SIZE = 10;
    private static final String[] MODULES = {
        "api",
        "core",
        "http2",
        "transport",
        "runtime",
        "artifact",
        "gateway",
        "worker",
        "controller",
        "client",
        "proxy",
        "launcher",
        "bench",
        "simulator",
        "cli"
    };
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages(ROOT);

    @ParameterizedTest
    @CsvSource({
        "api, ''",
        "core, api",
        "http2, ''",
        "transport, api http2",
        "runtime, api",
        "client, api http2",
        "artifact, api core transport",
        "gateway, api core http2 transport",
        "worker, api core transport artifact runtime",
        "controller, api core transport artifact",
        "proxy, api http2 transport client",
        "launcher, api transport artifact client",
        "bench, api core transport artifact client launcher",
        "simulator, api core"
    })
    void moduleUsesOnlyItsDependencies(String module, String dependencies) {
        String[] forbidden = Stream.of(MODULES)
                .filter(other -> !other.equals(module) && !(" " + dependencies + " ").contains(" " + other + " "))
                .map(other -> ROOT + "." + other + "..")
                .toArray(String[]::new);
        noClasses()
                .that()
                .resideInAPackage(ROOT + "." + module + "..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(forbidden)
                .check(CLASSES);
    }

    /** The launch script keeps these modules off the class path of nodes, except that of a proxy with {@code --dir}. */
    @Test
    void nodeCommandsUseNoTools() {
        noClasses()
                .that()
                .resideInAnyPackage(ROOT + ".cli", ROOT + ".cli.node..", ROOT + ".cli.logging..")
                .and()
                .doNotHaveSimpleName("ProxyCommand")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(ROOT + ".bench..", ROOT + ".simulator..", ROOT + ".launcher..")
                .check(CLASSES);
    }

    @Test
    void coreHasNoIoThreadsClocksOrUnseededRandomness() {
        noClasses()
                .that()
                .resideInAPackage(ROOT + ".core..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage(
                        "java.net..",
                        "java.nio.file..",
                        "java.nio.channels..",
                        "io.netty..",
                        "org.slf4j..",
                        "java.util.concurrent.locks..")
                .orShould()
                .dependOnClassesThat()
                .belongToAnyOf(
                        Thread.class,
                        Executor.class,
                        ThreadLocalRandom.class,
                        Clock.class,
                        java.io.File.class,
                        java.io.PrintStream.class)
                .orShould()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callMethod(UUID.class, "randomUUID")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        assertThat(findCycles(JavaClass::getPackageName)).isEmpty();
    }

    @Test
    void classesHaveNoLargeCycles() {
        assertThat(findCycles(type -> type.getName().replaceFirst("\\$.*", "")))
                .allMatch(cycle -> cycle.size() <= MAX_CLASS_CYCLE_SIZE);
    }

    /** Returns the strongly connected components of more than one group, where {@code grouping} names a class's group. */
    private static Set<Set<String>> findCycles(Function<JavaClass, String> grouping) {
        Map<String, Set<String>> reachable = new HashMap<>();
        for (JavaClass type : CLASSES) {
            if (!type.getPackageName().startsWith(ROOT + ".api.proto")) {
                reachable
                        .computeIfAbsent(grouping.apply(type), _ -> new HashSet<>())
                        .addAll(type.getDirectDependenciesFromSelf().stream()
                                .map(dependency -> grouping.apply(dependency.getTargetClass()))
                                .filter(name -> name.startsWith(ROOT))
                                .toList());
            }
        }
        // Warshall's transitive closure.
        reachable.forEach((via, successors) -> reachable.values().stream()
                .filter(targets -> targets.contains(via))
                .forEach(targets -> targets.addAll(successors)));
        return reachable.entrySet().stream()
                .map(entry -> entry.getValue().stream()
                        .filter(target ->
                                reachable.getOrDefault(target, Set.of()).contains(entry.getKey()))
                        .collect(Collectors.toSet()))
                .filter(cycle -> cycle.size() > 1)
                .collect(Collectors.toSet());
    }
}
