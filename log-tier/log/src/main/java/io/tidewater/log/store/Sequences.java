package io.tidewater.log.store;

import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Bitmaps;
import io.tidewater.log.store.index.SpillFile;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Lists the numbers of a store's jobs from memory alone, a bounded stretch at a time. */
public final class Sequences {
  private static final int FILES_PER_STRETCH_MAX = 16;

  /** Which jobs to list. */
  public enum Kind {
    ALL,
    UNFINISHED,
    WITH_STATUS,
    NOT_DEAD_WITH_STATUS,
    /** Those that are leased or ending, and after a restart some others that have a status. */
    MAYBE_LEASED,
    /** Those that {@linkplain Status#mayRunOn may run on}. */
    ENDING,
    /** Those that {@linkplain Status#hasOwnDeadline have a deadline of their own}. */
    EXPIRING,
    /** Those that {@linkplain Status#owes owe their batch an end}, and some that are ending. */
    OWING,
    /** Those that are {@linkplain Status#isOnlyForBackups only for backups}, and some others. */
    ONLY_FOR_BACKUPS,
    BLOCKED,
    DEAD,
    REMEMBERED;

    RoaringBitmap in(SpillFile file) {
      return switch (this) {
        case ALL -> file.live();
        case UNFINISHED ->
            RoaringBitmap.andNot(file.live(), RoaringBitmap.or(file.dead(), file.remembered()));
        case WITH_STATUS -> RoaringBitmap.and(file.withStatus(), file.live());
        case NOT_DEAD_WITH_STATUS -> RoaringBitmap.andNot(WITH_STATUS.in(file), file.dead());
        case MAYBE_LEASED -> file.maybeLeased();
        case ENDING, OWING, ONLY_FOR_BACKUPS -> file.ending();
        case EXPIRING -> file.expiring();
        case BLOCKED -> file.blocked();
        case DEAD -> file.dead();
        case REMEMBERED -> file.remembered();
      };
    }

    boolean matches(@Nullable Status status) {
      return switch (this) {
        case ALL -> true;
        case UNFINISHED -> status == null || status.isUnfinished();
        case WITH_STATUS -> status != null;
        case NOT_DEAD_WITH_STATUS -> status != null && status.kind() != Status.Kind.DEAD;
        case MAYBE_LEASED ->
            status != null && (status.kind() == Status.Kind.LEASED || ENDING.matches(status));
        case ENDING -> status != null && status.mayRunOn();
        case EXPIRING -> status != null && status.hasOwnDeadline();
        case OWING -> status != null && status.owes();
        case ONLY_FOR_BACKUPS -> status != null && status.isOnlyForBackups();
        case BLOCKED -> status != null && status.isBlocked();
        case DEAD -> status != null && status.kind() == Status.Kind.DEAD;
        case REMEMBERED -> status != null && status.isNoJob();
      };
    }
  }

  private static final long LIFE_SPAN = 1L << 40;
  private static final int LIVES_MAX = 255;

  private final ShardStore store;

  public Sequences(ShardStore store) {
    this.store = store;
  }

  /**
   * The first number of a shard that starts again empty. Old files and old leases still have the
   * numbers of its last life, which must not come to mean other jobs.
   */
  public static long firstOfNewLife(RandomGenerator random) {
    return random.nextInt(1, LIVES_MAX) * LIFE_SPAN;
  }

  /** Whether the shard has given out this number since it last started empty. */
  public boolean isUsed(long sequence) {
    return sequence >= firstOfLife() && sequence < store.nextSequence();
  }

  /** Whether the record with this number is here, and a dead letter. */
  public boolean isDead(long sequence) {
    SpillFile file = store.cold().fileOf(sequence);
    return store.hot().contains(sequence)
        ? Kind.DEAD.matches(store.hot().statusOf(sequence))
        : file != null && file.dead().contains(file.bit(sequence));
  }

  public long firstOfLife() {
    return store.nextSequence() / LIFE_SPAN * LIFE_SPAN;
  }

  /** Rounds a bound up until its remainder names this life, for numbers that start at 0 in each. */
  public long markedWithLife(long bound) {
    return bound + Math.floorMod(firstOfLife() / LIFE_SPAN - bound, LIVES_MAX);
  }

  public boolean isOfThisLife(long sequence) {
    return sequence / LIFE_SPAN * LIFE_SPAN == firstOfLife();
  }

  /** Up to {@code count} numbers, ascending, in a range; fewer only if there are no more. */
  public long[] list(Kind kind, long from, long to, int count) {
    return list(
        kind::in, sequence -> kind.matches(store.hot().statusOf(sequence)), from, to, count);
  }

  /** Like {@link #list}: all whose status was set after a log index, and possibly others. */
  public long[] changedSince(long logIndex, long from, long to, int count) {
    return list(
        file -> store.cold().changedSince(logIndex, file),
        sequence -> store.hot().hasChangedSince(logIndex, sequence),
        from,
        to,
        count);
  }

  private long[] list(
      Function<SpillFile, RoaringBitmap> cold, LongPredicate hot, long from, long to, int count) {
    LongArrayList found = new LongArrayList();
    for (SpillFile file : store.cold().filesFrom(from)) {
      if (file.first() >= to || found.size() == count) {
        break;
      }
      if (file.last() >= from) {
        var bits = cold.apply(file).getIntIterator();
        bits.advanceIfNeeded(file.bit(Math.max(from, file.first())));
        while (bits.hasNext() && found.size() < count && file.first() + bits.peekNext() < to) {
          found.addLong(file.first() + bits.next());
        }
      }
    }
    store
        .hot()
        .forEachFrom(
            from,
            sequence -> {
              boolean goesOn = sequence < to && found.size() < count;
              if (goesOn && hot.test(sequence)) {
                found.addLong(sequence);
              }
              return goesOn;
            });
    return found.toLongArray();
  }

  /**
   * An end for a range from here that {@link #bitmap} covers in a millisecond or so. A longer one
   * than a file can span has no job.
   */
  public long endOfStretch(long from) {
    if (from < firstOfLife() && list(Kind.ALL, from, firstOfLife(), 1).length == 0) {
      return firstOfLife();
    }
    long end = Math.min(store.nextSequence(), from + SpillFile.SPAN_MAX);
    return store.cold().filesByFirst().tailMap(from, false).keySet().stream()
        .skip(FILES_PER_STRETCH_MAX)
        .findFirst()
        .filter(first -> first < end)
        .orElse(end);
  }

  /**
   * Up to so many of the jobs of a stretch that are not in another store's {@link #bitmap} of it.
   */
  public long[] notAmong(byte[] present, long from, long to, int count) {
    if (to - from > SpillFile.SPAN_MAX) {
      return list(Kind.ALL, from, to, count);
    }
    RoaringBitmap gone = bitmap(from, to);
    gone.andNot(Bitmaps.fromBytes(present));
    return gone.stream().limit(count).mapToLong(bit -> from + bit).toArray();
  }

  /** The jobs of a range, counted from its start. */
  public RoaringBitmap bitmap(long from, long to) {
    RoaringBitmap all = store.cold().bitmap(from, to);
    store
        .hot()
        .forEachFrom(from, sequence -> sequence < to && all.checkedAdd((int) (sequence - from)));
    return all;
  }
}
