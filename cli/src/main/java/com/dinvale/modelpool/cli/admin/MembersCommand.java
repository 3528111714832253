package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.client.admin.AdminClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Shows and changes the controllers. */
@Command(
        name = "members",
        description = "Show the controllers and why any of them waits; or add, remove or replace them.",
        subcommands = {MembersCommand.Add.class, MembersCommand.Remove.class, MembersCommand.Replace.class})
public final class MembersCommand extends AdminCommand {
    @Override
    protected void runCommand(AdminClient client) {
        printTable(
                client.getJson("/v1/members"),
                "members",
                "id",
                "zone",
                "state",
                "raft",
                "http",
                "epoch",
                "term",
                "revision",
                "cause");
    }

    abstract static class MemberChange extends AdminCommand {
        final void changeMembers(AdminClient client, List<String> removedIds, List<String> addedPeers) {
            JsonNode result = client.sendRequest(
                            "POST",
                            "/v1/members",
                            encodeJson(Map.of(
                                    "remove",
                                    removedIds,
                                    "add",
                                    addedPeers.stream()
                                            .map(MemberChange::parsePeer)
                                            .toList())))
                    .requireSuccess();
            printResult(
                    result,
                    "Epoch " + result.path("epoch").asLong() + " has the members " + formatCell(result.path("members"))
                            + ". Update --peers of the controllers and --controllers of the other nodes before their next start.");
        }

        private static Map<String, String> parsePeer(String peer) {
            String[] parts = peer.split("=", 2);
            if (parts.length != 2) {
                throw new InvalidInputException("member '" + peer + "' is not ID=HOST:PORT");
            }
            return Map.of("id", parts[0], "raft", parts[1]);
        }
    }

    @Command(name = "add", description = "Add controllers that are already running.")
    static final class Add extends MemberChange {
        @Parameters(arity = "1..*", paramLabel = "ID=HOST:PORT", description = "Id and Raft address.")
        List<String> peers = new ArrayList<>();

        @Override
        protected void runCommand(AdminClient client) {
            changeMembers(client, List.of(), peers);
        }
    }

    @Command(name = "remove", description = "Remove controllers. The remaining ones must all be running.")
    static final class Remove extends MemberChange {
        @Parameters(arity = "1..*", paramLabel = "ID")
        List<String> ids = new ArrayList<>();

        @Override
        protected void runCommand(AdminClient client) {
            changeMembers(client, ids, List.of());
        }
    }

    @Command(name = "replace", description = "Replace a controller with one of another id that is already running.")
    static final class Replace extends MemberChange {
        @Parameters(index = "0", paramLabel = "OLD_ID")
        String oldId = "";

        @Parameters(
                index = "1",
                paramLabel = "ID=HOST:PORT",
                description = "Id and Raft address of the new controller.")
        String peer = "";

        @Override
        protected void runCommand(AdminClient client) {
            changeMembers(client, List.of(oldId), List.of(peer));
        }
    }
}
