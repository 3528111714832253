package com.dinvale.modelpool.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class IterativeGzipStreamTest {
    private static byte[] compressText(String text) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(member)) {
            output.write(text.getBytes(UTF_8));
        }
        return member.toByteArray();
    }

    @Test
    void readsTheMembersAroundAnyNumberOfEmptyOnes() throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        byte[] emptyMember = compressText("");
        for (String text : new String[] {"first ", "second", ""}) {
            for (int count = 0; count < 100_000; count++) {
                compressed.writeBytes(emptyMember);
            }
            compressed.writeBytes(compressText(text));
        }
        try (InputStream input = new IterativeGzipStream(new ByteArrayInputStream(compressed.toByteArray()), 4096)) {
            assertThat(input.readAllBytes()).asString(UTF_8).isEqualTo("first second");
        }
    }
}
