package io.tidewater.log.copy;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.log.copy.LogMessage.Page;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.finished.Screening;
import io.tidewater.platform.Platform;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One walk over a source's jobs, a page at a time. Afterwards the store has every job as of {@link
 * #place} or later, for the cost of what changed since the last such place.
 */
final class Pass {
  private static final long RETRY_MILLIS = 1_000;

  /** Only a far source sends ahead. A near one would just take more from its enqueues. */
  private static final long ROUND_TRIP_MILLIS_PER_PAGE = 20;

  private static final int TIMED_PAGES = 4;
  private static final int PAGES_PER_WIDENING = 16;

  private final ShardStore store;
  private final Platform platform;
  private final long sinceIndex;
  private @Nullable Screening screening;
  private long from;
  private long requestId;
  private int askedNode;
  private long asks;
  private boolean mayBeOnItsWay;
  private LogMessage.@Nullable PageRequest asked;
  private long retryAtMillis = Long.MIN_VALUE;
  private @Nullable Checkpoint place;
  private int pages;
  private int scale = 1;
  private int windowMax = PageStreams.WINDOW_MAX;
  private long askedAtMillis;
  private long roundTripMillis = Long.MAX_VALUE;

  Pass(ShardStore store, Platform platform, long sinceIndex) {
    this.store = store;
    this.platform = platform;
    this.sinceIndex = sinceIndex;
  }

  /** Asks for the next page, unless this node was asked just now. */
  void ask(int node, int source, int asker, boolean wantJobs, long firstHash, boolean giveAway) {
    long now = platform.clock().monotonicMillis();
    if (now >= retryAtMillis && mayBeOnItsWay && node == askedNode && asked != null) {
      // On a thin link a second copy would only delay the next page.
      retryAtMillis = now + RETRY_MILLIS;
      platform.network().send(node, asked.asCheck(asks));
    } else if (now >= retryAtMillis || (requestId != 0 && node != askedNode)) {
      asks++;
      mayBeOnItsWay = true;
      if (retryAtMillis != Long.MIN_VALUE) {
        // The link may be thin and not long, and pages sent ahead would then only be sent twice.
        windowMax = Math.ceilDiv(windowMax, 2);
      }
      // A slow answer to the last try still counts.
      requestId = requestId != 0 ? requestId : platform.random().nextLong() | 1;
      askedNode = node;
      askedAtMillis = now;
      retryAtMillis = now + RETRY_MILLIS;
      long window =
          source == asker && wantJobs && pages >= TIMED_PAGES
              ? Math.min(windowMax, 1 + roundTripMillis / ROUND_TRIP_MILLIS_PER_PAGE)
              : 1;
      asked =
          new LogMessage.PageRequest(
              source,
              asker,
              requestId,
              from,
              store.nextSequence(),
              sinceIndex,
              wantJobs,
              firstHash,
              giveAway,
              scale,
              window > 1 ? (int) window : null,
              store.finished().nextNumber() == 0 ? null : store.finished().nextNumber(),
              /* check= */ null,
              screening);
      platform.network().send(node, asked);
    }
  }

  /** Later pages may be so many times the usual size. */
  void scaleBy(int times) {
    scale = times;
  }

  /** Repeats the open request to those of the nodes that it did not go to. */
  void askOthers(List<Integer> nodes) {
    for (int node : nodes) {
      if (asked != null && requestId != 0 && node != askedNode) {
        platform.network().send(node, asked);
      }
    }
  }

  /** Its page came and could not be used. */
  void askAgainWithin(long millis) {
    mayBeOnItsWay = false;
    retryAtMillis = Math.min(retryAtMillis, platform.clock().monotonicMillis() + millis);
  }

  void receive(LogMessage.PagesSent sent) {
    if (sent.id() == requestId && sent.check() == asks && mayBeOnItsWay) {
      askAgainWithin(0);
    }
  }

  boolean awaits(Page page) {
    return page.id() == requestId && page.from() == from;
  }

  /** Moves past the page, and returns the jobs here that the source no longer has. */
  long[] advance(Page page) {
    mayBeOnItsWay = false;
    if (pages % PAGES_PER_WIDENING == 0) {
      windowMax = Math.min(windowMax + 1, PageStreams.WINDOW_MAX);
    }
    if (pages++ < TIMED_PAGES) {
      roundTripMillis =
          Math.min(roundTripMillis, platform.clock().monotonicMillis() - askedAtMillis);
    }
    requestId = asked != null && asked.window() != null ? requestId : 0;
    if (page.to() > from || page.ending() != null || bringsFinished(page)) {
      retryAtMillis = Long.MIN_VALUE;
    }
    from = page.to();
    screening = page.screening();
    place = place == null || page.place().index() < place.index() ? page.place() : place;
    return new Sequences(store).notAmong(page.present(), page.from(), page.to(), Integer.MAX_VALUE);
  }

  private boolean bringsFinished(Page page) {
    return page.notes().stream()
        .anyMatch(note ->
            note instanceof Note.Ended ended && ended.below() > store.finished().nextNumber());
  }

  Checkpoint place() {
    return Objects.requireNonNull(place);
  }
}
