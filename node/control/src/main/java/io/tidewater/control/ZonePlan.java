package io.tidewater.control;

import io.tidewater.cron.ZoneData;
import io.tidewater.protocol.Definitions;
import io.tidewater.protocol.Definitions.Scheduled;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.wire.Codec;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the schedules' recorded time zones up to date with the control leader's JDK. */
final class ZonePlan {
  private static final Logger LOG = LoggerFactory.getLogger(ZonePlan.class);
  private static final Codec<Scheduled> CODEC = Codec.of(Scheduled.class);
  private static final long REVIEW_MILLIS = 86_400_000;
  private static final int BYTES_PER_DELTA = 16 << 10;

  private long reviewAtMillis;

  /** Empty if this JDK does not know the zone. UTC needs no record. */
  static Optional<Scheduled> withCurrentOffsets(Scheduled scheduled, long nowMillis) {
    String zone = scheduled.schedule().zone();
    return zone.equals(Schedule.DEFAULT_ZONE)
        ? Optional.of(scheduled)
        : ZoneData.ofJdk(zone)
            .map(data -> data.update(scheduled.offsets(), scheduled.sinceMillis(), nowMillis))
            .map(offsets -> new Scheduled(scheduled.schedule(), scheduled.sinceMillis(), offsets));
  }

  /** Takes cluster time. A review that does not fit one delta goes on in the next. */
  void plan(Draft draft, long nowMillis) {
    if (nowMillis < reviewAtMillis) {
      return;
    }
    Definitions before = draft.definitions();
    Map<String, Scheduled> schedules = new TreeMap<>(before.schedules());
    int bytes = 0;
    for (Map.Entry<String, Scheduled> entry : schedules.entrySet()) {
      Optional<Scheduled> current = withCurrentOffsets(entry.getValue(), nowMillis);
      if (current.isEmpty()) {
        LOG.warn(
            "This node's JDK lacks the time zone {} of schedule {}, so it cannot update its rules",
            entry.getValue().schedule().zone(),
            entry.getKey());
      } else if (bytes < BYTES_PER_DELTA && !current.get().equals(entry.getValue())) {
        entry.setValue(current.get());
        bytes += CODEC.encode(current.get()).length;
      }
    }
    if (bytes > 0) {
      draft.define(new Definitions(before.limits(), schedules));
    }
    if (bytes < BYTES_PER_DELTA) {
      reviewAtMillis = nowMillis + REVIEW_MILLIS;
    }
  }
}
