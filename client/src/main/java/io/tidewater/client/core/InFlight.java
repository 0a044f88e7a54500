package io.tidewater.client.core;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The items that have no result yet, oldest first. It fails those that run out of time. */
final class InFlight<T extends InFlight.Entry> {
  /** An item as its table knows it. */
  abstract static class Entry extends Chain.Member<Entry> {
    private long serial;
    private long deadlineMillis;
    private boolean done;

    /** Its place among those of its table, from 1. */
    final long serial() {
      return serial;
    }

    final boolean isDone() {
      return done;
    }

    final long deadlineMillis() {
      return deadlineMillis;
    }

    abstract boolean mayHaveLanded();

    /** Tells the caller. Only the table calls this, once. */
    abstract void failed(Failure failure);
  }

  private record Waiter(long serial, CompletableFuture<@Nullable Void> future) {}

  private final Cluster cluster;
  private final long timeoutMillis;
  private final Scheduler.Alarm expiry;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final Chain<Entry> open = new Chain<>();
  private long lastSerial;

  /** A timeout of {@link Scheduler#NEVER} is none. */
  InFlight(Cluster cluster, long timeoutMillis) {
    this.cluster = cluster;
    this.timeoutMillis = timeoutMillis;
    expiry = cluster.scheduler.alarm(this::expire);
  }

  void add(T added) {
    Entry item = added;
    item.serial = ++lastSerial;
    open.add(item);
    if (lastSerial == 1) {
      cluster.noteFirstUse();
    }
    if (timeoutMillis != Scheduler.NEVER) {
      item.deadlineMillis = cluster.scheduler.now() + timeoutMillis;
      expiry.ringBy(item.deadlineMillis);
    }
  }

  /** Returns whether it was still open, in which case the caller must give its result. */
  boolean finish(Entry item) {
    if (item.done) {
      return false;
    }
    item.done = true;
    open.remove(item);
    while (!waiters.isEmpty() && waiters.element().serial < floor()) {
      CompletableFuture<@Nullable Void> future = waiters.remove().future;
      // It takes a second turn, to come after the result that the caller is about to defer.
      cluster.scheduler.defer(() -> completeInTurn(future));
    }
    return true;
  }

  void fail(Entry item, String code, String reason) {
    if (finish(item)) {
      item.failed(new Failure(code, reason, item.mayHaveLanded()));
    }
  }

  void abandon(String code, String reason) {
    for (long last = lastSerial; floor() <= last; ) {
      fail(Objects.requireNonNull(open.oldest()), code, reason);
    }
  }

  boolean hasBeenUsed() {
    return lastSerial > 0;
  }

  /** The lowest serial that has no result. */
  long floor() {
    Entry oldest = open.oldest();
    return oldest == null ? lastSerial + 1 : oldest.serial;
  }

  /** Completes once every item added so far has its result. */
  CompletableFuture<@Nullable Void> drained() {
    CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
    if (open.isEmpty()) {
      completeInTurn(future);
    } else {
      waiters.add(new Waiter(lastSerial, future));
    }
    return future;
  }

  /** Why an item has run out of time. */
  String lateness() {
    return "no answer within " + timeoutMillis + " ms" + cluster.problems();
  }

  private void completeInTurn(CompletableFuture<@Nullable Void> future) {
    cluster.scheduler.defer(() -> future.complete(null));
  }

  private void expire() {
    String reason = null;
    for (Entry oldest = open.oldest(); oldest != null; oldest = open.oldest()) {
      if (oldest.deadlineMillis > cluster.scheduler.now()) {
        expiry.ringBy(oldest.deadlineMillis);
        return;
      }
      if (reason == null) {
        reason = lateness();
      }
      fail(oldest, Failure.UNAVAILABLE, reason);
    }
  }
}
