/** Producers, workers and an operator, all on the real client's core. */
@NullMarked
package io.tidewater.simulator.load;

import org.jspecify.annotations.NullMarked;
