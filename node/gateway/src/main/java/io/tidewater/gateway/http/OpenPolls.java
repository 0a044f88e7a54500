package io.tidewater.gateway.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The polls whose replies have been neither written nor undone. Thread-safe. */
final class OpenPolls {
  private final Set<Request> open = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile boolean ending;

  /** False once they are being ended. */
  boolean admit(Request poll) {
    // In this order, a poll that comes during endAll is either refused or seen there.
    open.add(poll);
    if (ending) {
      remove(poll);
      return false;
    }
    return true;
  }

  void remove(Request poll) {
    open.remove(poll);
    noteIfEnded();
  }

  CompletableFuture<?> endAll() {
    ending = true;
    open.forEach(Request::hurry);
    noteIfEnded();
    return ended;
  }

  private void noteIfEnded() {
    if (ending && open.isEmpty()) {
      ended.complete(true);
    }
  }
}
