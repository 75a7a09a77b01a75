package io.tidewater.columns.vector;

import io.tidewater.core.schema.Column;

/** Some rows, one column at a time. */
public interface Columns<E extends Exception> {
    /** Rows whose columns can be loaded one at a time. */
    interface Loader<E extends Exception> {
        void load(int fieldId, ColumnValues into) throws E;

        /** At least these rows, and as few others as it can. */
        default Part<E> around(int fromRow, int toRow) {
            return new Part<>(0, this);
        }
    }

    /** @param firstRow the number that its first row has in the whole */
    record Part<E extends Exception>(int firstRow, Loader<E> rows) {}

    /** The result may be overwritten by the next call. */
    ColumnValues load(Column column) throws E;

    /** Loads each column into the same {@code values}, unless it was the last one loaded. */
    static <E extends Exception> Columns<E> of(Loader<E> rows, ColumnValues values) {
        return new Columns<>() {
            private int loadedFieldId = -1;

            @Override
            public ColumnValues load(Column column) throws E {
                if (loadedFieldId != column.fieldId() || !values.type.equals(column.type())) {
                    rows.load(column.fieldId(), values.reset(column.type()));
                    loadedFieldId = column.fieldId();
                }
                return values;
            }
        };
    }
}
