package io.tidewater.query.column;

import io.tidewater.core.schema.Column;

/** Some rows, with the column that was loaded last at hand. */
public final class Columns<E extends Exception> {
    /** Rows whose columns can be loaded one at a time. */
    public interface Loader<E extends Exception> {
        void load(int fieldId, Values into) throws E;
    }

    private final Loader<E> rows;
    private final Values values;
    private int loadedFieldId = -1;

    public Columns(Loader<E> rows, Values values) {
        this.rows = rows;
        this.values = values;
    }

    public Values load(Column column) throws E {
        if (loadedFieldId != column.fieldId() || !values.type.equals(column.type())) {
            rows.load(column.fieldId(), values.reset(column.type()));
            loadedFieldId = column.fieldId();
        }
        return values;
    }
}
