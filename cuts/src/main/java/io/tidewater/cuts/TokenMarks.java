package io.tidewater.cuts;

import io.tidewater.core.ErrorCode;
import io.tidewater.core.Position;
import io.tidewater.core.TidewaterException;
import io.tidewater.core.Token;
import io.tidewater.spi.table.TableDefinition;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Reads tokens against the tables that they name. */
final class TokenMarks {
    private TokenMarks() {}

    static Set<Long> tablesOf(List<Token> tokens) {
        Set<Long> tables = new LinkedHashSet<>();
        for (Token token : tokens) {
            token.marks().forEach(mark -> tables.add(mark.tableId()));
            token.cuts().forEach(cut -> tables.add(cut.tableId()));
        }
        return tables;
    }

    /** The tokens' positions in one table's logs. A cut's count of edits stands for the rows that those added. Only the highest of each partition and epoch is kept. */
    static List<Token.Mark> in(TableDefinition table, List<Token> tokens) {
        record Key(int partition, int epoch) {}
        int room = table.partitionCount() + (table.isEdited() ? 1 : 0);
        Map<Key, Token.Mark> highest = new HashMap<>();
        for (Token token : tokens) {
            if (token.cuts().stream()
                    .anyMatch(cut -> cut.tableId() == table.id()
                            && (cut.partitionCount() < table.partitionCount() || cut.partitionCount() > room))) {
                throw misfit(table);
            }
            token.allMarks()
                    .filter(mark -> mark.tableId() == table.id() && mark.position() != Position.NONE)
                    .forEach(mark -> {
                        if (mark.partition() >= room) {
                            throw misfit(table);
                        }
                        if (mark.partition() == table.partitionCount()) {
                            return;
                        }
                        highest.merge(
                                new Key(mark.partition(), Position.epoch(mark.position())),
                                mark,
                                (one, other) -> one.position() >= other.position() ? one : other);
                    });
        }
        return List.copyOf(highest.values());
    }

    /** The tokens' highest position among the rows that the table's edits have added. */
    static long addedIn(TableDefinition table, List<Token> tokens) {
        return tokens.stream()
                .flatMap(Token::allMarks)
                .filter(mark -> mark.tableId() == table.id() && mark.partition() == table.partitionCount())
                .mapToLong(Token.Mark::position)
                .max()
                .orElse(Position.NONE);
    }

    private static TidewaterException misfit(TableDefinition table) {
        return new TidewaterException(
                ErrorCode.INVALID_TOKEN, "The token does not fit the partitions of table " + table.name());
    }
}
