package io.tidewater.core.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tidewater.core.Level;
import io.tidewater.core.wire.Method;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestLimitsTest {
    @Test
    void aQueryMayHaveMoreParametersThanAStatementCanNameButNotMillions() {
        assertThat(send(Collections.nCopies(200_000, 1)).params()).hasSize(200_000);
        assertThatThrownBy(() -> send(Collections.nCopies(600_000, 1))).hasMessageMatching("(?s).*500.?000.*");
        assertThatThrownBy(() -> send(Collections.nCopies(3, Collections.nCopies(200_000, 1))))
                .hasMessageMatching("(?s).*500.?000.*");
        assertThatThrownBy(() -> send(List.of(List.of(List.of(1))))).isInstanceOf(IllegalArgumentException.class);
    }

    private static QueryRequest send(List<Object> parameters) {
        Method<QueryRequest, QueryPage> method = ClientProtocol.QUERY;
        ByteBuf bytes = Unpooled.buffer();
        method.request()
                .encode(
                        new QueryRequest("SELECT 1", parameters, List.of(), List.of(), false, Level.REPLICATED, 1),
                        bytes);
        return method.request().decode(bytes);
    }
}
