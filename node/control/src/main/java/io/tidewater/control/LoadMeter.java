package io.tidewater.control;

import io.tidewater.platform.Activity;
import io.tidewater.platform.Background;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.QueueLoad;
import java.util.Map;
import java.util.TreeMap;

/** Turns this node's tallies into the {@link ControlMessage.Load} of its heartbeats. */
final class LoadMeter {
  static final long BUSY_QUEUE_JOBS_PER_SECOND = 100;

  private static final long SAMPLE_MILLIS_MIN = 500;
  private static final int SAMPLES_MIN = 5;

  private final Tiers tiers;
  private final MapCache cache;
  private final Arrivals arrivals;
  private final LinkProbes probes;
  private final Background background;
  private long probeMicros;
  private int busyPercent;
  private Activity last = new Activity();
  private long lastMillis = SAMPLE_MILLIS_MIN;
  private long takenAtMillis;

  LoadMeter(Platform platform, Tiers tiers, MapCache cache, Arrivals arrivals, LinkProbes probes) {
    background = platform.background();
    this.tiers = tiers;
    this.cache = cache;
    this.arrivals = arrivals;
    this.probes = probes;
    takenAtMillis = platform.clock().monotonicMillis();
  }

  /** Whether the control group should hear of it before the next heartbeat is due. */
  boolean hasNews() {
    return arrivals.hasNews();
  }

  ControlMessage.Load read(long nowMillis) {
    if (nowMillis - takenAtMillis >= SAMPLE_MILLIS_MIN) {
      last = tiers.takeActivity();
      probeMicros = probes.takeMicros();
      busyPercent = (int) Math.round(100 * background.takeBusyShare());
      lastMillis = nowMillis - takenAtMillis;
      takenAtMillis = nowMillis;
    }
    Map<String, Long> intake = new TreeMap<>(last.jobsByQueue());
    intake.replaceAll((_, jobs) -> jobs * 1_000 / lastMillis);
    intake.entrySet().removeIf(queue -> isQuiet(queue.getKey(), queue.getValue()));
    Map<String, QueueLoad> dispatched = new TreeMap<>(tiers.queueLoads());
    dispatched
        .entrySet()
        .removeIf(queue ->
            isQuiet(
                queue.getKey(),
                Math.max(queue.getValue().jobsPerSecond(), queue.getValue().workers())));
    return new ControlMessage.Load(
        last.jobs() * 1_000 / lastMillis,
        intake,
        dispatched,
        arrivals.report(),
        busyPercent,
        // The longer the lag, the fewer its samples.
        last.lag().micros(1),
        Math.max(last.commits().micros(SAMPLES_MIN), probeMicros),
        last.newUses().isEmpty() ? null : last.newUses());
  }

  /** A wide queue may be busy though none of its parts is. */
  private boolean isQuiet(String queue, long figure) {
    return figure < BUSY_QUEUE_JOBS_PER_SECOND && cache.topology().widthOf(queue) == 1;
  }
}
