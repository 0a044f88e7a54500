package io.tidewater.log.limits;

import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.Limit;
import io.tidewater.protocol.SlowStarts;
import io.tidewater.protocol.SlowStarts.Start;
import java.util.List;

/** What one issuer of a queue's rates learns of the last one's starts, and leaves for the next. */
final class Succession {
  /** A slow start is logged for so much later, which leaves time to log it and hand it out. */
  private static final long LOGGED_AHEAD_MILLIS = 2_000;

  /** The least that must be left of that, for the dispatcher to get it and use it. */
  private static final long USED_WITHIN_MILLIS = 500;

  private final SlowStarts inherited;

  /** A rate's starts before then may have used up the second, or 0. */
  private final long fullUntilMillis;

  private SlowStarts wanted = SlowStarts.NONE;
  private long bindsUntilMillis;

  /** Takes the horizons of most shards. No issuer hands out starts past those. */
  Succession(List<Horizon> horizons, long wallMillis) {
    inherited =
        SlowStarts.NONE
            .and(horizons.stream().flatMap(any -> any.starts().starts().stream()).toList())
            .bindingAt(wallMillis);
    boolean wasIssuing = horizons.stream().anyMatch(any -> any.untilMillis() > wallMillis - 1_000);
    fullUntilMillis = wasIssuing ? wallMillis + StartBucket.SAVINGS_MILLIS : 0;
  }

  /** Such a rate's interval is too long to wait out after every change of issuer. */
  static boolean isSlow(double ratePerSecond) {
    return ratePerSecond < 1;
  }

  /** What a new bucket holds. */
  double firstStarts(Limit.Name limit, double ratePerSecond, long wallMillis) {
    long lastMillis = isSlow(ratePerSecond) ? inherited.lastOf(limit) : fullUntilMillis;
    return lastMillis == 0 ? 1 : Math.min(1, ratePerSecond * (wallMillis - lastMillis) / 1_000);
  }

  /** Whether most shards have logged that a slow rate may start a job now. If not, they are to. */
  boolean isLogged(Limit.Name limit, double ratePerSecond, SlowStarts logged, long wallMillis) {
    Start needed = startAt(wallMillis + USED_WITHIN_MILLIS, limit, ratePerSecond);
    if (logged.covers(needed)) {
      return true;
    }
    if (!wanted.covers(needed)) {
      Start ahead = startAt(wallMillis + LOGGED_AHEAD_MILLIS, limit, ratePerSecond);
      wanted = toLog(wallMillis).and(List.of(ahead));
      bindsUntilMillis = Math.max(bindsUntilMillis, ahead.untilMillis());
    }
    return false;
  }

  /** Whether a successor would be held back by a start that may never have been used. */
  boolean binds(long wallMillis) {
    return wallMillis < bindsUntilMillis;
  }

  SlowStarts toLog(long wallMillis) {
    return new SlowStarts(
        wanted.starts().stream().filter(any -> any.atMillis() > wallMillis).toList());
  }

  private static Start startAt(long millis, Limit.Name limit, double ratePerSecond) {
    return new Start(limit, millis, millis + (long) Math.min(1_000 / ratePerSecond, 1e15));
  }
}
