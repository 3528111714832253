package com.dinvale.modelpool.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the machine, so that the leader knows which workers share CPUs. */
final class MachineId {
    private MachineId() {}

    /** Virtual machines that are restored from one snapshot share a boot id, so the host name is part of the id. */
    static String readMachineId() {
        try {
            return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip() + "/"
                    + Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                            .strip();
        } catch (IOException e) {
            return "";
        }
    }
}
