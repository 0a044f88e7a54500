/** What goes wrong during a run, and when. */
@NullMarked
package io.tidewater.simulator.faults;

import org.jspecify.annotations.NullMarked;
