/** Finds how many short reads a cluster answers, over each interface, and what each costs. */
package io.tidewater.bench.peak;
