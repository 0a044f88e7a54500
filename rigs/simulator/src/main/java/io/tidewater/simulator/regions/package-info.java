/** A primary and its standby from one seed: faults on both sides, a promotion, and its audit. */
@NullMarked
package io.tidewater.simulator.regions;

import org.jspecify.annotations.NullMarked;
