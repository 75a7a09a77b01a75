package io.tidewater.scan.engine;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A process's memory, but for mapped files. Only Linux says, and elsewhere both figures are 0.
 *
 * @param residentBytes in use or swapped out
 * @param reservedBytes writable, whether it has been touched or not
 */
public record ProcessMemory(long residentBytes, long reservedBytes) {
    public static ProcessMemory of(long pid) {
        try {
            List<String> status = Files.readAllLines(Path.of("/proc/" + pid + "/status"));
            return new ProcessMemory(bytes(status, "RssAnon:") + bytes(status, "VmSwap:"), bytes(status, "VmData:"));
        } catch (IOException _) {
            return new ProcessMemory(0, 0);
        }
    }

    private static long bytes(List<String> status, String name) {
        return status.stream()
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
                .sum();
    }
}
