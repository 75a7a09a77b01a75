/** Background threads. */
package io.tidewater.lake.task;
