package io.tidewater.log.store;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SlotTables;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.platform.Background.Pool;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Lists the jobs of some types by number, without describing the many that it passes over. */
public final class FilteredScan {
  private static final int FILES_PER_CALL = 64;

  /** Where each type that is met takes a read, or each job its whole slot. */
  private static final int FILES_PER_CALL_UNCACHED = 2;

  private static final int HOT_JOBS_PER_CALL = 4_096;

  /** Every such job below {@code next} is listed. Some may have changed or gone since. */
  public record Listed(long[] sequences, long next) {}

  private record Candidates(SpillFile file, RoaringBitmap bits) {}

  private final ShardStore store;
  private final Sequences.Kind kind;
  private final Predicate<TypeName> types;
  private final @Nullable Long tenant;
  private final int countMax;
  private final LongArrayList found = new LongArrayList();

  /** {@code types} is also asked in the background. A null tenant stands for all. */
  public FilteredScan(
      ShardStore store,
      Sequences.Kind kind,
      Predicate<TypeName> types,
      @Nullable Long tenant,
      int countMax) {
    this.store = store;
    this.kind = kind;
    this.types = types;
    this.tenant = tenant;
    this.countMax = countMax;
  }

  /** Lists a bounded stretch from the start of a range. To be called once. */
  public void list(long from, long to, Consumer<Listed> done) {
    List<Candidates> files = new ArrayList<>();
    boolean cached = tenant == null && store.cold().lanes().isWhole();
    long coldEnd = from;
    for (SpillFile file : store.cold().filesFrom(from)) {
      if (file.first() >= to
          || files.size() == (cached ? FILES_PER_CALL : FILES_PER_CALL_UNCACHED)) {
        break;
      }
      RoaringBitmap bits = kind.in(file);
      if (file.last() >= from && !bits.isEmpty()) {
        long end = Math.min(to, file.last() + 1) - file.first();
        files.add(new Candidates(file, bits.selectRange(Math.max(0, from - file.first()), end)));
      }
      coldEnd = Math.max(coldEnd, Math.min(to, file.last() + 1));
    }
    long end = coldEnd;
    if (files.isEmpty()) {
      done.accept(listHot(end, to));
    } else if (!cached) {
      store.gate().run(Pool.READ, () -> listUncached(files, end), done);
    } else {
      List<Rows.Lane> lanes = store.cold().lanes().cached();
      long afterCold = Math.min(to, store.cold().filesByFirst().lastEntry().getValue().last() + 1);
      store
          .gate()
          .run(
              Pool.READ,
              () -> {
                IntHashSet wanted = new IntHashSet();
                lanes.stream()
                    .filter(lane -> types.test(lane.name()))
                    .forEach(lane -> wanted.add(lane.number()));
                return wanted.isEmpty() ? upTo(afterCold) : listCold(files, wanted, end);
              },
              done);
    }
  }

  private Listed listCold(List<Candidates> files, IntHashSet lanes, long end) throws IOException {
    for (int i = 0; i < files.size() && found.size() < countMax; i++) {
      store
          .index()
          .slots()
          .visitBrief(
              files.get(i).file().sequencesOf(files.get(i).bits()),
              (row, at) -> {
                if (found.size() < countMax && lanes.contains(row.laneAt(at))) {
                  found.addLong(row.sequenceAt(at));
                }
              });
    }
    return upTo(end);
  }

  private Listed listUncached(List<Candidates> files, long end) throws IOException {
    Map<Integer, Boolean> wanted = new HashMap<>();
    for (Candidates each : files) {
      long[] sequences = each.file().sequencesOf(each.bits());
      for (int from = 0; from < sequences.length && found.size() < countMax; from += countMax) {
        long[] some =
            Arrays.copyOfRange(sequences, from, Math.min(sequences.length, from + countMax));
        for (var job : lanesOf(some).entrySet()) {
          if (found.size() < countMax && isWanted(job.getValue(), wanted)) {
            found.addLong(job.getKey());
          }
        }
      }
    }
    return upTo(end);
  }

  /** Of those that are the tenant's, in order. */
  private Map<Long, Integer> lanesOf(long[] sequences) throws IOException {
    Map<Long, Integer> lanes = new TreeMap<>();
    SlotTables slots = store.index().slots();
    if (tenant == null) {
      slots.visitBrief(sequences, (row, at) -> lanes.put(row.sequenceAt(at), row.laneAt(at)));
    } else {
      slots.locate(sequences).stream()
          .map(Rows.Stored::slot)
          .filter(slot -> slot.tenant() == tenant)
          .forEach(slot -> lanes.put(slot.sequence(), slot.lane()));
    }
    return lanes;
  }

  private boolean isWanted(int number, Map<Integer, Boolean> known) throws IOException {
    if (!known.containsKey(number)) {
      Rows.Lane lane = store.index().lanes().read(number);
      known.put(number, lane != null && types.test(lane.name()));
    }
    return known.getOrDefault(number, false);
  }

  private Listed listHot(long from, long to) {
    long[] hot = new Sequences(store).list(Sequences.Kind.ALL, from, to, HOT_JOBS_PER_CALL);
    for (int i = 0; i < hot.length && found.size() < countMax; i++) {
      JobRef job = Objects.requireNonNull(store.hot().ref(hot[i]));
      if (kind.matches(job.status())
          && types.test(job.name())
          && (tenant == null || tenant == job.tenant())) {
        found.addLong(hot[i]);
      }
    }
    return upTo(hot.length < HOT_JOBS_PER_CALL ? to : hot[hot.length - 1] + 1);
  }

  private Listed upTo(long end) {
    return new Listed(
        found.toLongArray(), found.size() < countMax ? end : found.getLong(countMax - 1) + 1);
  }
}
