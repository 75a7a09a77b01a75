/** Columns as flat arrays of words, on which filtering, grouping, sorting and encoding all work. */
package io.tidewater.columns.vector;
