package io.tidewater.relay;

import io.tidewater.log.store.LaneReads;
import io.tidewater.log.store.entry.Position;
import io.tidewater.protocol.TypeName;
import java.util.function.BiConsumer;

/** {@link LaneAlarms} for the lanes that memory lacks: one cursor over the shard's due times. */
final class ColdAlarms {
  private static final int JOBS_PER_READ = 1_024;

  private final LaneReads reads;
  private final BiConsumer<TypeName, Position> fellDue;
  private Position from = Position.END;
  private long tickedAtMillis;
  private boolean reading;

  ColdAlarms(LaneReads reads, BiConsumer<TypeName, Position> fellDue) {
    this.reads = reads;
    this.fellDue = fellDue;
  }

  void watchFrom(long atMillis) {
    from = from.min(new Position(atMillis, 0));
  }

  long nextMillis() {
    return from.atMillis();
  }

  void tick(long nowMillis) {
    if (nowMillis < tickedAtMillis) {
      // Jobs that were due before the clock went back will fall due again.
      watchFrom(nowMillis);
    }
    tickedAtMillis = nowMillis;
    if (!reading && from.atMillis() <= nowMillis) {
      reading = true;
      Position start = from;
      from = Position.END;
      reads.scanDueTimes(
          start,
          JOBS_PER_READ,
          fellDue,
          next -> {
            reading = false;
            from = from.min(next);
          });
    }
  }
}
