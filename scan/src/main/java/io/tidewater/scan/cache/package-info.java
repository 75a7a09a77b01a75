/** The caches of plans, footers and rollups. */
package io.tidewater.scan.cache;
