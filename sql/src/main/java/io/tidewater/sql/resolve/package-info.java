/**
 * Gives a statement the rows at its cut, less the dead ones. Scans, views and indexes know only the rows as they were written, so
 * a statement reads them through the classes here. Whatever else they could do with a table that has dead rows, such as keep a
 * rollup or stop at a limit, they are never asked for.
 */
package io.tidewater.sql.resolve;
