package com.dinvale.modelpool.cli;

import com.dinvale.modelpool.cli.admin.ApplyCommand;
import com.dinvale.modelpool.cli.admin.ApproveCommand;
import com.dinvale.modelpool.cli.admin.BootstrapCommand;
import com.dinvale.modelpool.cli.admin.DiffCommand;
import com.dinvale.modelpool.cli.admin.GatewaysCommand;
import com.dinvale.modelpool.cli.admin.GetCommand;
import com.dinvale.modelpool.cli.admin.HistoryCommand;
import com.dinvale.modelpool.cli.admin.KeysCommand;
import com.dinvale.modelpool.cli.admin.MembersCommand;
import com.dinvale.modelpool.cli.admin.RevokeCommand;
import com.dinvale.modelpool.cli.admin.RolloutCommand;
import com.dinvale.modelpool.cli.admin.SetCommand;
import com.dinvale.modelpool.cli.admin.SnapshotCommand;
import com.dinvale.modelpool.cli.admin.TokensCommand;
import com.dinvale.modelpool.cli.artifact.ArtifactsCommand;
import com.dinvale.modelpool.cli.artifact.PushCommand;
import com.dinvale.modelpool.cli.bench.BenchCommand;
import com.dinvale.modelpool.cli.bench.CheckCommand;
import com.dinvale.modelpool.cli.bench.DemoCommand;
import com.dinvale.modelpool.cli.bench.HostCommand;
import com.dinvale.modelpool.cli.cluster.CertificatesCommand;
import com.dinvale.modelpool.cli.cluster.DownCommand;
import com.dinvale.modelpool.cli.cluster.TrainCommand;
import com.dinvale.modelpool.cli.cluster.UpCommand;
import com.dinvale.modelpool.cli.deploy.DeployCommand;
import com.dinvale.modelpool.cli.deploy.ImportCommand;
import com.dinvale.modelpool.cli.infer.InferCommand;
import com.dinvale.modelpool.cli.infer.MeasureCommand;
import com.dinvale.modelpool.cli.node.ControllerCommand;
import com.dinvale.modelpool.cli.node.GatewayCommand;
import com.dinvale.modelpool.cli.node.ProxyCommand;
import com.dinvale.modelpool.cli.node.StoreCommand;
import com.dinvale.modelpool.cli.node.WorkerCommand;
import com.dinvale.modelpool.cli.plan.PlanCommand;
import com.dinvale.modelpool.cli.simulate.SimulateCommand;
import com.dinvale.modelpool.cli.status.DescribeCommand;
import com.dinvale.modelpool.cli.status.DrainCommand;
import com.dinvale.modelpool.cli.status.EventsCommand;
import com.dinvale.modelpool.cli.status.LogsCommand;
import com.dinvale.modelpool.cli.status.StatusCommand;
import com.dinvale.modelpool.cli.status.UncordonCommand;
import com.dinvale.modelpool.cli.status.UsageCommand;
import com.dinvale.modelpool.cli.status.WorkersCommand;
import java.util.List;

/** The subcommands, in the order of the help text. A command's class is named for it. */
final class Subcommands {
    private static final List<Class<?>> ALL = List.of(
            DemoCommand.class,
            UpCommand.class,
            DownCommand.class,
            ControllerCommand.class,
            GatewayCommand.class,
            WorkerCommand.class,
            StoreCommand.class,
            ProxyCommand.class,
            DeployCommand.class,
            ImportCommand.class,
            PushCommand.class,
            ArtifactsCommand.class,
            GetCommand.class,
            DiffCommand.class,
            ApplyCommand.class,
            SetCommand.class,
            ApproveCommand.class,
            RolloutCommand.class,
            RevokeCommand.class,
            HistoryCommand.class,
            BootstrapCommand.class,
            SnapshotCommand.class,
            MembersCommand.class,
            TokensCommand.class,
            KeysCommand.class,
            GatewaysCommand.class,
            StatusCommand.class,
            DescribeCommand.class,
            UsageCommand.class,
            EventsCommand.class,
            LogsCommand.class,
            DrainCommand.class,
            UncordonCommand.class,
            WorkersCommand.class,
            InferCommand.class,
            MeasureCommand.class,
            PlanCommand.class,
            BenchCommand.class,
            CheckCommand.class,
            HostCommand.class,
            SimulateCommand.class,
            CertificatesCommand.class,
            CompletionCommand.class,
            TrainCommand.class,
            ReplayCommand.class);

    private Subcommands() {}

    /** Returns the subcommand {@code name}, or all of them if there is none of that name. */
    static List<Class<?>> selectCommands(String name) {
        List<Class<?>> named = ALL.stream()
                .filter(command -> command.getSimpleName().equalsIgnoreCase(name + "Command"))
                .toList();
        return named.isEmpty() ? ALL : named;
    }
}
