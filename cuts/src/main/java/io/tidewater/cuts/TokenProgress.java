package io.tidewater.cuts;

import io.tidewater.core.Token;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far some tokens have got in one table.
 *
 * @param waiting by stage, the partitions in which it is not known to have passed them
 */
public record TokenProgress(String table, Map<String, List<Integer>> waiting) {
    /** The marks must have been checked against their epochs' ends. */
    static TokenProgress of(TableProgress progress, List<Token.Mark> marks) {
        Map<String, List<Integer>> waiting = new LinkedHashMap<>();
        progress.stages()
                .forEach(stage -> waiting.put(
                        stage.stage().name(),
                        marks.stream()
                                .filter(mark -> stage.positions()[mark.partition()] < mark.position())
                                .map(Token.Mark::partition)
                                .distinct()
                                .sorted()
                                .toList()));
        return new TokenProgress(progress.table().definition().name(), waiting);
    }
}
