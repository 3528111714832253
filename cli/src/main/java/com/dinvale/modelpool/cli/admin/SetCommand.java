package com.dinvale.modelpool.cli.admin;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.client.admin.AdminClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes single fields of a model. */
@Command(
        name = "set",
        description = "Change a model's quota or reserve.",
        subcommands = {SetCommand.Quota.class, SetCommand.Reserve.class})
public final class SetCommand {
    @Command(name = "quota", description = "Change a model's quota.")
    static final class Quota extends EditCommand {
        @Parameters(paramLabel = "MODEL")
        String name = "";

        @Option(names = "--rate", description = "Requests per second, pool-wide.")
        @Nullable
        Double rate;

        @Option(
                names = "--burst",
                description =
                        "Requests that may arrive at once (default: unchanged, or derived from the rate as before).")
        @Nullable
        Double burst;

        @Override
        protected void runCommand(AdminClient client) {
            if (rate == null && burst == null) {
                throw new InvalidInputException("give --rate, --burst or both");
            }
            editModels(client, name, "set quota " + name, false, model -> {
                ModelPolicy.Builder edited = model.toBuilder().setQuotaRate(rate == null ? model.getQuotaRate() : rate);
                return (burst == null ? edited : edited.setQuotaBurst(burst).setBurstDerived(false)).build();
            });
        }
    }

    @Command(name = "reserve", description = "Change a model's reserved slots or pinned replicas.")
    static final class Reserve extends EditCommand {
        @Parameters(paramLabel = "MODEL")
        String name = "";

        @Option(names = "--slots", description = "Guaranteed execution slots.")
        @Nullable
        Double slots;

        @Option(names = "--replicas", description = "Pinned replicas.")
        @Nullable
        Integer replicas;

        @Override
        protected void runCommand(AdminClient client) {
            if (slots == null && replicas == null) {
                throw new InvalidInputException("give --slots, --replicas or both");
            }
            editModels(
                    client,
                    name,
                    "set reserve " + name,
                    false,
                    model -> model.toBuilder()
                            .setReserveSlots(slots == null ? model.getReserveSlots() : slots)
                            .setReserveReplicas(replicas == null ? model.getReserveReplicas() : replicas)
                            .build());
        }
    }
}
