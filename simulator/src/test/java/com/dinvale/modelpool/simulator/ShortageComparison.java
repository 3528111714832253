package com.dinvale.modelpool.simulator;

import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.simulator.ShortageRun.Shape;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Prints a Markdown table of every kind of shortage on every shape of pool. benchmarks/overload/run starts it. */
final class ShortageComparison {
    private record Case(Shape shape, boolean burn, double share, boolean competition) {
        String getName() {
            return "%s %s %s %s"
                    .formatted(shape, burn ? "burn" : "wait", share, competition ? "competition" : "affinity");
        }
    }

    private ShortageComparison() {}

    public static void main(String[] arguments) {
        long seed = arguments.length > 0 ? Long.parseLong(arguments[0]) : 1;
        Pattern pattern = Pattern.compile(arguments.length > 1 ? arguments[1] : "");
        List<Case> cases = new ArrayList<>();
        for (Shape shape : Shape.values()) {
            for (int bits = 0; bits < 8; bits++) {
                cases.add(new Case(shape, bits < 4, bits % 2 == 0 ? 0.5 : 0.25, bits % 4 > 1));
            }
        }
        System.out.println("| Case | Critical in time, % | p99, ms | Reserved, % | Standard, % | Bulk, % "
                + "| Fallbacks by priority, % | CPU time in results, % | Recovery, % |\n" + "|---".repeat(9) + "|");
        cases.parallelStream()
                .filter(each -> pattern.matcher(each.getName()).find())
                .map(each -> runCase(each, seed))
                .forEachOrdered(System.out::println);
    }

    private static String runCase(Case each, long seed) {
        ShortageRun run = new ShortageRun(each.shape, each.burn, seed);
        run.runShortage(each.share, each.competition);
        return String.format(
                Locale.ROOT,
                "| %-40s | %6.2f | %3.0f | %5.1f | %5.1f | %5.1f | %4.1f, %4.1f, %4.1f | %3.0f | %3.0f |",
                each.getName(),
                100 * run.getSuccessRatio("critical", 0, 20),
                run.pool.traffic.getFirst().getP99Millis(2, 14),
                100 * run.getSuccessRatio("reserved", 2, 14),
                100 * run.getSuccessRatio("standard", 2, 14),
                100 * run.getSuccessRatio("bulk", 2, 14),
                100 * run.getFallbackRatio(Priority.CRITICAL),
                100 * run.getFallbackRatio(Priority.STANDARD),
                100 * run.getFallbackRatio(Priority.BULK),
                100 * run.getResultShare(),
                100 * run.getRecoveryRatio());
    }
}
