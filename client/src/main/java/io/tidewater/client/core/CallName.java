package io.tidewater.client.core;

import io.tidewater.protocol.message.ShardRequest;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the tries of a sweep's requests. They take turns at a name, as a shard keeps a mark for
 * each.
 */
public final class CallName {
  /** More tries than one gateway makes at one call. */
  private static final int TRIES_BITS = 24;

  private final long call;
  private final boolean repeats;
  private long tries;
  private long first;

  CallName(long call) {
    this(call, 0);
  }

  /**
   * For a call that other gateways were asked to make so many times before, under the same name.
   */
  public CallName(long call, int timesBefore) {
    this.call = call;
    repeats = timesBefore > 0;
    tries = (long) timesBefore << TRIES_BITS;
  }

  void startRequest() {
    first = tries + 1;
    // Only a try that is not a request's first makes a shard turn away earlier ones.
    tries += repeats ? 1 : 0;
  }

  ShardRequest.Attempt nextTry(@Nullable Long deadlineMillis) {
    return new ShardRequest.Attempt(call, ++tries, first == 1 ? null : first, deadlineMillis);
  }
}
