package com.dinvale.modelpool.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the machine and the CPUs that this process may use, so that the leader knows which workers share them. */
final class MachineId {
    private static final String CPU_LIST_PREFIX = "Cpus_allowed_list:";

    private MachineId() {}

    /** Virtual machines that are restored from one snapshot share a boot id, so the host name is part of the id. */
    static String readMachineId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip() + "/"
                    + Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                            .strip()
                    + Files.readAllLines(Path.of("/proc/self/status")).stream()
                            .filter(line -> line.startsWith(CPU_LIST_PREFIX))
                            .map(line -> "/"
                                    + line.substring(CPU_LIST_PREFIX.length()).strip())
                            .findFirst()
                            .orElse("");
        } catch (IOException e) {
            return "";
        }
    }
}
