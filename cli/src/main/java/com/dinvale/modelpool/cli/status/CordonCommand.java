package com.dinvale.modelpool.cli.status;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.cli.admin.AdminCommand;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command whose target is one worker, or every worker of a zone. */
abstract class CordonCommand extends AdminCommand {
    @Parameters(paramLabel = "WORKER", arity = "0..1")
    String workerId = "";

    @Option(names = "--zone", paramLabel = "ZONE", description = "Every worker of this zone, instead of one worker.")
    String zone = "";

    /** Returns the target's resource in the admin API. */
    String getTargetPath() {
        if (workerId.isEmpty() == zone.isEmpty()) {
            throw new InvalidInputException("give either a worker's id or --zone");
        }
        return zone.isEmpty() ? "/v1/workers/" + encodeUriPart(workerId) : "/v1/zones/" + encodeUriPart(zone);
    }

    String getTargetName() {
        return zone.isEmpty() ? workerId : "zone " + zone;
    }
}
