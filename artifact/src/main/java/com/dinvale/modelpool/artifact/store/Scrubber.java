package com.dinvale.modelpool.artifact.store;

import com.dinvale.modelpool.api.OperationFailedException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hashes this store's copies, so that a damaged one is found while another store still has an intact one. A copy that was
 * modified or reported is hashed at once, and every other one after each start and then daily.
 */
final class Scrubber implements BackgroundTask.Round {
    private static final Duration CHECK_PERIOD = Duration.ofDays(1);
    /** A periodic check is followed by a pause of this many times its duration, which leaves the disk to readers. */
    private static final int PAUSE_FACTOR = 9;
    /** After periodic checks for this long, the round ends, so that modified copies do not wait for all of them. */
    private static final long ROUND_NANOS = 10_000_000_000L;

    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    private final StoreDirectory directory;
    private final Set<String> reportedDigests = ConcurrentHashMap.newKeySet();

    Scrubber(StoreDirectory directory) {
        this.directory = directory;
    }

    /** A reader has found the copy of {@code digest} damaged. May be called from any thread. */
    void reportDamage(String digest) throws IOException {
        if (!directory.listEntries(List.of(digest)).isEmpty()) {
            reportedDigests.add(digest);
        }
    }

    @Override
    public Duration runRound() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        List<String> urgentDigests = new ArrayList<>();
        List<String> dueDigests = new ArrayList<>();
        for (String digest : directory.listDigests()) {
            Duration age = directory.findCheckAge(digest);
            if (reportedDigests.remove(digest) || isModified(digest)) {
                urgentDigests.add(digest);
            } else if (age == null || age.compareTo(CHECK_PERIOD) > 0) {
                dueDigests.add(digest);
            }
        }
        Duration listingTime = Duration.ofNanos(System.nanoTime() - startNanos);
        urgentDigests.forEach(this::checkArtifact);
        long endNanos = System.nanoTime() + ROUND_NANOS;
        for (String digest : dueDigests) {
            long checkStartNanos = System.nanoTime();
            if (checkStartNanos - endNanos > 0) {
                break;
            }
            checkArtifact(digest);
            TimeUnit.NANOSECONDS.sleep(PAUSE_FACTOR * (System.nanoTime() - checkStartNanos));
        }
        return listingTime;
    }

    private boolean isModified(String digest) throws IOException {
        try {
            return directory.isModified(digest);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private void checkArtifact(String digest) {
        try {
            directory.checkArtifact(digest);
        } catch (NoSuchFileException | OperationFailedException e) {
            // The artifact has been deleted, or its damage has been recorded and logged.
        } catch (IOException e) {
            LOG.error("cannot check {}: {}", digest, e.toString());
        }
    }
}
