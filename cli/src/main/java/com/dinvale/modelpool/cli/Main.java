package com.dinvale.modelpool.cli;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.OperationFailedException;
import com.dinvale.modelpool.api.TrustedAuthorities;
import com.dinvale.modelpool.cli.options.Converters;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import tools.jackson.databind.json.JsonMapper;

/** The {@code modelpool} command. Exit status: 0 success, 1 a check or operation failed, 2 bad usage or input. */
@Command(
        name = "modelpool",
        description = "A shared model-serving pool with per-model quotas and reserves.",
        footer = "%nEvery option can also be set in the environment: --worker-slots is MODELPOOL_WORKER_SLOTS.")
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    @Option(
            names = {"-V", "--version"},
            versionHelp = true,
            description = "Print the version.")
    boolean versionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        if (Boolean.getBoolean("modelpool.preload")) {
            preloadLibraries();
        }
        for (String argument : arguments) {
            if (argument.contains("\uFFFD")) {
                System.err.println("modelpool: argument '" + argument + "' is not valid text in the locale's encoding, "
                        + System.getProperty("native.encoding"));
                System.exit(2);
            }
        }
        CommandLine commandLine = createCommandLine(arguments);
        int status = commandLine.execute(arguments);
        if (status == 0 && System.out.checkError()) {
            commandLine.getErr().println("modelpool: cannot write to standard output; the output is incomplete");
            status = 1;
        }
        System.exit(status);
    }

    /** Initializes Jackson and TLS while the arguments are parsed; in a client command, the three take about equally long. */
    private static void preloadLibraries() {
        Thread.ofPlatform().daemon().start(() -> JsonMapper.shared().readTree("{}"));
        Thread.ofPlatform()
                .daemon()
                .start(() -> TrustedAuthorities.createClientContext(List.of()).getDefaultSSLParameters());
    }

    /** Builds only the subcommand that {@code arguments} name, if any, because reflection over all of them slows start-up. */
    public static CommandLine createCommandLine(String... arguments) {
        CommandLine commandLine = new CommandLine(new Main());
        Subcommands.selectCommands(arguments.length == 0 ? "" : arguments[0]).forEach(commandLine::addSubcommand);
        commandLine
                .getCommandSpec()
                .version("modelpool "
                        + Objects.requireNonNullElse(Main.class.getPackage().getImplementationVersion(), "unpackaged"));
        Converters.registerAll(commandLine);
        return commandLine
                .setExpandAtFiles(false)
                .setDefaultValueProvider(new EnvironmentDefaults(System.getenv(), List.of(arguments)))
                .setParameterExceptionHandler(Main::reportUsageError)
                .setExecutionExceptionHandler((exception, failed, parsed) -> reportFailure(exception, failed));
    }

    private static int reportUsageError(CommandLine.ParameterException exception, String[] arguments) {
        CommandLine failed = exception.getCommandLine();
        failed.getErr().println("modelpool: " + exception.getMessage());
        if (!failed.getSubcommands().isEmpty() && !(exception instanceof CommandLine.UnmatchedArgumentException)) {
            failed.usage(failed.getErr());
            return 2;
        }
        CommandLine.UnmatchedArgumentException.printSuggestions(exception, failed.getErr());
        failed.getErr().println("See '" + failed.getCommandSpec().qualifiedName() + " --help'.");
        return 2;
    }

    private static int reportFailure(Exception exception, CommandLine failed) throws Exception {
        Throwable cause = exception instanceof CompletionException ? exception.getCause() : exception;
        if (cause instanceof InvalidInputException
                || cause instanceof OperationFailedException
                || cause instanceof UncheckedIOException) {
            failed.getErr().println("modelpool: " + cause.getMessage());
            return cause instanceof InvalidInputException ? 2 : 1;
        }
        throw exception;
    }
}
