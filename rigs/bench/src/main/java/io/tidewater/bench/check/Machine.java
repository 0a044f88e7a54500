package io.tidewater.bench.check;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one machine did during a run. It explains a slow run, and the verdict never depends on it.
 *
 * @param syncMicros the time of each small synced write beside the servers' data, one for every
 *     {@link #SYNC_PERIOD_SECONDS} from time zero. Empty if the servers ran elsewhere
 */
public record Machine(List<Second> seconds, List<Integer> syncMicros) {
  public static final double SYNC_PERIOD_SECONDS = 0.02;

  /**
   * About one second of the run. Shares are from 0 to 1, and null means that it could not be read.
   *
   * @param busyShare of all the machine's cores, as is {@code stolenShare}
   * @param busiestThreadShare the time for which the generators' busiest thread ran or waited for a
   *     core
   * @param writtenBytes to the device that holds the servers' data, by any process
   */
  public record Second(
      double from,
      double to,
      @Nullable Double busyShare,
      @Nullable Double stolenShare,
      @Nullable Double busiestThreadShare,
      long generatorMicros,
      @Nullable Long writtenBytes,
      @Nullable Long readBytes) {}
}
