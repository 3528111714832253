package com.dinvale.modelpool.cli.bench;

import com.dinvale.modelpool.bench.Json;
import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.host.ExternalFaults;
import com.dinvale.modelpool.bench.report.Report;
import com.dinvale.modelpool.bench.report.Reports;
import com.dinvale.modelpool.bench.report.TextSummary;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Checks recorded histories. */
@Command(name = "check", description = "Check a recorded history against the promises.")
public final class CheckCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "HISTORY",
            description = "The history files of one run, or directories that hold them.")
    List<Path> paths = new ArrayList<>();

    @Option(names = "--output", paramLabel = "DIR", description = "Also write the report's files to this directory.")
    @Nullable
    Path output;

    @Option(names = "--json", description = "Print the report as JSON.")
    boolean json;

    @Option(
            names = "--faults",
            paramLabel = "FILE",
            description = "Faults that were injected from outside, in the form of external-faults.json.")
    @Nullable
    Path faultsFile;

    @Override
    public Integer call() {
        History history = new History(paths);
        if (faultsFile != null) {
            history.addExternalEvents(ExternalFaults.readEvents(faultsFile, history));
        }
        Report report = Reports.createReport(history);
        if (output != null) {
            Reports.writeReport(report, output);
        }
        System.out.print(json ? Json.MAPPER.writeValueAsString(report) + "\n" : TextSummary.formatReport(report));
        return report.passed() ? 0 : 1;
    }
}
