package io.tidewater.log.mirror;

import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.mirror.Mirroring;
import io.tidewater.protocol.mirror.Primary;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Fetches a standby shard's pages in order, the next one while the last is being logged. */
final class Puller {
  /**
   * Between two snapshots. The lag is up to this much and a round trip, and a job that is shorter
   * crosses only if it is caught unfinished.
   */
  private static final long REST_MILLIS = 750;

  /** A pull is tried for far longer before it fails, as at a shard that has no leader. */
  private static final long OVERDUE_MILLIS = 10_000;

  /** {@code askedAtMillis} is cluster time. */
  record Arrived(Cursor from, List<byte[]> records, MirrorPage page, long askedAtMillis) {}

  private final Primary primary;
  private final Clock clock;
  private final PageSize size;
  private Cursor cursor;
  private @Nullable Arrived arrived;
  private boolean isAsking;
  private long askAtMillis;
  private long roundBeganAtMillis = Long.MAX_VALUE;
  private long sentAtMillis;
  private String trouble = "";

  Puller(Primary primary, Clock clock, Cursor cursor, PageSize size) {
    this.primary = primary;
    this.clock = clock;
    this.cursor = cursor;
    this.size = size;
    askAtMillis = clock.monotonicMillis();
  }

  void askIfDue(Mirroring of, BiFunction<Cursor, PageSize, ShardRequest.Pull> request) {
    if (isAsking || arrived != null || clock.monotonicMillis() < askAtMillis) {
      return;
    }
    sentAtMillis = clock.monotonicMillis();
    isAsking = true;
    Cursor from = cursor;
    primary.pull(
        of,
        request.apply(from, size),
        // The reply may have set the clock to the primary's, so the time is counted back from it.
        reply ->
            receive(from, reply, clock.wallMillis() - (clock.monotonicMillis() - sentAtMillis)),
        reason -> {
          isAsking = false;
          trouble = reason;
          size.failedAfter(clock.monotonicMillis() - sentAtMillis);
          askAtMillis = clock.monotonicMillis() + REST_MILLIS / 3;
        });
  }

  private void receive(Cursor from, ShardReply.Pulled reply, long askedAtMillis) {
    isAsking = false;
    trouble = "";
    MirrorPage page = MirrorPage.CODEC.decode(reply.page());
    arrived = new Arrived(from, reply.records(), page, askedAtMillis);
    cursor = page.next();
    size.arrivedAfter(
        clock.monotonicMillis() - sentAtMillis,
        reply.page().length + reply.records().stream().mapToLong(each -> each.length).sum(),
        /* isWhole= */ page.moment() != null);
    roundBeganAtMillis = Math.min(roundBeganAtMillis, sentAtMillis);
    if (page.moment() != null) {
      // A round of many pages has had its rest, and more would only make the next one longer.
      askAtMillis = roundBeganAtMillis + REST_MILLIS;
      roundBeganAtMillis = Long.MAX_VALUE;
    } else {
      askAtMillis = sentAtMillis + (cursor.equals(from) ? REST_MILLIS : 0);
    }
  }

  /** The next page, if it has come. */
  @Nullable Arrived peek() {
    return arrived;
  }

  void take() {
    arrived = null;
  }

  /** Goes on as if the page that has come had only its records of finished jobs. */
  void takeOnlyFinished(Arrived page) {
    Cursor from = page.from;
    cursor =
        new Cursor(
            from.source(),
            from.haveBelow(),
            page.page.next().finishedBelow(),
            from.sinceIndex(),
            from.untilIndex(),
            from.changedBelow());
    arrived = null;
  }

  /** Drops the page that has come, and asks for it anew after a while. */
  void refuse(Arrived page) {
    cursor = page.from;
    arrived = null;
    askAtMillis = clock.monotonicMillis() + 3 * REST_MILLIS;
  }

  /** Empty unless the last pull has failed, or this one is overdue. */
  String trouble() {
    boolean isOverdue = isAsking && clock.monotonicMillis() - sentAtMillis > OVERDUE_MILLIS;
    return trouble.isEmpty() && isOverdue
        ? "the primary's shard has not answered for 10 s; see `tidewater status` there"
        : trouble;
  }
}
