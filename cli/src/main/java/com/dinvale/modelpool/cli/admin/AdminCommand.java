package com.dinvale.modelpool.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.cli.options.ClusterOptions;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A command that calls the admin API, and prints the result as text or JSON. */
public abstract class AdminCommand implements Runnable {
    @Mixin
    protected ClusterOptions cluster = new ClusterOptions();

    @Option(names = "--json", description = "Print JSON.")
    protected boolean json;

    /** Runs before the client is created. */
    void prepareCommand() {}

    protected abstract void runCommand(AdminClient client);

    @Override
    public final void run() {
        prepareCommand();
        try (AdminClient client = cluster.createAdminClient()) {
            runCommand(client);
        }
    }

    protected final void printResult(Object result, String text) {
        System.out.println(
                json ? JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValueAsString(result) : text);
    }

    /** Prints the objects in the list {@code reply[listKey]}, with one column for each of {@code keys}. */
    protected final void printTable(JsonNode reply, String listKey, String... keys) {
        List<List<String>> rows = new ArrayList<>();
        rows.add(List.of(keys).stream().map(key -> key.toUpperCase(Locale.ROOT)).toList());
        reply.path(listKey)
                .forEach(element -> rows.add(List.of(keys).stream()
                        .map(key -> formatCell(element.path(key)))
                        .toList()));
        StringBuilder format = new StringBuilder();
        for (int column = 0; column < keys.length; column++) {
            int index = column;
            format.append("%-")
                    .append(rows.stream()
                                    .mapToInt(row -> row.get(index).length())
                                    .max()
                                    .orElse(0)
                            + 2)
                    .append('s');
        }
        printResult(
                reply,
                String.join(
                        "\n",
                        rows.stream()
                                .map(row -> String.format(Locale.ROOT, format.toString(), row.toArray())
                                        .stripTrailing())
                                .toList()));
    }

    protected static String formatCell(JsonNode value) {
        return value.isArray()
                ? String.join(",", value.valueStream().map(JsonNode::asString).toList())
                : value.asString("");
    }

    static String encodeJson(Object body) {
        return JsonMapper.shared().writeValueAsString(body);
    }

    protected static String encodeUriPart(String text) {
        return URLEncoder.encode(text, UTF_8).replace("+", "%20");
    }
}
