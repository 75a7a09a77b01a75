/** Loading files as people save them. A file is read whole before any row of it is written. */
package io.tidewater.cli.load;
