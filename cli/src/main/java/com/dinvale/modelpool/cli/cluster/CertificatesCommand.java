package com.dinvale.modelpool.cli.cluster;

import com.dinvale.modelpool.api.NodeRole;
import com.dinvale.modelpool.transport.CertificateAuthority;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Issues one node's TLS credentials. */
@Command(name = "certificates", description = "Issue a node's TLS credentials; the first use creates the authority.")
public final class CertificatesCommand implements Runnable {
    @Option(
            names = "--authority-dir",
            required = true,
            paramLabel = "DIR",
            description = "Directory of ca.crt and ca.key. Keep it off the nodes.")
    Path authorityDirectory = Path.of("");

    @Option(
            names = "--role",
            required = true,
            description = "controller, gateway, worker, store, or monitor (reads metrics only).")
    NodeRole role = NodeRole.MONITOR;

    @Option(
            names = "--hosts",
            split = ",",
            paramLabel = "HOST",
            description = "Names and addresses by which clients reach the node.")
    List<String> hosts = new ArrayList<>();

    @Option(
            names = "--validity",
            defaultValue = "365d",
            description = "Lifetime of the certificate (default: ${DEFAULT-VALUE}).")
    Duration validity = Duration.ZERO;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Directory to write, for the node's --tls-dir.")
    Path outputDirectory = Path.of("");

    @Override
    public void run() {
        new CertificateAuthority(authorityDirectory).issueCertificate(role, hosts, validity, outputDirectory);
        System.out.println("Wrote ca.crt, tls.crt and tls.key for role " + role.getLabel() + " to " + outputDirectory);
    }
}
