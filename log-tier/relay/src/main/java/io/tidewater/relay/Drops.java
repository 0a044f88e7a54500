package io.tidewater.relay;

import io.tidewater.protocol.message.RelayMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Whether a dispatcher may still start a job that has left the shard, or a payload that has been
 * replaced, and who waits for that.
 */
final class Drops {
  /** A dispatcher that hears nothing for this long has stopped starting the shard's jobs. */
  static final long LAPSE_MILLIS = RelayMessage.SILENCE_MILLIS + RelayMessage.HEARTBEAT_MILLIS;

  /** In place of a feed's number: only the next round's opening will show what is to be dropped. */
  static final long NEXT_ROUND = Long.MAX_VALUE;

  private record Waiter(long feed, long sinceMillis, Runnable action) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long lastFeed;
  private long feedsTaken;

  /** Earlier releases do not say which feeds they have taken. */
  private boolean confirms;

  /** Whether it is yet to be read which of the jobs that it kept have been replaced. */
  private boolean checking;

  Drops(boolean inherited) {
    lastFeed = inherited ? NEXT_ROUND : 0;
  }

  void sentIn(long feed) {
    lastFeed = feed;
  }

  boolean areOwed() {
    return checking || lastFeed > feedsTaken;
  }

  /** Runs the action once the drops so far have been taken. */
  void await(Runnable action, long nowMillis) {
    if (areOwed()) {
      waiters.add(new Waiter(checking ? NEXT_ROUND : lastFeed, nowMillis, action));
    } else {
      action.run();
    }
  }

  /** A round has opened. Its drops go in this feed, and {@link #checked} follows. */
  void opened(long feed, long nowMillis) {
    checking = areOwed();
    moveTo(feed, nowMillis);
  }

  void checked(long nowMillis) {
    checking = false;
    awaitAgain(nowMillis);
  }

  /** All that is owed now goes in this feed, perhaps of another round, or is void for 0. */
  void moveTo(long feed, long nowMillis) {
    lastFeed = feed;
    feedsTaken = 0;
    awaitAgain(nowMillis);
  }

  private void awaitAgain(long nowMillis) {
    takeWaiters().forEach(action -> await(action, nowMillis));
  }

  void taken(long feeds) {
    confirms = true;
    feedsTaken = feeds;
    while (!waiters.isEmpty() && waiters.element().feed() <= feeds) {
      waiters.remove().action().run();
    }
  }

  void tick(long nowMillis) {
    while (!confirms
        && !waiters.isEmpty()
        && waiters.element().feed() != NEXT_ROUND
        && nowMillis - waiters.element().sinceMillis() >= LAPSE_MILLIS) {
      waiters.remove().action().run();
    }
  }

  List<Runnable> takeWaiters() {
    List<Runnable> actions = new ArrayList<>();
    waiters.forEach(waiter -> actions.add(waiter.action()));
    waiters.clear();
    return actions;
  }
}
