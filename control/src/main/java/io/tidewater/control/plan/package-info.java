/** Where replicas, leaders and committers go. These are functions of a state and of the nodes' health. */
package io.tidewater.control.plan;
