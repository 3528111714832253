package com.dinvale.modelpool.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final String ROOT = "com.dinvale.modelpool";
    private static final String[] MODULES = {
        "api",
        "core",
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
        "transport, api",
        "runtime, api",
        "client, api",
        "artifact, api core transport",
        "gateway, api core transport",
        "worker, api core transport artifact runtime",
        "controller, api core transport artifact",
        "proxy, api transport client",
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
}
