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
        for (var method : List.of(ClientProtocol.QUERY, ClientProtocol.SMILE_QUERY)) {
            assertThat(sendWith(method, 200_000).params()).hasSize(200_000);
            assertThatThrownBy(() -> sendWith(method, 600_000)).hasMessageMatching("(?s).*500.?000.*");
        }
    }

    private static QueryRequest sendWith(Method<QueryRequest, QueryPage> method, int parameters) {
        ByteBuf bytes = Unpooled.buffer();
        method.request()
                .encode(
                        new QueryRequest(
                                "SELECT 1",
                                Collections.nCopies(parameters, 1),
                                List.of(),
                                List.of(),
                                false,
                                Level.REPLICATED,
                                1),
                        bytes);
        return method.request().decode(bytes);
    }
}
