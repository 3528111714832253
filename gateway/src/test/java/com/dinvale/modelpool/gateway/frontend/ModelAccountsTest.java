package com.dinvale.modelpool.gateway.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import com.dinvale.modelpool.api.Reason;
import com.dinvale.modelpool.api.proto.ModelPolicy;
import com.dinvale.modelpool.api.proto.Priority;
import com.dinvale.modelpool.gateway.backend.ReplyCounts;
import com.dinvale.modelpool.gateway.frontend.FrontendState.ModelAccount;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ModelAccountsTest {
    private final ModelAccounts accounts = new ModelAccounts();

    private ModelAccount getAccount(String name, Priority priority) {
        return accounts.getAccount(
                ModelPolicy.newBuilder().setName(name).setPriority(priority).build());
    }

    @Test
    void scanKeepsABoundedNumberOfAccountsAndCountsEveryReply() {
        ModelAccount critical = getAccount("critical", Priority.CRITICAL);
        ModelAccount dropped = getAccount("dropped", Priority.STANDARD);
        for (int index = 0; index < 100_000; index++) {
            getAccount("model-" + index, Priority.STANDARD).replyCounts.recordFailure(Reason.DEADLINE);
        }
        dropped.replyCounts.recordResult(1);
        Map<String, ReplyCounts> counts = accounts.takeReplyCounts();
        assertThat(counts.size()).isEqualTo(ModelAccounts.MAX_COUNT + 1);
        assertThat(counts.values().stream().mapToLong(ReplyCounts::countReplies).sum())
                .isEqualTo(100_001);
        assertThat(getAccount("critical", Priority.CRITICAL)).isSameAs(critical);
    }
}
