/** Finding tables and reaching their partitions' leaders, wherever they move. */
package io.tidewater.cuts.route;
