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

  /** Pages shrink on a link that takes longer than this for one, or no snapshot would be fresh. */
  private static final long PAGE_MILLIS_MAX = 2_000;

  /** {@code askedAtMillis} is cluster time. */
  record Arrived(Cursor from, List<byte[]> records, MirrorPage page, long askedAtMillis) {}

  private final Primary primary;
  private final Clock clock;
  private final int bytesMax;
  private Cursor cursor;
  private @Nullable Arrived arrived;
  private int bytes;
  private boolean isAsking;
  private long askAtMillis;
  private long roundBeganAtMillis = Long.MAX_VALUE;
  private long heardAtMillis;
  private String trouble = "";

  Puller(Primary primary, Clock clock, Cursor cursor, int bytesMax) {
    this.primary = primary;
    this.clock = clock;
    this.cursor = cursor;
    this.bytesMax = bytesMax;
    bytes = Math.ceilDiv(bytesMax, 8);
    askAtMillis = clock.monotonicMillis();
    heardAtMillis = askAtMillis;
  }

  /** {@code request} is given the cursor, and the bytes of records to ask for. */
  void askIfDue(Mirroring of, BiFunction<Cursor, Integer, ShardRequest.Pull> request) {
    long sentAtMillis = clock.monotonicMillis();
    if (isAsking || arrived != null || sentAtMillis < askAtMillis) {
      return;
    }
    isAsking = true;
    Cursor from = cursor;
    long askedAtMillis = clock.wallMillis();
    primary.pull(
        of,
        request.apply(from, bytes),
        reply -> receive(from, reply, sentAtMillis, askedAtMillis),
        reason -> {
          isAsking = false;
          trouble = reason;
          askAtMillis = clock.monotonicMillis() + REST_MILLIS / 3;
        });
  }

  private void receive(
      Cursor from, ShardReply.Pulled reply, long sentAtMillis, long askedAtMillis) {
    isAsking = false;
    trouble = "";
    heardAtMillis = clock.monotonicMillis();

    MirrorPage page = MirrorPage.CODEC.decode(reply.page());
    arrived = new Arrived(from, reply.records(), page, askedAtMillis);
    cursor = page.next();
    if (heardAtMillis - sentAtMillis > PAGE_MILLIS_MAX) {
      bytes = Math.max(bytes / 2, Math.ceilDiv(bytesMax, 64));
    } else if (heardAtMillis - sentAtMillis < PAGE_MILLIS_MAX / 2) {
      bytes = (int) Math.min(2L * bytes, bytesMax);
    }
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

  /** Drops the page that has come, and asks for it anew after a while. */
  void refuse(Arrived page) {
    cursor = page.from;
    arrived = null;
    askAtMillis = clock.monotonicMillis() + 3 * REST_MILLIS;
  }

  /** Since it last got a page, unless one is waiting. */
  long silenceMillis() {
    return arrived != null ? 0 : clock.monotonicMillis() - heardAtMillis;
  }

  /** Empty unless the last pull has failed. */
  String trouble() {
    return trouble;
  }
}
