package com.dinvale.modelpool.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dinvale.modelpool.api.pool.PoolFile;
import com.dinvale.modelpool.client.admin.AdminClient;
import com.dinvale.modelpool.client.admin.AdminReply;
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

    @Override
    protected void runCommand(AdminClient client) {
        PoolFile pool = fetchPool(client);
        printResult(pool.formatTree(), json ? "" : pool.formatYaml().stripTrailing());
    }
}
