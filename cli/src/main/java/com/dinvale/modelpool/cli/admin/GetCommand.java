package com.dinvale.modelpool.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
import java.util.OptionalLong;
import picocli.CommandLine.Command;

/** Prints the pool. */
@Command(name = "get", description = "Print the pool with its revision, as a file that 'apply' takes.")
public final class GetCommand extends AdminCommand {
    static PoolFile fetchPool(AdminClient client) {
        AdminReply reply = client.sendRequest("GET", "/v1/pool", null);
        if (reply.status() != 200) {
            reply.requireSuccess();
        }
        return PoolFile.parseJson(reply.body().getBytes(UTF_8));
    }

    /** Returns the pool's revision if those after {@code revision} have only recorded the progress of rollouts. */
    static OptionalLong findUneditedRevision(AdminClient client, long revision) {
        AdminReply reply = client.sendRequest("GET", "/v1/pool/revision?unedited_since=" + revision, null);
        return reply.status() == 200
                ? OptionalLong.of(reply.parseJson().path("revision").asLong())
                : OptionalLong.empty();
    }

    @Override
    protected void runCommand(AdminClient client) {
        PoolFile pool = fetchPool(client);
        printResult(pool.formatTree(), json ? "" : pool.formatYaml().stripTrailing());
    }
}
