/** Columns and their types. */
package io.tidewater.core.schema;
