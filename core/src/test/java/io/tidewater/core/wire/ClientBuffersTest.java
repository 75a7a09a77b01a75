package io.tidewater.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientBuffersTest {
    @Test
    void onlyOneRequestMayOutgrowTheBudget() {
        ClientBuffers buffers = new ClientBuffers(24 << 20, 0, 60_000);

        assertThat(buffers.resize(0, 30 << 20)).isTrue();
        assertThat(buffers.resize(0, 30 << 20)).isFalse();
        assertThat(buffers.resize(0, 1 << 20)).isTrue();
        assertThat(buffers.resize(30 << 20, 63 << 20)).isTrue();
    }
}
