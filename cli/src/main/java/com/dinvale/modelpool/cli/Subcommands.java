package com.dinvale.modelpool.cli;

import java.util.LinkedHashMap;
import java.util.Map;

/** The subcommands, in the order of the help text. */
final class Subcommands {
    private static final String[] NAMES =
            ("bench.Demo cluster.Up cluster.Down node.Controller node.Gateway node.Worker node.Store"
                            + " artifact.Push artifact.Artifacts admin.Get admin.Diff admin.Apply admin.Set admin.Approve admin.Rollout admin.Revoke"
                            + " admin.History admin.Bootstrap admin.Snapshot admin.Members admin.Tokens admin.Keys admin.Gateways"
                            + " status.Status status.Describe status.Events status.Drain status.Uncordon status.Workers infer.Infer infer.Measure plan.Plan"
                            + " bench.Bench bench.Check bench.Report bench.Host simulate.Simulate cluster.Certificates cluster.Completion cluster.Train")
                    .split(" ");

    private Subcommands() {}

    /** Returns the subcommand {@code name}, or all of them if there is none of that name. */
    static Map<String, Class<?>> select(String name) {
        Map<String, Class<?>> commands = new LinkedHashMap<>();
        for (String entry : NAMES) {
            try {
                commands.put(
                        entry.substring(entry.indexOf('.') + 1).toLowerCase(java.util.Locale.ROOT),
                        Class.forName(
                                "com.dinvale.modelpool.cli." + entry + "Command",
                                false,
                                Subcommands.class.getClassLoader()));
            } catch (ClassNotFoundException e) {
                // The command is not written yet.
            }
        }
        return commands.containsKey(name) ? Map.of(name, commands.get(name)) : commands;
    }
}
