/** The controller's replicated state, and the changes that lead from one version to the next. */
package io.tidewater.control.state;
