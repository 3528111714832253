package com.dinvale.modelpool.worker.process;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchedulingSessionTest {
    @Test
    void sessionLeaderRaisesAndRestoresTheWeight(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("stat"), "412 (a) b) S 1 412 412 0 -1");
        SchedulingSession session = new SchedulingSession(directory);
        assertTrue(session.isOwned());

        session.setRaised(true);
        assertEquals("-15", Files.readString(directory.resolve("autogroup")));
        session.setRaised(false);
        assertEquals("0", Files.readString(directory.resolve("autogroup")));
    }

    @Test
    void processGroupLeaderLeavesASharedSessionUnchanged(@TempDir Path directory) throws IOException {
        Files.writeString(directory.resolve("stat"), "412 (java) S 41 412 41 0 -1");
        SchedulingSession session = new SchedulingSession(directory);
        assertFalse(session.isOwned());

        session.setRaised(true);
        assertFalse(Files.exists(directory.resolve("autogroup")));
    }
}
