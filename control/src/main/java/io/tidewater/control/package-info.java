/** The controller: members, tables, placement and epochs. */
package io.tidewater.control;
