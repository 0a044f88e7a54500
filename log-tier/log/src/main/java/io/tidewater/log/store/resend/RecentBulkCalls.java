package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.BulkCall;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest bulk calls. Those that were retried are known to have a try astray, so they have room
 * of their own, which no flood of other calls can take.
 */
final class RecentBulkCalls {
  static final int CALLS_MAX = 2_048;

  private record Heard(BulkCall call, long atMillis) {}

  private final SequencedMap<Long, Heard> retried = new LinkedHashMap<>();
  private final SequencedMap<Long, Heard> others = new LinkedHashMap<>();

  void apply(BulkCall call, long nowMillis) {
    others.remove(call.call());
    SequencedMap<Long, Heard> table = call.latestTry() > 0 ? retried : others;
    table.putLast(call.call(), new Heard(call, nowMillis));
    if (table.size() > CALLS_MAX) {
      table.pollFirstEntry();
    }
  }

  @Nullable BulkCall get(long call) {
    Heard heard = retried.containsKey(call) ? retried.get(call) : others.get(call);
    return heard == null ? null : heard.call;
  }

  void forgetOld(long nowMillis) {
    forgetOld(retried, nowMillis);
    forgetOld(others, nowMillis);
  }

  private static void forgetOld(SequencedMap<Long, Heard> table, long nowMillis) {
    while (!table.isEmpty()
        && nowMillis - table.sequencedValues().getFirst().atMillis > SenderMarks.KEEP_MILLIS) {
      table.pollFirstEntry();
    }
  }

  List<BulkCall> all() {
    return Stream.concat(retried.values().stream(), others.values().stream())
        .map(Heard::call)
        .toList();
  }
}
