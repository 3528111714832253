package com.dinvale.modelpool.cli;

import com.dinvale.modelpool.cli.admin.EditCommand;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.IDefaultValueProvider;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/** Takes the default of {@code --some-option} from the variable {@code MODELPOOL_SOME_OPTION}. */
final class EnvironmentDefaults implements IDefaultValueProvider {
    /** The options of client commands that, if they came from the environment, would lead away from {@code --dir}. */
    private static final Set<String> REMOTE_OPTIONS =
            Set.of("--controllers", "--token-file", "--ca-file", "--store", "--gateway-addresses", "--key-file");

    /** The options of {@code set} that name a model's fields. Other commands use the same names for other values. */
    private static final Set<String> FIELD_OPTIONS = Set.of("--slots", "--replicas", "--rate", "--burst");

    private final Map<String, String> environment;
    private final Set<String> givenOptions;

    EnvironmentDefaults(Map<String, String> environment, List<String> arguments) {
        // A training run must not be sent to the user's cluster, or changed in any other way.
        this.environment = environment.containsKey("MODELPOOL_TRAINING") ? Map.of() : environment;
        givenOptions =
                arguments.stream().map(argument -> argument.split("=", 2)[0]).collect(Collectors.toSet());
    }

    @Override
    public @Nullable String defaultValue(ArgSpec argument) {
        if (!(argument instanceof OptionSpec option)
                || option.usageHelp()
                || option.versionHelp()
                || isOverridden(option)
                || selectsZoneToChange(option)
                || describesModel(option)) {
            return null;
        }
        String name = option.longestName();
        String value = environment.get(
                "MODELPOOL_" + name.replaceAll("^-+", "").replace('-', '_').toUpperCase(Locale.ROOT));
        if (value != null && name.equals("--controllers") && !option.isMultiValue()) {
            // For a local cluster this option is a count, to which the addresses of another cluster do not apply.
            return value.matches("\\d+") ? value : null;
        }
        return selectsAnotherCluster(option) ? null : value;
    }

    /** {@code MODELPOOL_MEMORY} and {@code MODELPOOL_LABEL} are those of this host's worker, and must not change a model. */
    private static boolean describesModel(OptionSpec option) {
        return option.command().userObject() instanceof EditCommand
                && List.of("--memory", "--label", "--environment", "--runtime").contains(option.longestName());
    }

    /** {@code MODELPOOL_ZONE} is the zone of this host, and must not make {@code drain} empty all of it. */
    private static boolean selectsZoneToChange(OptionSpec option) {
        return option.longestName().equals("--zone")
                && option.command().positionalParameters().stream()
                        .anyMatch(parameter -> parameter.paramLabel().equals("WORKER"));
    }

    /** A given flag must have no default from the environment, because picocli sets it to the opposite of its default. */
    private boolean isOverridden(OptionSpec option) {
        boolean field = FIELD_OPTIONS.contains(option.longestName())
                && option.command().parent().name().equals("set");
        return !Collections.disjoint(givenOptions, field ? FIELD_OPTIONS : List.of(option.names()));
    }

    /** A cluster that the command line names takes precedence over one that the environment names. */
    private boolean selectsAnotherCluster(OptionSpec option) {
        if (option.command().findOption("--ca-file") == null) {
            return false;
        }
        return option.longestName().equals("--dir")
                ? givenOptions.contains("--controllers") || givenOptions.contains("--gateway-addresses")
                : givenOptions.contains("--dir") && REMOTE_OPTIONS.contains(option.longestName());
    }
}
