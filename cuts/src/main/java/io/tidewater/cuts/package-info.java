/** Watermarks, waits and cuts: what each leader proves, and how any node collects it. */
package io.tidewater.cuts;
