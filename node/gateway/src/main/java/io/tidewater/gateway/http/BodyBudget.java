package io.tidewater.gateway.http;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Memory for request bodies, shared by connections. While it is spent, connections stop reading, so
 * senders wait in their sockets and none is refused. Half-read bodies could fill it with none able
 * to finish, so one request at a time may overdraw. Thread-safe.
 */
final class BodyBudget {
  private final long limitBytes;
  private final Map<Claim, Runnable> waiting = new LinkedHashMap<>();
  private long usedBytes;
  private @Nullable Claim overdrawing;

  BodyBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  synchronized long usedBytes() {
    return usedBytes;
  }

  /** One request's share. */
  final class Claim {
    private long bytes;

    void add(long more) {
      synchronized (BodyBudget.this) {
        bytes += more;
        usedBytes += more;
      }
    }

    /** If not, {@code askAgain} runs later, on any thread. */
    boolean mayGrow(Runnable askAgain) {
      synchronized (BodyBudget.this) {
        if (usedBytes >= limitBytes && overdrawing == null) {
          overdrawing = this;
        }
        if (usedBytes < limitBytes || equals(overdrawing)) {
          return true;
        }
        waiting.put(this, askAgain);
        return false;
      }
    }

    /** Keeps only what the reply takes. An overdraft stays with it, so that they cannot pile up. */
    void shrinkTo(long most) {
      giveBack(most, false);
    }

    void release() {
      giveBack(0, true);
    }

    private void giveBack(long keptMax, boolean ended) {
      List<Runnable> woken = new ArrayList<>();
      synchronized (BodyBudget.this) {
        long kept = Math.min(bytes, keptMax);
        usedBytes -= bytes - kept;
        bytes = kept;
        waiting.remove(this);
        if (ended && equals(overdrawing)) {
          overdrawing = null;
        }
        if (usedBytes < limitBytes) {
          woken.addAll(waiting.values());
          waiting.clear();
        } else if (overdrawing == null && !waiting.isEmpty()) {
          overdrawing = waiting.keySet().iterator().next();
          woken.add(requireNonNull(waiting.remove(overdrawing)));
        }
      }
      woken.forEach(Runnable::run);
    }
  }
}
