package io.tidewater.control.raft;

import io.tidewater.control.state.Command;
import io.tidewater.control.state.ControllerMetadata;
import io.tidewater.control.state.StateDelta;
import io.tidewater.spi.table.Deletion;
import io.tidewater.spi.table.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;

/** Finds the conditions that DELETEs stored below feature level 6. */
final class OldConditions {
    record Condition(long tableId, String predicate) {}

    private OldConditions() {}

    static Set<Condition> inSegment(LiveSegment segment) throws IOException {
        Set<Condition> found = new HashSet<>();
        LogSegment.readSegmentFile(
                segment.path().toFile(),
                segment.indexes(),
                RatisFiles.MAX_ENTRY,
                CorruptionPolicy.WARN_AND_RETURN,
                null,
                entry -> {
                    if (entry.hasStateMachineLogEntry()) {
                        in(ControlStateMachine.changeOf(entry)).forEach(found::add);
                    }
                });
        // Ratis reads a missing file as an empty one, and may have closed and renamed this one since it was listed.
        if (Files.notExists(segment.path())) {
            throw new NoSuchFileException(segment.path().toString());
        }
        return found;
    }

    static Stream<Condition> inSnapshot(Path file) throws IOException {
        return in(StateDelta.decode(ChecksummedFile.read(file)));
    }

    static Stream<Condition> in(StateDelta change) {
        Stream<TableDefinition> pending = Stream.ofNullable(change.ledger())
                .map(ControllerMetadata::pending)
                .filter(Objects::nonNull)
                .flatMap(edit -> definitionsIn(edit.edit()));
        return Stream.concat(change.tables().stream().map(StateDelta.TableChange::definition), pending)
                .filter(Objects::nonNull)
                .flatMap(table -> table.deletions().stream()
                        .filter(Deletion::needsConversion)
                        .map(deletion -> new Condition(table.id(), deletion.predicate())));
    }

    private static Stream<TableDefinition> definitionsIn(Command.Edit edit) {
        return switch (edit) {
            case Command.CreateTable create -> Stream.of(create.table());
            case Command.AlterTable alter -> Stream.of(alter.table());
            case Command.MoveViews move -> Stream.of(move.from(), move.to());
            default -> Stream.empty();
        };
    }
}
