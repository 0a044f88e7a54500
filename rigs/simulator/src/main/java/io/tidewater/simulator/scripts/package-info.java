/** Plays the reference model's scripts on real nodes in simulated time. */
@NullMarked
package io.tidewater.simulator.scripts;

import org.jspecify.annotations.NullMarked;
