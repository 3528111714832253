package com.dinvale.modelpool.api.pool;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dinvale.modelpool.api.InvalidInputException;
import com.dinvale.modelpool.api.proto.TenantPolicy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TenantSchemaTest {
    private static List<TenantPolicy> parseTenants(String entries) {
        return PoolFile.parseYaml("tenants: [" + entries + "]").tenants();
    }

    @Test
    void fileKeepsItsTenantsThroughFormatting() {
        PoolFile file = PoolFile.parseYaml("tenants: [{name: b, weight: 2.5}, {name: a, quota: {rate: 100}}]");
        assertThat(file.tenants())
                .extracting(tenant -> tenant.getName() + " " + tenant.getWeight() + " " + tenant.getQuotaRate())
                .containsExactly("a 1.0 100.0", "b 2.5 0.0");
        assertThat(PoolFile.parseYaml(file.formatYaml())).isEqualTo(file);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{name: a, weight: 0} | tenants[0].weight is 0; expected a number from 0.001",
                "{name: a, quota: {rate: -1}} | tenants[0].quota.rate is -1",
                "{name: a}, {name: a} | tenants[1].name is 'a', which an earlier tenant has",
                "{name: a b} | tenants[0].name has the character U+0020",
                "{name: 7} | may need quotes",
                "{weight: 1} | tenants[0].name is required"
            })
    void errorNamesTheField(String entries, String message) {
        assertThatThrownBy(() -> parseTenants(entries))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining(message);
    }

    @Test
    void describesEachChange() {
        assertThat(TenantSchema.describeChanges(
                        parseTenants("{name: a}, {name: b}, {name: c}"),
                        parseTenants("{name: b, weight: 3}, {name: c}, {name: d, quota: {rate: 5}}")))
                .containsExactly(
                        "~ tenant b: weight 1 -> weight 3",
                        "+ tenant d: weight 1, quota.rate 5",
                        "- tenant a: remove weight 1");
    }
}
