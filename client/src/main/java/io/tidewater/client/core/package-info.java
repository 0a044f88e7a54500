/**
 * The client's routing, resending, subscriptions and renewals, as a state machine with no thread of
 * its own. The simulator runs it as it is; applications use {@code io.tidewater.client}.
 */
@NullMarked
package io.tidewater.client.core;

import org.jspecify.annotations.NullMarked;
