/** What a scan's coordinator and its workers share: the job, their messages, and the check that ranges tile. */
package io.tidewater.scan.task;
