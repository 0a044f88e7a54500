package io.tidewater.gateway.http;

import io.tidewater.transport.SpareTurn;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory for requests, shared by connections. One that finds no room stops reading, so senders wait
 * in their sockets and none is refused. A request may be larger than all of it, and half-read
 * bodies could fill it with none able to finish, so one at a time may overdraw. What that one holds
 * does not count against the others. There is also a {@link SpareTurn}, for claims that name their
 * caller. Thread-safe.
 */
final class BodyBudget {
  private record Wish(long bytes, Runnable granted) {}

  private final long limitBytes;
  private final Map<Claim, Wish> waiting = new LinkedHashMap<>();

  /** By all but the one that overdraws. */
  private long countedBytes;

  /** No waiter needs less, so with less room the line need not be searched. */
  private long leastWantedBytes = Long.MAX_VALUE;

  private @Nullable Claim overdrawing;
  private final SpareTurn spare;

  /** Whether a caller gets a spare turn whatever else it holds. */
  private final boolean hasTurnsForAll;

  private final Set<Claim> inSpareTurn = new HashSet<>();

  BodyBudget(long limitBytes) {
    this(limitBytes, new SpareTurn());
  }

  BodyBudget(long limitBytes, SpareTurn spare) {
    this(limitBytes, spare, false);
  }

  private BodyBudget(long limitBytes, SpareTurn spare, boolean hasTurnsForAll) {
    this.hasTurnsForAll = hasTurnsForAll;
    this.spare = spare;
    this.limitBytes = limitBytes;
  }

  /** For the temporary file, where each caller may have one body past the limit. */
  static BodyBudget withTurnsForAll(long limitBytes) {
    return new BodyBudget(limitBytes, new SpareTurn(Integer.MAX_VALUE), true);
  }

  boolean hasSpareTurn() {
    return spare.hasAnyFree();
  }

  boolean isSmallerThan(long bytes) {
    return limitBytes < bytes;
  }

  synchronized long usedBytes() {
    return countedBytes
        + (overdrawing == null ? 0 : overdrawing.bytes)
        + inSpareTurn.stream().mapToLong(claim -> claim.bytes).sum();
  }

  synchronized boolean hasWaiters() {
    return !waiting.isEmpty();
  }

  private List<Runnable> admitWaiters(boolean mayGiveSpareTurn) {
    if (waiting.isEmpty()) {
      leastWantedBytes = Long.MAX_VALUE;
      return List.of();
    }
    List<Runnable> granted = new ArrayList<>();
    Iterator<Map.Entry<Claim, Wish>> line = waiting.entrySet().iterator();
    while (line.hasNext()
        && (overdrawing == null
            || (mayGiveSpareTurn && spare.hasAnyFree())
            || limitBytes - countedBytes >= leastWantedBytes)) {
      Map.Entry<Claim, Wish> next = line.next();
      if (next.getKey().take(next.getValue().bytes)) {
        granted.add(next.getValue().granted);
        line.remove();
      }
    }
    leastWantedBytes = waiting.isEmpty() ? Long.MAX_VALUE : leastWantedBytes;
    return granted;
  }

  /** One request's share. */
  final class Claim {
    private long bytes;

    /** Most claims never ask, and all event loops share the lock. Only its owner touches this. */
    private boolean holdsOrWaits;

    private final @Nullable Supplier<String> caller;

    Claim() {
      this(null);
    }

    Claim(@Nullable Supplier<String> caller) {
      this.caller = caller;
    }

    /** Whether it now holds so much in all. If not, {@code granted} runs once it does. */
    boolean growTo(long total, Runnable granted) {
      holdsOrWaits = true;
      synchronized (BodyBudget.this) {
        if (take(total)) {
          waiting.remove(this);
          return true;
        }
        waiting.put(this, new Wish(total, granted));
        leastWantedBytes = Math.min(leastWantedBytes, total - bytes);
        return false;
      }
    }

    /** An overdraft ends once the rest fits. */
    void shrinkTo(long most) {
      if (!holdsOrWaits) {
        return;
      }
      holdsOrWaits = most > 0;
      List<Runnable> granted;
      synchronized (BodyBudget.this) {
        long kept = Math.min(bytes, most);
        if (caller != null
            && bytes > 0
            && kept == 0
            && (!hasTurnsForAll || inSpareTurn.contains(this))) {
          spare.release(caller.get(), inSpareTurn.contains(this));
        }
        if (inSpareTurn.contains(this)) {
          if (kept == 0) {
            inSpareTurn.remove(this);
          }
        } else if (!equals(overdrawing)) {
          countedBytes -= bytes - kept;
        } else if (countedBytes + kept <= limitBytes) {
          countedBytes += kept;
          overdrawing = null;
        }
        bytes = kept;
        waiting.remove(this);
        granted = admitWaiters(caller != null);
      }
      granted.forEach(Runnable::run);
    }

    private boolean take(long total) {
      if (total > bytes && !equals(overdrawing) && !inSpareTurn.contains(this)) {
        if (countedBytes + total - bytes <= limitBytes) {
          countedBytes += total - bytes;
        } else if (overdrawing == null) {
          countedBytes -= bytes;
          overdrawing = this;
        } else if (caller != null && spare.take(caller.get(), bytes > 0 && !hasTurnsForAll)) {
          countedBytes -= bytes;
          inSpareTurn.add(this);
        } else {
          return false;
        }
        if (caller != null && bytes == 0 && !hasTurnsForAll && !inSpareTurn.contains(this)) {
          spare.noteHold(caller.get());
        }
      }
      bytes = Math.max(bytes, total);
      return true;
    }
  }
}
