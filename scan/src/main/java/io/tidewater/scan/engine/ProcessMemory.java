package io.tidewater.scan.engine;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;

/**
 * A process's memory, but for mapped files. Only Linux says, and elsewhere both figures are 0.
 *
 * @param residentBytes in use or swapped out
 * @param reservedBytes writable, whether it has been touched or not
 */
public record ProcessMemory(long residentBytes, long reservedBytes) {
    private static final int MAX_STATUS_BYTES = 1 << 20;

    public static ProcessMemory of(long pid) {
        try (InputStream file = new FileInputStream("/proc/" + pid + "/status")) {
            String status = new String(file.readNBytes(MAX_STATUS_BYTES), StandardCharsets.ISO_8859_1);
            return new ProcessMemory(bytes(status, "RssAnon:") + bytes(status, "VmSwap:"), bytes(status, "VmData:"));
        } catch (IOException _) {
            return new ProcessMemory(0, 0);
        }
    }

    /** A process that has ended has no such lines. */
    private static long bytes(String status, String name) {
        int at = status.indexOf(name);
        return at < 0
                ? 0
                : Long.parseLong(status.substring(at + name.length(), status.indexOf("kB", at))
                                .strip())
                        << 10;
    }
}
