/** Two clusters from one seed: faults on both sides, a promotion or a restore, and its audit. */
@NullMarked
package io.tidewater.simulator.regions;

import org.jspecify.annotations.NullMarked;
