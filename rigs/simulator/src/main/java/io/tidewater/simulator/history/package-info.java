/** What a run's clients asked and were told, and the checks of that record against each promise. */
@NullMarked
package io.tidewater.simulator.history;

import org.jspecify.annotations.NullMarked;
