package com.dinvale.modelpool.gateway.coordination;

import com.dinvale.modelpool.api.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directories of the gateway {@code id} in a data directory, which several gateways may share. A gateway with a new id takes
 * over those of the only other one, if that has exited (journal/bugs/renamed-gateways.md).
 */
record GatewayDirectories(Path dataDirectory, String id) {
    private static final Logger LOG = LoggerFactory.getLogger(GatewayDirectories.class);
    private static final String POLICY_PREFIX = "policy-";

    Path getPolicyDirectory() {
        return dataDirectory.resolve(POLICY_PREFIX + id);
    }

    Path getUsageDirectory() {
        return dataDirectory.resolve("usage-" + id);
    }

    private Path getMountFile() {
        return getPolicyDirectory().resolve("mount");
    }

    private Path getRenamedFile() {
        return dataDirectory.resolve("renamed-" + id);
    }

    /** Whether another id has taken over the directories. The process with those stands for the entry that {@code id} had then. */
    boolean wasRenamed() {
        return Files.exists(getRenamedFile());
    }

    /** Lets a later process tell this directory from a clone. The caller must hold its lock. */
    void recordMount() {
        try {
            Files.writeString(getMountFile(), describeMount());
        } catch (IOException e) {
            LOG.debug("cannot write {}", getMountFile(), e);
        }
    }

    /** A clone has another device or another kernel, and its lock does not show whether the original is in use. */
    private String describeMount() throws IOException {
        return SocketIds.readBootId() + Files.getAttribute(getPolicyDirectory(), "unix:dev") + " "
                + Files.getAttribute(getPolicyDirectory(), "unix:ino");
    }

    /** Returns the id whose directories this gateway has now taken over; empty if it has not. */
    String takeOverDirectories() {
        try {
            List<String> ids = listIds();
            return ids.size() == 1
                            && !ids.contains(id)
                            && tryRename(new GatewayDirectories(dataDirectory, ids.getFirst()))
                    ? ids.getFirst()
                    : "";
        } catch (IOException | OverlappingFileLockException e) {
            LOG.debug("no directory in {} is taken over", dataDirectory, e);
            return "";
        }
    }

    private List<String> listIds() throws IOException {
        try (Stream<Path> paths = Files.list(dataDirectory)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(name -> name.startsWith(POLICY_PREFIX))
                    .map(name -> name.substring(POLICY_PREFIX.length()))
                    .toList();
        }
    }

    private boolean tryRename(GatewayDirectories former) throws IOException {
        if (!Files.readString(former.getMountFile()).equals(former.describeMount())) {
            return false;
        }
        try (FileChannel channel =
                FileChannel.open(former.getPolicyDirectory().resolve("lock"), StandardOpenOption.WRITE)) {
            if (channel.tryLock() == null) {
                return false;
            }
            Files.writeString(former.getRenamedFile(), id);
            StateFiles.syncPath(dataDirectory);
            if (Files.exists(former.getUsageDirectory()) && Files.notExists(getUsageDirectory())) {
                Files.move(former.getUsageDirectory(), getUsageDirectory(), StandardCopyOption.ATOMIC_MOVE);
            }
            Files.move(former.getPolicyDirectory(), getPolicyDirectory(), StandardCopyOption.ATOMIC_MOVE);
            StateFiles.syncPath(dataDirectory);
        }
        LOG.info("took over the directories of the exited gateway {} in {}", former.id(), dataDirectory);
        return true;
    }
}
