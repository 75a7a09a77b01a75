package io.tidewater.lake.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.core.Floors;
import io.tidewater.lake.format.FileEntry;
import io.tidewater.lake.format.ObjectKeys;
import io.tidewater.lake.format.Root;
import io.tidewater.lake.testing.Tables;
import io.tidewater.spi.lake.DataFile;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FileMergePolicyTest {
    private final Root root = Root.beforeFirst(Tables.readings(1));

    @Test
    void aFastStreamIsRewrittenTwiceAndKeepsFewRecentFiles() {
        MergeModel model = new MergeModel(8).run(1_800, 1.1, 1_200_000, 0);
        assertThat(model.rewrites()).isLessThanOrEqualTo(2);
        assertThat(model.recentFiles()).isLessThan(25);
    }

    @Test
    void aFastStreamOfWideRowsGoesToFullSizeInOneRewrite() {
        MergeModel model = new MergeModel(25).run(1_800, 1.1, 1_200_000, 0);
        assertThat(model.rewrites()).isLessThanOrEqualTo(1);
        assertThat(model.recentFiles()).isLessThan(40);
    }

    @Test
    void manySmallSealsAreRewrittenAboutThreeTimes() {
        MergeModel model = new MergeModel(8).run(1_800, 6, 300_000, 0);
        assertThat(model.rewrites()).isLessThan(3.5);
        assertThat(model.recentFiles()).isLessThan(25);
    }

    @Test
    void aBackfillOfTwoWeeksIsRewrittenOnceAsItComesAndOnceMoreAfterward() {
        MergeModel model = new MergeModel(16).withUnevenFiles().run(330, 7, 300_000, 2_500_000);
        assertThat(model.rewrites()).isLessThan(1.15);
        assertThat(model.recentFiles()).isLessThan(70);
        model.run(300, 0, 0, 0);
        assertThat(model.rewrites()).isLessThan(2.05);
        assertThat(model.fileCount()).isLessThan(100);
    }

    @Test
    void aBackfillInFullSizedSealsIsRewrittenOnlyOnce() {
        MergeModel model = new MergeModel(16).sealingByDay().run(600, 0.2, 300_000, 2_500_000);
        assertThat(model.recentFiles()).isLessThan(25);
        model.run(300, 0, 0, 0);
        assertThat(model.rewrites()).isLessThan(1.25);
        assertThat(model.fileCount()).isLessThan(200);
    }

    @Test
    void aFastStreamInFullSizedSealsIsNotRewritten() {
        MergeModel model = new MergeModel(25).sealingByDay().run(1_800, 0.2, 1_200_000, 0);
        assertThat(model.rewrites()).isZero();
        assertThat(model.recentFiles()).isLessThan(65);
    }

    @Test
    void aBackfillThatNeverPausesLeavesABoundedNumberOfSmallFiles() {
        MergeModel model = new MergeModel(16).run(1_200, 7, 300_000, 2_500_000);
        assertThat(model.rewrites()).isLessThan(2.05);
        assertThat(model.fileCount()).isLessThan(15 * 100 + 100);
    }

    @Test
    void threeHundredWritersAreRewrittenTwiceAndLeaveFarFewerRecentFilesThanNodes() {
        MergeModel model = new MergeModel(25).onNodes(300).run(900, 20, 1_200_000, 0);
        assertThat(model.rewrites()).isLessThan(2.05);
        assertThat(model.recentFiles()).isLessThan(100);
    }

    @Test
    void aFewDozenSmallFilesAreMergedWithinFifteenSeconds() {
        assertThat(new MergeModel(8).run(4, 9, 900, 0).run(15, 0, 0, 0).fileCount())
                .isEqualTo(1);
    }

    @Test
    void filesThatNoMergeCanImproveAreSettled() {
        long settledBytes = Tables.settings().settledBytes();
        long rows = settledBytes / 8;
        DataFile ofYears = Tables.file(1, 1, rows, 0, 2_000 * Tables.DAY);
        DataFile ofMonths = Tables.file(1, 1, rows, 0, 200 * Tables.DAY);
        DataFile full = ObjectKeys.describe(
                ObjectKeys.dataFile(Tables.ID, 1, 1, 10, true, null, "n1"), 800, 100, ofMonths.bounds());

        assertThat(full.level()).isEqualTo(10);
        assertThat(List.of(
                        new FileEntry(ofYears, FileEntry.UNSPLIT, 1, 1),
                        new FileEntry(ofMonths, FileEntry.UNSPLIT, 1, 1),
                        new FileEntry(full, 5, 1, 1),
                        new FileEntry(full, FileEntry.UNSPLIT, 1, 1)))
                .extracting(entry -> entry.isSettled(root.table(), settledBytes))
                .containsExactly(true, false, true, false);
        assertThat(new FileMergePolicy(Tables.settings())
                        .plan(root, List.of(new FileEntry(full, FileEntry.UNSPLIT, 1, 1)), 3, 0, 0))
                .singleElement()
                .matches(FileMergePolicy.Job::splitByDay);
    }

    @Test
    void largeMergesOfPastDaysTakeTurnsUnlessManyAreDue() {
        FileMergePolicy.Job past = jobOf(3, 10_000_000);
        List<FileMergePolicy.Job> two = List.of(past, past);
        assertThat(FileMergePolicy.waitsItsTurn(past, 14, two, 3, 9)).isTrue();
        assertThat(FileMergePolicy.waitsItsTurn(past, 14, List.of(past, jobOf(9, 10_000_000)), 3, 9))
                .isFalse();
        assertThat(FileMergePolicy.waitsItsTurn(past, 14, two, 6, 9)).isFalse();
        assertThat(FileMergePolicy.waitsItsTurn(past, 100, two, 3, 9)).isFalse();
        assertThat(List.of(jobOf(3, 1_000), jobOf(9, 10_000_000), jobOf(FileEntry.UNSPLIT, 10_000_000)))
                .noneMatch(job -> FileMergePolicy.waitsItsTurn(job, 14, two, 3, 9));
    }

    private static FileMergePolicy.Job jobOf(int day, long rows) {
        return new FileMergePolicy.Job(
                List.of(new FileEntry(Tables.file(0, 1, rows, 0, 0), day, 1, 1)), false, day, Floors.NONE);
    }

    @Test
    void fewRowsOverManyDaysAreNotSplitIntoMoreFiles() {
        List<FileEntry> files = IntStream.range(0, 40)
                .mapToObj(version -> new FileEntry(
                        Tables.file(0, 0, 1_000, 0, 700 * Tables.DAY), FileEntry.UNSPLIT, version, version))
                .toList();
        assertThat(new FileMergePolicy(Tables.settings()).plan(root, files, 3, 0, 0))
                .singleElement()
                .satisfies(job -> {
                    assertThat(job.inputs()).hasSize(40);
                    assertThat(job.splitByDay()).isFalse();
                });
    }

    @Test
    void aLoneFreshFileGainsItsDayOnceTwoSealsHaveFailedToCome() {
        List<FileEntry> lone = List.of(new FileEntry(Tables.file(0, 0, 10, 0, 1), FileEntry.UNSPLIT, 1, 1));
        FileMergePolicy policy = new FileMergePolicy(Tables.settings("seal.interval", "2s"));
        assertThat(policy.plan(root, lone, 3, 0, 0)).isEmpty();
        assertThat(policy.plan(root, lone, 3, 0, 3_999)).isEmpty();
        assertThat(policy.plan(root, lone, 3, 0, 4_000)).hasSize(1);
    }

    @Test
    void filesAreMergedOnceLookupsHavePaidForIt() {
        List<FileEntry> files = IntStream.of(500_000, 510_000, 520_000, 12_000_000)
                .mapToObj(rows -> new FileEntry(Tables.file(0, 1, rows, 0, 1), 0, 1, 1))
                .toList();
        List<DataFile> read = files.stream().map(FileEntry::file).toList();
        FileMergePolicy policy = new FileMergePolicy(Tables.settings());
        Random random = new Random(1);
        IntUnaryOperator mergedAfter = lookups -> {
            IntStream.range(0, lookups)
                    .forEach(_ -> ReadSamples.draw(1, read, random).ifPresent(policy.readSamples()::add));
            return policy.plan(root, files, 3, 0, 0).stream()
                    .mapToInt(job -> job.inputs().size())
                    .sum();
        };

        assertThat(IntStream.of(5_000, 45_000, 100_000).map(mergedAfter)).containsExactly(0, 3, 4);
    }

    @Test
    void aLargeFileIsNotRewrittenForATinyOne() {
        List<FileEntry> files = List.of(
                new FileEntry(Tables.file(0, 2, 5_000_000, 0, 1), 0, 1, 1),
                new FileEntry(Tables.file(0, 1, 10, 0, 1), 0, 2, 2));
        FileMergePolicy policy = new FileMergePolicy(Tables.settings());
        assertThat(policy.plan(root, files, 3, 0, 0)).isEmpty();
        assertThat(policy.plan(root, files, 3, 0, TimeUnit.DAYS.toMillis(1))).isEmpty();
    }
}
