package com.dinvale.modelpool.client.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class LargeBackupTest {
    @Test
    @ExpectedFailure(journal = "large-pool-has-no-backup.md", message = "is not JSON")
    void backupOfAPolicyOf75MebibytesIsParsed() {
        int base64Length = (75 << 20) / 3 * 4;
        AdminReply reply = new AdminReply(200, "{\"state\": \"" + "A".repeat(base64Length) + "\"}");

        assertThat(reply.requireSuccess().path("state").stringValue().length()).isEqualTo(base64Length);
    }
}
