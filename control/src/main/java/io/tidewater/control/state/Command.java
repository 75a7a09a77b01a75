package io.tidewater.control.state;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tidewater.core.Since;
import io.tidewater.spi.table.TableDefinition;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Something asked of the controller. The names of the kinds are stored. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Command.Refresh.class, name = "Refresh"),
    @JsonSubTypes.Type(value = Command.CreateTable.class, name = "CreateTable"),
    @JsonSubTypes.Type(value = Command.AlterTable.class, name = "AlterTable"),
    @JsonSubTypes.Type(value = Command.MoveViews.class, name = "MoveViews"),
    @JsonSubTypes.Type(value = Command.DropTable.class, name = "DropTable"),
    @JsonSubTypes.Type(value = Command.SetCredential.class, name = "SetCredential"),
    @JsonSubTypes.Type(value = Command.RaiseLevel.class, name = "RaiseLevel"),
    @JsonSubTypes.Type(value = Command.DeclareGone.class, name = "DeclareGone"),
    @JsonSubTypes.Type(value = Command.Drain.class, name = "Drain"),
    @JsonSubTypes.Type(value = Command.Remove.class, name = "Remove"),
    @JsonSubTypes.Type(value = Command.DiscardLogs.class, name = "DiscardLogs"),
    @JsonSubTypes.Type(value = Command.TrustDisks.class, name = "TrustDisks")
})
public sealed interface Command {
    /** A command that takes effect only once the object store has it. */
    sealed interface Edit extends Command {}

    record Refresh() implements Command {}

    record CreateTable(TableDefinition table) implements Edit {}

    record AlterTable(TableDefinition table) implements Edit {}

    /** Alters two tables at once. The first only loses plain views, and the second gains views of those names. */
    record MoveViews(TableDefinition from, TableDefinition to) implements Edit {}

    /** Erases the table, if it is at this revision. It is checked before the edit becomes pending. */
    record DropTable(long tableId, long revision) implements Edit {}

    /** A null value removes the credential. */
    record SetCredential(String name, @Nullable String value) implements Edit {
        public Map<String, String> applyTo(Map<String, String> credentials) {
            Map<String, String> next = new TreeMap<>(credentials);
            next.compute(name, (_, _) -> value);
            return Collections.unmodifiableMap(next);
        }

        @Override
        public String toString() {
            return "SetCredential[" + name + "]";
        }
    }

    record RaiseLevel(int level) implements Edit {}

    record DeclareGone(String nodeId) implements Command {}

    record Drain(String nodeId, boolean draining) implements Command {}

    record Remove(String nodeId) implements Command {}

    record DiscardLogs() implements Command {}

    /**
     * An operator vouches that the voters' disks are current. It is never stored, and is sent at any level: only a leader that knows
     * it waits for it, and a node that waits has no state to learn the level from.
     */
    @Since(7)
    record TrustDisks() implements Command {}
}
