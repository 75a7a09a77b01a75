/** Joins the log's, the controller's and the lake's simulators into one cluster, and queries it. */
package io.tidewater.sim;
