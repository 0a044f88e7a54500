package io.tidewater.relay;

import java.util.ArrayDeque;
import java.util.List;

/**
 * Whether a dispatcher may still start a job that has left the shard, or a payload that has been
 * replaced, and who waits for that.
 */
final class Drops {
  /** In place of a feed's number: only the next round's opening will show what is to be dropped. */
  static final long NEXT_ROUND = Long.MAX_VALUE;

  private record Waiter(long feed, Runnable action) {}

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private long lastFeed;
  private long feedsTaken;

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
  void await(Runnable action) {
    if (areOwed()) {
      waiters.add(new Waiter(checking ? NEXT_ROUND : lastFeed, action));
    } else {
      action.run();
    }
  }

  /** A round has opened. Its drops go in this feed, and {@link #checked} follows. */
  void opened(long feed) {
    checking = areOwed();
    moveTo(feed);
  }

  void checked() {
    checking = false;
    awaitAgain();
  }

  /** All that is owed now goes in this feed, perhaps of another round, or is void for 0. */
  void moveTo(long feed) {
    lastFeed = feed;
    feedsTaken = 0;
    awaitAgain();
  }

  /** The dispatcher can start nothing more, so nothing is owed. */
  void forgive() {
    checking = false;
    moveTo(0);
  }

  private void awaitAgain() {
    List<Waiter> earlier = List.copyOf(waiters);
    waiters.clear();
    earlier.forEach(waiter -> await(waiter.action()));
  }

  void taken(long feeds) {
    feedsTaken = feeds;
    while (!waiters.isEmpty() && waiters.element().feed() <= feeds) {
      waiters.remove().action().run();
    }
  }
}
