package io.tidewater.log.store.resend;

import io.tidewater.log.store.entry.Note.BulkCall;
import io.tidewater.log.store.entry.ShardTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The latest bulk calls. Those that were retried are known to have a try astray, so they have room
 * of their own, which no flood of other calls can take.
 */
public final class RecentBulkCalls implements ShardTable<BulkCall> {
  public static final int CALLS_MAX = 2_048;

  private record Heard(BulkCall call, long atMillis) {}

  private final SequencedMap<Long, Heard> retried = new LinkedHashMap<>();
  private final SequencedMap<Long, Heard> others = new LinkedHashMap<>();

  private final FormatFourMarks formatFour;

  public RecentBulkCalls(FormatFourMarks formatFour) {
    this.formatFour = formatFour;
  }

  @Override
  public void apply(BulkCall more, long nowMillis) {
    BulkCall call = get(more.call()).and(more);
    others.remove(call.call());
    SequencedMap<Long, Heard> table = call.latestTry() > 0 ? retried : others;
    table.putLast(call.call(), new Heard(call, nowMillis));
    if (table.size() > CALLS_MAX) {
      table.pollFirstEntry();
    }
  }

  public BulkCall get(long call) {
    Heard heard = retried.containsKey(call) ? retried.get(call) : others.get(call);
    return heard == null ? formatFour.bulkCall(call) : heard.call;
  }

  @Override
  public void forgetOld(long nowMillis) {
    forgetOld(retried, nowMillis);
    forgetOld(others, nowMillis);
  }

  private static void forgetOld(SequencedMap<Long, Heard> table, long nowMillis) {
    while (!table.isEmpty()
        && nowMillis - table.sequencedValues().getFirst().atMillis > SenderMarks.KEEP_MILLIS) {
      table.pollFirstEntry();
    }
  }

  @Override
  public List<BulkCall> rows() {
    return Stream.concat(retried.values().stream(), others.values().stream())
        .map(Heard::call)
        .toList();
  }
}
