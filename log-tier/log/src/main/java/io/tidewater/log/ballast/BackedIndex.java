package io.tidewater.log.ballast;

import io.tidewater.platform.DiskFullException;
import io.tidewater.platform.Index;
import io.tidewater.protocol.Clock;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An index that finds the disk full only once its {@link Ballast} is spent. */
final class BackedIndex implements Index {
  private static final long DISTRUST_MILLIS_MIN = 2_000;
  private static final long DISTRUST_MILLIS_MAX = 600_000;

  private final Clock clock;
  private final Index index;
  private final Ballast ballast;

  /** The least that the index and the node's room must come to before it gets another loan. */
  private long lendsFromBytes;

  /** That holds only for a time, since the room may never return though its taker has gone. */
  private long distrustUntilMillis;

  private long distrustMillis = DISTRUST_MILLIS_MIN;

  BackedIndex(Index index, Ballast ballast, Clock clock) {
    this.clock = clock;
    this.index = index;
    this.ballast = ballast;
  }

  @Override
  public void write(List<Change> changes) throws IOException {
    shedIfDue();
    ballast.back(0, () -> index.write(changes));
  }

  /** Other writes wait here meanwhile, or they would take the room that was lent. */
  private synchronized void shedIfDue() throws IOException {
    for (long loanBytes = index.bytesToShed(); loanBytes > 0; loanBytes *= 2) {
      long ownBytes = ballast.roomBytes() + index.diskBytes();
      if (ownBytes < lendsFromBytes) {
        if (clock.monotonicMillis() < distrustUntilMillis) {
          return;
        }
        distrustMillis = Math.min(4 * distrustMillis, DISTRUST_MILLIS_MAX);
        lendsFromBytes = 0;
      }
      try {
        ballast.lend(loanBytes, index::shed);
        distrustMillis = DISTRUST_MILLIS_MIN;
        return;
      } catch (DiskFullException _) {
        // If another program has taken this loan, it would take the whole ballast in the same way.
        lendsFromBytes = ownBytes - loanBytes / 2;
        distrustUntilMillis = clock.monotonicMillis() + distrustMillis;
      }
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) throws IOException {
    return index.get(key);
  }

  @Override
  public byte @Nullable [] read(byte[] key, int from, int to) throws IOException {
    return index.read(key, from, to);
  }

  @Override
  public void compact(byte[] from, byte[] to) throws IOException {
    ballast.back(0, () -> index.compact(from, to));
  }

  @Override
  public void hop(byte[] from, byte[] toExclusive, Hopper visitor) throws IOException {
    index.hop(from, toExclusive, visitor);
  }

  @Override
  public void dropFormatOneIds() throws IOException {
    ballast.back(0, index::dropFormatOneIds);
  }

  @Override
  public long diskBytes() throws IOException {
    return index.diskBytes();
  }
}
