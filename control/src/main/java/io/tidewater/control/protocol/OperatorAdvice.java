package io.tidewater.control.protocol;

import java.util.List;
import java.util.stream.Collectors;

/** The commands that end a wait, as messages name them. */
public final class OperatorAdvice {
    public static final String DISCARD_LOGS = "`tidewater cluster discard-logs --confirm`";

    /** A clause on going on from disks that nothing has proved current. */
    public static final String TRUST_DISKS =
            "no voter's folder has been emptied or put back to an earlier state, run `tidewater cluster trust-disks --confirm`";

    private OperatorAdvice() {}

    public static String declareGone(List<String> nodeIds) {
        return nodeIds.stream()
                .map("`tidewater cluster declare-gone %s --confirm`"::formatted)
                .collect(Collectors.joining(" and "));
    }

    /** A sentence on nodes whose disks are waited for. */
    public static String bringBack(List<String> nodeIds) {
        return "Start %s, even with an empty folder, or else run %s, which can lose replicated rows"
                .formatted(String.join(", ", nodeIds), declareGone(nodeIds));
    }
}
