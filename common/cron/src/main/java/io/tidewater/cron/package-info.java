/** When a schedule ticks. */
@NullMarked
package io.tidewater.cron;

import org.jspecify.annotations.NullMarked;
