/** SQL, views and search over both tiers. */
package io.tidewater.query;
