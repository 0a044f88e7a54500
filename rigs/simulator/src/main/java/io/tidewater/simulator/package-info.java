/** Runs a whole cluster, its clients and its faults from one seed. */
@NullMarked
package io.tidewater.simulator;

import org.jspecify.annotations.NullMarked;
