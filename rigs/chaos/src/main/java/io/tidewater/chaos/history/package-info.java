/** The record of a run. */
@NullMarked
package io.tidewater.chaos.history;

import org.jspecify.annotations.NullMarked;
