/** The Java client. Start at {@link io.tidewater.client.Tidewater}. */
@NullMarked
package io.tidewater.client;

import org.jspecify.annotations.NullMarked;
