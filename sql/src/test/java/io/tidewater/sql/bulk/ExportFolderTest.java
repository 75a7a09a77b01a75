package io.tidewater.sql.bulk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.core.Deadline;
import io.tidewater.core.ErrorCode;
import io.tidewater.core.Outcome;
import io.tidewater.core.TidewaterException;
import io.tidewater.spi.objects.FailedDeletes;
import io.tidewater.spi.objects.ObjectStore;
import io.tidewater.spi.objects.StoreAddress;
import io.tidewater.spi.testing.MemoryObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportFolderTest {
    private static final StoreAddress ADDRESS = StoreAddress.parse("s3://bucket/bills/");

    private enum Commit {
        ANSWERED,
        UNANSWERED,
        STILL_ON_ITS_WAY
    }

    private final List<Collection<String>> deletes = new ArrayList<>();
    private Commit commit = Commit.ANSWERED;
    private final ObjectStore store = new MemoryObjectStore() {
        @Override
        public void put(String key, byte[] bytes, Deadline deadline) {
            Commit fate = key.equals("_SUCCESS") ? commit : Commit.ANSWERED;
            if (fate != Commit.STILL_ON_ITS_WAY) {
                super.put(key, bytes, deadline);
            }
            if (fate != Commit.ANSWERED) {
                throw unanswered();
            }
        }

        @Override
        public synchronized FailedDeletes delete(Collection<String> keys, Deadline deadline) {
            deletes.add(keys);
            return super.delete(keys, deadline);
        }
    };
    private final ExportFolder folder = new ExportFolder(_ -> store, ADDRESS);
    private final String file = ExportFiles.nameOf(folder.files(List.of()).id(), 0);

    @Test
    void aCommitWhoseAnswerIsLostKeepsItsFiles() {
        commit = Commit.UNANSWERED;

        folder.fill(this::upload, () -> true);

        assertThat(keys()).containsExactly("_SUCCESS", file);
    }

    @Test
    void aCommitThatMayStillArriveKeepsItsFilesAndItsMark() {
        commit = Commit.STILL_ON_ITS_WAY;

        assertThatThrownBy(() -> folder.fill(this::upload, () -> true))
                .isInstanceOfSatisfying(
                        TidewaterException.class,
                        e -> assertThat(e.problem().outcome()).isEqualTo(Outcome.UNKNOWN));

        assertThat(keys()).contains("_UNFINISHED", file).doesNotContain("_SUCCESS");
    }

    @Test
    void anUploadThatMayStillArriveKeepsTheNextExportOut() {
        assertThatThrownBy(() -> folder.fill(this::uploadAndFail, () -> true)).hasMessageContaining("another folder");

        assertThat(keys()).contains("_UNFINISHED").doesNotContain(file);
        assertThatThrownBy(() -> new ExportFolder(_ -> store, ADDRESS).fill(() -> {}, () -> false))
                .hasMessageContaining("only into an empty folder");
    }

    @Test
    void aLateDeleteOfAnEarlierMarkLeavesTheNextExportMarked() {
        Runnable failing = () -> {
            throw unanswered();
        };
        assertThatThrownBy(() -> new ExportFolder(_ -> store, ADDRESS).fill(failing, () -> false))
                .hasMessage("No answer");
        assertThat(keys()).isEmpty();
        List<Collection<String>> late = List.copyOf(deletes);

        folder.fill(
                () -> {
                    upload();
                    late.forEach(keys -> store.delete(keys, soon()).requireNone());
                    assertThat(ExportFolder.stateOf(store, "", ExportFolderTest::soon))
                            .isEqualTo(ExportFolder.State.UNFINISHED);
                },
                () -> true);

        assertThat(keys()).containsExactly("_SUCCESS", file);
    }

    private void upload() {
        store.put(file, new byte[1], soon());
    }

    private void uploadAndFail() {
        upload();
        throw unanswered();
    }

    private List<String> keys() {
        return store.list("", "", soon()).stream().map(ObjectStore.Entry::key).toList();
    }

    private static TidewaterException unanswered() {
        return new TidewaterException(ErrorCode.UNAVAILABLE, "No answer");
    }

    private static Deadline soon() {
        return Deadline.afterMillis(60_000);
    }
}
