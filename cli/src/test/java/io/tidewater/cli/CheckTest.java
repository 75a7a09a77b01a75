package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.TestCluster.Result;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class CheckTest {
    /** Which of these a minute of faults leaves time for is a matter of chance, so the run waits for them all. */
    private static final List<String> EXERCISED = List.of(
            "http write duplicate",
            "http status not_written",
            "http write replicated",
            "native write replicated",
            "postgres write replicated",
            "http lookup group ok",
            "native lookup group ok",
            "postgres lookup group ok",
            "http read table ok",
            "native read table ok",
            "postgres read table ok",
            "iceberg read table ok",
            "http namedread ok",
            "http resend ok",
            "http agedread ok",
            "http gaugeread cut_and_token ok",
            "http gaugeread search ok",
            "http gaugeread view ok",
            "http keyedread changes ok",
            "http removal ok",
            "http viewchanges ok",
            "http heldstatus not_written",
            "http heldwrite FENCED",
            "http keyuse revoke ok",
            "native increment replicated ok",
            "native increment durable ok",
            "short_reads_total");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void aMinuteOfFaultsBreaksNoGuarantee() {
        Result run = TestCluster.run(
                "check",
                "--dir=" + folder,
                "--port=" + TestCluster.firstPortFor(3),
                "--seconds=60",
                "--seed=1",
                "--until=" + String.join(",", EXERCISED),
                // The others take half a minute each.
                "--faults=kill,kill-all,kill-engine,restart,pause,cut,one-way-cut,clock-jump,empty-disk,old-disk,corrupt-disk,lose-all-disks,store",
                "--finders=1",
                "--producers=50",
                "--rate=" + Math.min(50, 7 * Runtime.getRuntime().availableProcessors()),
                "--partitions=6",
                "--set=hot.max_bytes=4MiB",
                "--set=seal.interval=2s",
                "--set=compaction.fan_in=3");

        assertThat(run.exitCode()).as(run.out() + run.err()).isZero();
        assertThat(run.out()).contains("recovered in", "duplicate=", "not_written=", ", 0 violations");
        for (String via : List.of("http", "native", "postgres")) {
            assertThat(run.out()).containsPattern(via + " write .*replicated=");
            assertThat(run.out()).containsPattern(via + " lookup group .*ok=");
        }
        for (String via : List.of("http", "native", "postgres", "iceberg")) {
            assertThat(run.out()).containsPattern(via + " read table .*ok=");
        }
        for (String call : List.of("namedread", "resend", "agedread", "keyuse revoke", "gaugeread view", "heldread")) {
            assertThat(run.out()).containsPattern("http " + call + " .*ok=");
        }

        assertThat(run.out())
                .containsPattern("increment replicated .*ok=")
                .containsPattern("increment durable .*ok=")
                .containsPattern("short_reads_total=[1-9]");

        Result again = TestCluster.run("check", "--judge=" + folder.resolve("history.jsonl.gz"));
        assertThat(run.out()).endsWith(again.out());
        assertThat(again.exitCode()).isZero();
    }

    @Test
    void refusesAnUnknownFaultBeforeStartingAnything() {
        Result run = TestCluster.run("check", "--dir=" + folder, "--faults=kill,flood");

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).contains("flood", "one-way-cut");
        assertThat(folder).isEmptyDirectory();
    }
}
