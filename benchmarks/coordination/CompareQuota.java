import com.dinvale.modelpool.bench.history.History;
import com.dinvale.modelpool.bench.history.ReplyCode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Replays a history through one central token bucket per model, and compares its refusals with the pool's. The scenario
 * must have no groups of models, no quota changes and the default burst.
 *
 * <p>Usage: {@code java -cp "$(bin/build)/lib/*:$(bin/build)/lib/tools/*" benchmarks/coordination/CompareQuota.java DIR/history.bin}
 */
final class CompareQuota {
    private record Request(long sentMicros, long latencyMicros, boolean refused) {}

    public static void main(String[] arguments) {
        History history = new History(List.of(Path.of(arguments[0])));
        Map<Integer, List<Request>> requestsByModel = new TreeMap<>();
        history.forEachAttempt(attempt -> requestsByModel
                .computeIfAbsent(attempt.model, _ -> new ArrayList<>())
                .add(new Request(
                        attempt.sentMicros,
                        attempt.endMicros - attempt.sentMicros,
                        attempt.code == ReplyCode.QUOTA_EXCEEDED)));
        System.out.println("MODEL        OFFERED  CENTRAL%  EXCESS_PP  REFUSAL_P50_MS  REFUSAL_P99_MS");
        requestsByModel.forEach((index, requests) -> {
            var model = history.getHeader().scenario().models().get(index);
            printComparison(model.name(), model.quotaRps(), requests, history.getStartMicros());
        });
    }

    private static void printComparison(String name, double rate, List<Request> requests, long startMicros) {
        requests.sort(Comparator.comparingLong(Request::sentMicros));
        double burst = Math.max(10, rate / 4);
        double tokens = burst;
        long previousMicros = requests.getFirst().sentMicros();
        long offeredCount = 0;
        long centralRefusalCount = 0;
        List<Long> refusalMicros = new ArrayList<>();
        for (Request request : requests) {
            tokens = Math.min(burst, tokens + rate * (request.sentMicros() - previousMicros) / 1e6);
            previousMicros = request.sentMicros();
            boolean admitted = tokens >= 1;
            tokens -= admitted ? 1 : 0;
            if (request.sentMicros() >= startMicros) {
                offeredCount++;
                centralRefusalCount += admitted ? 0 : 1;
                if (request.refused()) {
                    refusalMicros.add(request.latencyMicros());
                }
            }
        }
        refusalMicros.sort(null);
        System.out.printf(
                "%-10s %9d %9.3f %+10.3f %15.2f %15.2f%n",
                name,
                offeredCount,
                100.0 * centralRefusalCount / offeredCount,
                100.0 * (refusalMicros.size() - centralRefusalCount) / offeredCount,
                getQuantileMillis(refusalMicros, 0.5),
                getQuantileMillis(refusalMicros, 0.99));
    }

    private static double getQuantileMillis(List<Long> sortedMicros, double quantile) {
        return sortedMicros.isEmpty() ? 0 : sortedMicros.get((int) (sortedMicros.size() * quantile)) / 1e3;
    }
}
