package io.tidewater.log.store;

import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/**
 * The cold records that a search by ID holds. An ID may have any number of dead letters, and of
 * finished jobs that a table still lists. So past a budget, a few stand for the rest.
 */
public final class Namesakes {
  private static final int BYTES_PER_MATCH = 400;

  /**
   * The dead letters that a search must give, besides the latest of each ID.
   *
   * @param isChanging true of those that the leader has decided about, which stand for no others
   * @param isNamed called on another thread
   * @param firstOf likewise. The first of each ID and type for which it is true
   */
  public record Wanted(
      LongPredicate isChanging, LongPredicate isNamed, Predicate<Rows.Stored> firstOf) {
    public static Wanted latest(LongPredicate isChanging) {
      return new Wanted(isChanging, _ -> false, _ -> false);
    }

    public Wanted and(LongPredicate sequences) {
      return new Wanted(isChanging, sequences, firstOf);
    }

    public Wanted andFirstOf(Predicate<Rows.Stored> letters) {
      return new Wanted(isChanging, isNamed, letters);
    }
  }

  record Match(String id, long hash, Rows.Stored row) {
    long sequence() {
      return row.slot().sequence();
    }
  }

  private enum Role {
    LAST_WITHOUT_STATUS,
    LAST_ADDED,
    LAST_ENQUEUED,
    LAST_TO_DIE,
    LAST_SALVAGED,
    FIRST_WANTED
  }

  private record Seat(String id, int lane, Role role) {}

  private record Holder(Match match, long rank) {}

  private final Wanted wanted;
  private final long bytesMax;
  private final List<Match> whole = new ArrayList<>();
  private final Map<Seat, Holder> seats = new LinkedHashMap<>();
  private final Roaring64NavigableMap candidates = new Roaring64NavigableMap();

  // What earlier reads have shown the index to be behind on.
  private final Roaring64NavigableMap gone = new Roaring64NavigableMap();
  private final Roaring64NavigableMap changed = new Roaring64NavigableMap();
  private long bytes;

  Namesakes(Wanted wanted, long bytesMax) {
    this.wanted = wanted;
    this.bytesMax = bytesMax;
  }

  boolean isFull() {
    return bytes >= bytesMax;
  }

  void add(Match match) {
    long sequence = match.sequence();
    Status status = match.row.status();
    if (gone.contains(sequence)) {
      return;
    }
    if (!isFull()
        || (status != null && status.kind() != Status.Kind.DEAD)
        || changed.contains(sequence)
        || wanted.isNamed.test(sequence)) {
      whole.add(match);
      bytes +=
          BYTES_PER_MATCH + 2L * (match.id.length() + (status == null ? 0 : status.errorChars()));
      return;
    }
    candidates.addLong(sequence);
    if (status == null) {
      offer(match, Role.LAST_WITHOUT_STATUS, sequence);
      return;
    }
    offer(match, Role.LAST_ADDED, sequence);
    offer(match, Role.LAST_ENQUEUED, match.row.slot().enqueuedAtMillis());
    offer(match, status.isSalvaged() ? Role.LAST_SALVAGED : Role.LAST_TO_DIE, status.atMillis());
    if (wanted.firstOf.test(match.row)) {
      offer(match, Role.FIRST_WANTED, -sequence);
    }
  }

  private void offer(Match match, Role role, long rank) {
    seats.merge(
        new Seat(match.id, match.row.slot().lane(), role),
        new Holder(match, rank),
        (old, other) -> old.rank > other.rank ? old : other);
  }

  List<Match> all() {
    if (seats.isEmpty()) {
      return whole;
    }
    List<Match> all = new ArrayList<>(whole);
    seats.values().stream().map(Holder::match).distinct().forEach(all::add);
    return all;
  }

  /**
   * On the store's thread, says whether those that are held still stand for the rest. If not, it is
   * emptied for another read.
   */
  boolean confirm(ShardStore store) {
    if (seats.isEmpty()
        || (seats.values().stream().allMatch(holder -> stillStands(holder.match, store))
            && leavesOutNoOther(store))) {
      return true;
    }
    candidates.forEach(sequence -> {
      if (!store.contains(sequence)) {
        gone.addLong(sequence);
      } else if (needsOwnRow(sequence, store) || wanted.isChanging.test(sequence)) {
        changed.addLong(sequence);
      }
    });
    whole.clear();
    seats.clear();
    candidates.clear();
    bytes = 0;
    return false;
  }

  private boolean stillStands(Match match, ShardStore store) {
    long sequence = match.sequence();
    return match.row.status() == null
        || (store.contains(sequence)
            && !needsOwnRow(sequence, store)
            && !wanted.isChanging.test(sequence));
  }

  private boolean leavesOutNoOther(ShardStore store) {
    Roaring64NavigableMap seated = new Roaring64NavigableMap();
    seats.values().forEach(holder -> seated.addLong(holder.match.sequence()));
    return candidates.stream()
        .noneMatch(each -> needsOwnRow(each, store) && !seated.contains(each));
  }

  /** Whether it is cold, and anything but a dead letter that the index has as such. */
  private static boolean needsOwnRow(long sequence, ShardStore store) {
    SpillFile file = store.cold().fileOf(sequence);
    return file != null
        && (!file.dead().contains(file.bit(sequence)) || store.resident(sequence) != null);
  }
}
