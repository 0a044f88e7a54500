package io.tidewater.log.store;

import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.SpillFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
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
      LongPredicate isChanging, LongPredicate isNamed, @Nullable Predicate<Rows.Stored> firstOf) {
    public static Wanted latest(LongPredicate isChanging) {
      return new Wanted(isChanging, _ -> false, null);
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

  /** Blocks. */
  interface Statuses {
    Rows.Stored addTo(Rows.Stored plain) throws IOException;
  }

  /** An ID has one unfinished job at a time, so the last to die is one of the first two. */
  private enum Role {
    LAST_ADDED,
    LAST_ENQUEUED,
    FIRST_WANTED
  }

  private record Seat(String id, int lane, boolean isForSalvaged, boolean isForFreed, Role role) {}

  private record Holder(Match match, long rank, boolean standsForOthers) {}

  private final Wanted wanted;
  private final Statuses statuses;
  private final long bytesMax;
  private final List<Match> held = new ArrayList<>();
  private final Map<Seat, Holder> seats = new LinkedHashMap<>();

  /** Those that are taken for dead letters without a read of their statuses. */
  private final Roaring64NavigableMap presumed = new Roaring64NavigableMap();

  // What the store has said of those after earlier reads.
  private final Roaring64NavigableMap gone = new Roaring64NavigableMap();
  private final Roaring64NavigableMap needed = new Roaring64NavigableMap();
  private final Roaring64NavigableMap salvaged = new Roaring64NavigableMap();

  /** The IDs that have a letter whose ID is freed, which only its status tells from the others. */
  private final Set<String> mixedIds = new HashSet<>();

  private boolean hasFoundMixedId;
  private long bytes;

  Namesakes(Wanted wanted, Statuses statuses, long bytesMax) {
    this.wanted = wanted;
    this.statuses = statuses;
    this.bytesMax = bytesMax;
  }

  boolean isFull() {
    return bytes >= bytesMax;
  }

  /** Takes one that has no status yet. Blocks. */
  void add(Match match) throws IOException {
    long sequence = match.sequence();
    if (gone.contains(sequence)) {
      return;
    }
    if (!isFull() || needed.contains(sequence) || wanted.isNamed.test(sequence)) {
      hold(match);
      return;
    }
    presumed.addLong(sequence);
    boolean isFreed = mixedIds.contains(match.id) && isFreed(statuses.addTo(match.row));
    offer(match, seatOf(match, isFreed, Role.LAST_ADDED), sequence);
    offer(match, seatOf(match, isFreed, Role.LAST_ENQUEUED), match.row.slot().enqueuedAtMillis());
    if (wanted.firstOf != null) {
      Seat seat = seatOf(match, isFreed, Role.FIRST_WANTED);
      Holder first = seats.get(seat);
      if ((first != null && first.match.sequence() < sequence)
          || wanted.firstOf.test(statuses.addTo(match.row))) {
        offer(match, seat, -sequence);
      }
    }
  }

  private void hold(Match match) throws IOException {
    Rows.Stored row = statuses.addTo(match.row);
    Status status = row.status();
    held.add(new Match(match.id, match.hash, row));
    bytes +=
        BYTES_PER_MATCH + 2L * (match.id.length() + (status == null ? 0 : status.errorChars()));
  }

  private Seat seatOf(Match match, boolean isFreed, Role role) {
    boolean isSalvaged = salvaged.contains(match.sequence());
    return new Seat(match.id, match.row.slot().lane(), isSalvaged, isFreed, role);
  }

  /** A merged letter holds no ID, and so cannot stand for an earlier one that does. */
  private static boolean isFreed(Rows.Stored row) {
    Status status = row.status();
    return status != null && status.sequel() != null && !status.sequel().isLaterJob();
  }

  private void offer(Match match, Seat seat, long rank) {
    seats.merge(
        seat,
        new Holder(match, rank, false),
        (old, _) ->
            new Holder(old.rank > rank ? old.match : match, Math.max(old.rank, rank), true));
  }

  /** Follows the last {@link #add}. Blocks. */
  void endRead() throws IOException {
    for (Match seated : seats.values().stream().map(Holder::match).distinct().toList()) {
      hold(seated);
      hasFoundMixedId |= isFreed(held.getLast().row) && mixedIds.add(seated.id);
    }
  }

  List<Match> all() {
    return held;
  }

  /**
   * On the store's thread, says whether those that are held do stand for the rest. If not, it is
   * emptied for another read.
   */
  boolean confirm(ShardStore store) {
    if (seats.isEmpty() || (!hasFoundMixedId && standForTheRest(store))) {
      return true;
    }
    presumed.forEach(sequence -> {
      SpillFile file = store.cold().fileOf(sequence);
      if (!store.contains(sequence)) {
        gone.addLong(sequence);
      } else if (file == null || !isSettledLetter(sequence, store)) {
        needed.addLong(sequence);
      } else if (file.salvaged().contains(file.bit(sequence))) {
        salvaged.addLong(sequence);
      } else {
        salvaged.removeLong(sequence);
      }
    });
    held.clear();
    seats.clear();
    presumed.clear();
    hasFoundMixedId = false;
    bytes = 0;
    return false;
  }

  private boolean standForTheRest(ShardStore store) {
    LongHashSet seated = new LongHashSet();
    for (Holder holder : seats.values()) {
      long sequence = holder.match.sequence();
      seated.add(sequence);
      if (holder.standsForOthers
          && !(isSettledLetter(sequence, store) && isOfPresumedKind(sequence, store))) {
        return false;
      }
    }
    return presumed.stream()
        .allMatch(each ->
            seated.contains(each)
                || !store.contains(each)
                || (isColdLetter(each, store) && isOfPresumedKind(each, store)));
  }

  /** An ordinary letter cannot stand for a salvaged one, nor the other way round. */
  private boolean isOfPresumedKind(long sequence, ShardStore store) {
    SpillFile file = store.cold().fileOf(sequence);
    return file != null
        && file.salvaged().contains(file.bit(sequence)) == salvaged.contains(sequence);
  }

  private boolean isSettledLetter(long sequence, ShardStore store) {
    return isColdLetter(sequence, store) && !wanted.isChanging.test(sequence);
  }

  private static boolean isColdLetter(long sequence, ShardStore store) {
    SpillFile file = store.cold().fileOf(sequence);
    return file != null && file.dead().contains(file.bit(sequence));
  }
}
