/**
 * The definition of a job's life: its states, what can happen to it, and what follows. Start at
 * {@link io.tidewater.log.life.Lifecycle}. Nothing here reads, writes or keeps anything.
 */
@NullMarked
package io.tidewater.log.life;

import org.jspecify.annotations.NullMarked;
