package io.tidewater.client.core;

import io.tidewater.protocol.message.ShardRequest;

/**
 * Numbers the tries of a sweep's requests. They take turns at a name, as a shard keeps a record for
 * each.
 */
public final class CallName {
  /** More tries than one gateway makes at one call. */
  private static final int TRIES_BITS = 24;

  private static final int CALLERS_TRIES_BITS = 14;

  private final long call;
  private final boolean isShared;

  /**
   * Every try of a repeat has this number, and so shuts out earlier gateways but not its equals.
   */
  private final long repeatNumber;

  private long tries;
  private long first;
  private boolean isOneRequest;

  CallName(long call) {
    this.call = call;
    isShared = false;
    repeatNumber = 0;
  }

  /**
   * For a call that other gateways were asked to make so many times before, under the same name.
   */
  public CallName(long call, int timesBefore) {
    this.call = call;
    isShared = true;
    tries = (long) timesBefore << TRIES_BITS;
    repeatNumber = timesBefore == 0 ? 0 : tries + (1 << TRIES_BITS) - 1;
  }

  /**
   * For a gateway whose caller numbers the steps of a call, and the tries at each, from 1. A step
   * is one request to one shard, which counts what all the tries have done.
   */
  public static CallName ofStep(long call, int step, int tryNumber) {
    CallName name = new CallName(call);
    long start = (step - 1L) << (CALLERS_TRIES_BITS + TRIES_BITS);
    name.isOneRequest = true;
    name.first = start + 1;
    name.tries = start + ((tryNumber - 1L) << TRIES_BITS);
    return name;
  }

  boolean isOneRequest() {
    return isOneRequest;
  }

  /** Whether an earlier try at this step may have reached a shard. */
  boolean isRepeatedStep() {
    return isOneRequest && tries >= first;
  }

  void startRequest() {
    if (!isOneRequest) {
      first = tries + 1;
    }
  }

  ShardRequest.Attempt nextTry() {
    return new ShardRequest.Attempt(
        call, Math.max(++tries, repeatNumber), first == 1 ? null : first, isShared ? true : null);
  }
}
