package io.tidewater.spi.table;

import io.tidewater.core.schema.Schema;
import io.tidewater.spi.table.TableDefinition.Dropped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A copy of a {@link TableDefinition} that is being changed. It keeps every component that is not set. */
public final class TableBuilder {
    private final long id;
    private final int partitionCount;
    private String name;
    private long revision;
    private List<Schema> schemas;
    private int timeFieldId;
    private int keyFieldId;
    private long retentionMillis;
    private List<ViewDefinition> views;
    private List<IndexDefinition> indexes;
    private List<PlainView> plainViews;
    private long floorCount;
    private boolean floorIsDue;
    private @Nullable Dropped dropped;
    private @Nullable PrimaryKey primaryKey;
    private List<Deletion> deletions;
    private Erasures erasures;
    private @Nullable List<Integer> clusterBy;
    private int editedFrom;
    private @Nullable List<String> formerNames;

    TableBuilder(TableDefinition table) {
        id = table.id();
        partitionCount = table.partitionCount();
        name = table.name();
        revision = table.revision();
        schemas = table.schemas();
        timeFieldId = table.timeFieldId();
        keyFieldId = table.keyFieldId();
        retentionMillis = table.retentionMillis();
        views = table.views();
        indexes = table.indexes();
        plainViews = table.plainViews();
        floorCount = table.floorCount();
        floorIsDue = table.floorIsDue();
        dropped = table.dropped();
        primaryKey = table.primaryKey();
        deletions = table.deletions();
        erasures = table.erasures();
        clusterBy = table.clusterBy();
        editedFrom = table.editedFrom();
        formerNames = table.formerNames();
    }

    public TableBuilder name(String value) {
        name = value;
        return this;
    }

    public TableBuilder formerNames(List<String> value) {
        formerNames = List.copyOf(value);
        return this;
    }

    public TableBuilder revision(long value) {
        revision = value;
        return this;
    }

    public TableBuilder schemas(List<Schema> value) {
        schemas = value;
        return this;
    }

    public TableBuilder timeFieldId(int value) {
        timeFieldId = value;
        return this;
    }

    public TableBuilder keyFieldId(int value) {
        keyFieldId = value;
        return this;
    }

    public TableBuilder retentionMillis(long value) {
        retentionMillis = value;
        return this;
    }

    public TableBuilder views(List<ViewDefinition> value) {
        views = value;
        return this;
    }

    public TableBuilder indexes(List<IndexDefinition> value) {
        indexes = value;
        return this;
    }

    public TableBuilder plainViews(List<PlainView> value) {
        plainViews = value;
        return this;
    }

    public TableBuilder floors(long count, boolean isDue) {
        floorCount = count;
        floorIsDue = isDue;
        return this;
    }

    public TableBuilder dropped(@Nullable Dropped value) {
        dropped = value;
        return this;
    }

    public TableBuilder primaryKey(@Nullable PrimaryKey value) {
        primaryKey = value;
        return this;
    }

    public TableBuilder deletions(List<Deletion> value) {
        deletions = value;
        return this;
    }

    public TableBuilder erasures(Erasures value) {
        erasures = value;
        return this;
    }

    TableBuilder editedFrom(int value) {
        editedFrom = value;
        return this;
    }

    /** An empty list stands for none. */
    public TableBuilder clusterBy(List<Integer> fieldIds) {
        clusterBy = fieldIds.isEmpty() ? null : List.copyOf(fieldIds);
        return this;
    }

    public TableDefinition build() {
        return new TableDefinition(
                id,
                name,
                revision,
                partitionCount,
                schemas,
                timeFieldId,
                keyFieldId,
                retentionMillis,
                views,
                indexes,
                plainViews,
                floorCount,
                floorIsDue,
                dropped,
                primaryKey,
                deletions,
                erasures,
                editedFrom,
                clusterBy,
                formerNames);
    }
}
