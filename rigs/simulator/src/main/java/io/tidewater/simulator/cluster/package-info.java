/** Real nodes on simulated hosts. */
@NullMarked
package io.tidewater.simulator.cluster;

import org.jspecify.annotations.NullMarked;
