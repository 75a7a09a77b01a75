package io.tidewater.sql.plan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What a {@link KeyFlow} has found in some piece of a statement, and in all that the piece reads. */
final class KeyFlowFacts {
    /** If all rows of {@code from}'s table meet a condition on that column, the rows of {@code to}'s that fail it can be left out. */
    record Link(ColumnOrigin from, ColumnOrigin to) {}

    /** The generated names of the tables and materialized views. */
    final Set<String> sources = new LinkedHashSet<>();

    /**
     * For each step that could choose otherwise in another run, as a LIMIT does, the columns whose values it keeps apart. Unless it is
     * split by one of them, two parts could see it choose differently.
     */
    final Set<Set<ColumnOrigin>> choices = new HashSet<>();

    private final Set<Link> links = new LinkedHashSet<>();

    /** Whether some step keeps all its rows in memory, as a window does. */
    boolean holdsRows;

    boolean groups;
    boolean sorts;

    void add(KeyFlowFacts other) {
        sources.addAll(other.sources);
        choices.addAll(other.choices);
        links.addAll(other.links);
        holdsRows |= other.holdsRows;
        groups |= other.groups;
        sorts |= other.sorts;
    }

    void forbidSplitting() {
        choices.add(Set.of());
    }

    /** For an equality, without which the row that has {@code to} counts for nothing. */
    void link(Optional<RelationFields.Field> from, Optional<RelationFields.Field> to) {
        ColumnOrigin leader = from.map(RelationFields.Field::origin).orElse(null);
        ColumnOrigin follower = to.filter(RelationFields.Field::isFilterable)
                .map(RelationFields.Field::origin)
                .orElse(null);
        if (leader != null && follower != null && leader.comparesExactlyWith(follower)) {
            links.add(new Link(leader, follower));
        }
    }

    /** The column itself, and then all to which a condition on it can be passed. */
    List<ColumnOrigin> withFollowers(ColumnOrigin leader) {
        List<ColumnOrigin> reached = new ArrayList<>(List.of(leader));
        for (int next = 0; next < reached.size(); next++) {
            for (Link link : links) {
                if (link.from.equals(reached.get(next)) && !reached.contains(link.to)) {
                    reached.add(link.to);
                }
            }
        }
        return reached;
    }

    List<Link> linksTo(String source) {
        return links.stream().filter(link -> link.to.source().equals(source)).toList();
    }

    List<ColumnOrigin> leaders() {
        return links.stream().map(Link::from).distinct().toList();
    }
}
