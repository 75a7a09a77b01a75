/** Definitions of tables, views and search indexes. They are stored, so their components keep their names. */
package io.tidewater.spi.table;
