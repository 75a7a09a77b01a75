/** Makes rows cheaply: values are drawn once, into a pool, and each batch takes a slice of it. */
package io.tidewater.bench.rows;
