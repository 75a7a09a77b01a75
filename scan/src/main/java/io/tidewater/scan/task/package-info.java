/**
 * What a scan's coordinator and its workers share: its specification, their messages, and the check that every range is
 * read once.
 */
package io.tidewater.scan.task;
