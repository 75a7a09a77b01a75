/** Sealing, the Iceberg catalog and its upkeep. */
package io.tidewater.lake;
