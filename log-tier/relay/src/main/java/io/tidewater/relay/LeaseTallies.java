package io.tidewater.relay;

import io.tidewater.log.store.SequenceBits;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts any number of leases by type, in a few bits each. It is told when each ends. */
final class LeaseTallies {
  private static final class Tally {
    final SequenceBits jobs = new SequenceBits();
    long sinceMillis = Long.MAX_VALUE;
  }

  private final int typesMax;
  private final SequenceBits all = new SequenceBits();
  private final Map<TypeName, Tally> byType = new LinkedHashMap<>();

  LeaseTallies(int typesMax) {
    this.typesMax = typesMax;
  }

  boolean isEmpty() {
    return byType.isEmpty();
  }

  void add(TypeName name, long sequence, long sinceMillis) {
    if (byType.size() < typesMax || byType.containsKey(name)) {
      Tally tally = byType.computeIfAbsent(name, _ -> new Tally());
      tally.jobs.add(sequence);
      tally.sinceMillis = Math.min(tally.sinceMillis, sinceMillis);
      all.add(sequence);
    }
  }

  void remove(long sequence) {
    if (!isEmpty() && all.remove(sequence)) {
      byType.values().removeIf(tally -> tally.jobs.remove(sequence) && tally.jobs.isEmpty());
    }
  }

  List<ForeignLeases> list() {
    return byType.entrySet().stream()
        .map(type ->
            new ForeignLeases(
                type.getKey(), 0, (int) type.getValue().jobs.size(), type.getValue().sinceMillis))
        .toList();
  }
}
