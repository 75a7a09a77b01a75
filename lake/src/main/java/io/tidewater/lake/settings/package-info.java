/** The settings of sealing, commits and upkeep. */
package io.tidewater.lake.settings;
