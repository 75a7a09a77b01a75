/** Answers frequent short reads from mirrors, and leaves every other statement to the general path. */
package io.tidewater.reads;
