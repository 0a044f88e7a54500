package io.tidewater.log.mirror;

import io.tidewater.log.mirror.MirrorPage.Moment;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.index.Bitmaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one page for a standby, from a store that keeps changing. New records come first. Once they
 * reach the shard's end, the page also has changes to older ones. If nothing is left over, it is
 * all of one moment, and so completes a snapshot.
 */
public final class PageReader {
  /** No less than a plain status takes. */
  private static final int STATUS_BYTES = 96;

  /** No less than a number takes, in a list or a bitmap. */
  private static final int NUMBER_BYTES = 8;

  private static final Logger LOG = LoggerFactory.getLogger(PageReader.class);

  /** What is to be read, as of one index. {@code changed} is null while new records are left. */
  private record Plan(long index, long[] added, long addedBelow, @Nullable Changed changed) {
    long[] wanted() {
      return changed == null
          ? added
          : LongStream.concat(Arrays.stream(changed.numbers), Arrays.stream(added)).toArray();
    }
  }

  /** The older records below {@code below} that may have changed up to an index. */
  private record Changed(long until, long[] numbers, long below, boolean isWalk) {}

  private final ShardStore store;
  private final Sequences sequences;
  private final StoreReads reads;
  private final LongSupplier appliedIndex;
  private final Ask ask;
  private final Cursor at;
  private final long spare;
  private final int recordsMax;
  private final Supplier<Moment> takeMoment;
  private @Nullable List<byte[]> mends;

  /**
   * The cursor must be of this store's log.
   *
   * @param takeMoment is called at the very moment of a snapshot, if the page may complete one
   */
  public PageReader(
      ShardStore store,
      LongSupplier appliedIndex,
      Ask ask,
      long spare,
      int recordsMax,
      Supplier<Moment> takeMoment) {
    this.store = store;
    this.appliedIndex = appliedIndex;
    this.ask = ask;
    this.spare = spare;
    this.recordsMax = recordsMax;
    this.takeMoment = takeMoment;
    sequences = new Sequences(store);
    reads = new StoreReads(store);
    // A standby that has no record can have missed no change.
    at = ask.cursor().haveBelow() > 1 ? ask.cursor() : ask.cursor().since(appliedIndex.getAsLong());
  }

  /** The cursor for this source. One of another log only keeps its numbers. */
  public static Ask against(Mirrored.Source source, Ask ask) {
    Cursor old = ask.cursor();
    return source.equals(old.source())
        ? ask
        : new Ask(
            new Cursor(source, old.haveBelow(), old.finishedBelow(), 0, 0, 0),
            ask.lastHash(),
            0,
            ask.recordBytes(),
            ask.deltaBytes(),
            null,
            ask.damaged());
  }

  /** Gives the new records, and the rest as bytes. It gives up if the shard's range changes. */
  public void read(BiConsumer<List<byte[]>, byte[]> done, Runnable gaveUp) {
    if (ask.damaged() == null) {
      readChanges(done, gaveUp);
      return;
    }
    reads.find(
        Arrays.stream(ask.damaged()).filter(store::contains).sorted().distinct().toArray(),
        found -> {
          List<JobRef> jobs = new ArrayList<>();
          long bytes = 0;
          for (JobRef job : found.values()) {
            if (bytes < ask.recordBytes() / 4 && !store.isDamaged(job)) {
              jobs.add(job);
              bytes += job.length();
            }
          }
          reads.loadRecords(
              jobs,
              loaded -> {
                mends = List.copyOf(loaded.values());
                readChanges(done, gaveUp);
              });
        });
  }

  private void readChanges(BiConsumer<List<byte[]>, byte[]> done, Runnable gaveUp) {
    Plan first = plan();
    reads.find(
        first.wanted(),
        found -> {
          if (range().lastHash() != ask.lastHash()) {
            gaveUp.run();
          } else {
            Plan present = first.index == appliedIndex.getAsLong() ? first : catchUp(first, found);
            new Draft(present, found).load(done);
          }
        });
  }

  private Plan plan() {
    long index = appliedIndex.getAsLong();
    long[] added =
        sequences.list(Sequences.Kind.ALL, at.haveBelow(), store.nextSequence(), recordsMax);
    return added.length == recordsMax
        ? new Plan(index, added, added[recordsMax - 1] + 1, null)
        : new Plan(index, added, store.nextSequence(), changedUpTo(index));
  }

  private Changed changedUpTo(long index) {
    long from = at.changedBelow();
    int numbersMax = ask.deltaBytes() / NUMBER_BYTES;
    int statusesMax = Math.max(1, ask.deltaBytes() / STATUS_BYTES);
    if (from == 0) {
      store.touched().foldAllIfBehind(at.sinceIndex());
    }
    if (store.touched().reachesBackTo(at.sinceIndex())) {
      long until =
          from > 0
              ? at.untilIndex()
              : store.touched().indexAfter(at.sinceIndex(), numbersMax, index);
      long[] touched =
          store.touched().between(at.sinceIndex(), until, from, at.haveBelow(), 2 * numbersMax + 1);
      int count = 0;
      for (int statuses = 0;
          count < Math.min(touched.length, 2 * numbersMax) && statuses < statusesMax;
          count++) {
        statuses += store.contains(touched[count]) ? 1 : 0;
      }
      long below = count < touched.length ? touched[count] : at.haveBelow();
      return new Changed(until, Arrays.copyOf(touched, count), below, false);
    }
    LOG.debug("shard {} is walked for a standby", store.shard());
    long below = Math.min(at.haveBelow(), sequences.endOfStretch(from));
    below =
        endAfter(sequences.list(Sequences.Kind.ALL, from, below, numbersMax), numbersMax, below);
    long[] changed = sequences.changedSince(at.sinceIndex(), from, below, statusesMax);
    return new Changed(
        from > 0 ? at.untilIndex() : index, changed, endAfter(changed, statusesMax, below), true);
  }

  private static long endAfter(long[] listed, int countMax, long end) {
    return listed.length == countMax ? listed[countMax - 1] + 1 : end;
  }

  /** What has changed during a read is in memory, unless a checkpoint has just taken it. */
  private Plan catchUp(Plan old, Map<Long, JobRef> found) {
    if (old.changed == null) {
      return old;
    }
    Plan present = plan();
    LongHashSet read = new LongHashSet();
    Arrays.stream(old.wanted()).forEach(read::add);
    for (long sequence : present.wanted()) {
      if (!read.contains(sequence) && store.contains(sequence)) {
        JobRef job = store.resident(sequence);
        if (job == null) {
          return old;
        }
        found.put(sequence, job);
      }
    }
    return present;
  }

  private Changes.Range range() {
    return Objects.requireNonNull(store.range());
  }

  /** All but the records themselves is taken in its constructor, and so at one moment. */
  private final class Draft {
    private final List<JobRef> added = new ArrayList<>();
    private final List<Note> finished = new ArrayList<>();
    private final long finishedEnd = store.finished().nextNumber();
    private final long lastHash = range().lastHash();
    private long addedBelow;
    private long finishedBelow = at.finishedBelow();
    private Cursor afterDelta = at;
    private @Nullable Delta delta;
    private @Nullable Moment moment;

    Draft(Plan plan, Map<Long, JobRef> found) {
      addedBelow = plan.addedBelow;
      long bytes = 0;
      for (long sequence : plan.added) {
        JobRef job = found.get(sequence);
        if (bytes >= ask.recordBytes()) {
          addedBelow = sequence;
          return;
        }
        if (job != null && job.hash() <= lastHash) {
          added.add(job);
          bytes += job.length() + (job.status() == null ? 0 : job.encodedBytes());
        }
      }
      if (plan.changed != null) {
        takeDelta(plan.changed, found, plan.index == appliedIndex.getAsLong());
        finished.addAll(store.finished().keptQueues());
      }
    }

    private void takeDelta(Changed changed, Map<Long, JobRef> found, boolean isPresent) {
      List<JobRef> statuses = new ArrayList<>();
      long below = changed.below;
      long bytes = 0;
      for (long sequence : changed.numbers) {
        JobRef job = found.get(sequence);
        if (bytes >= ask.deltaBytes()) {
          below = sequence;
          break;
        }
        if (job != null && job.hash() <= lastHash) {
          statuses.add(job.with(job.statusOrInitial()));
          bytes += job.encodedBytes();
        }
      }
      long from = at.changedBelow();
      boolean isWhole =
          isPresent
              && from == 0
              && below == at.haveBelow()
              && changed.until == appliedIndex.getAsLong();
      afterDelta =
          below == at.haveBelow()
              ? at.since(changed.until)
              : new Cursor(at.source(), 0, 0, at.sinceIndex(), changed.until, below);
      delta =
          new Delta(
              statuses,
              Arrays.stream(changed.numbers).filter(each -> !store.contains(each)).toArray(),
              changed.isWalk
                  ? new Delta.Stretch(from, below, Bitmaps.toBytes(sequences.bitmap(from, below)))
                  : null,
              isWhole ? tables() : null);
      moment = isWhole ? takeMoment.get() : null;
    }

    private Delta.Tables tables() {
      Changes.Ticked ticked = range().ticked();
      List<Note> rows = new ArrayList<>(store.notes().rowsForStandby());
      rows.addAll(store.fences().startsSince(ask.savedAtMillis()));
      return new Delta.Tables(rows, ticked == null ? Map.of() : ticked.lastMillis());
    }

    void load(BiConsumer<List<byte[]>, byte[]> done) {
      reads.loadRecords(added, loaded -> readFinished(() -> finish(loaded, done)));
    }

    private void readFinished(Runnable then) {
      if (finishedBelow >= finishedEnd) {
        then.run();
        return;
      }
      store
          .finished()
          .read(
              finishedBelow,
              null,
              ask.recordBytes() / 2,
              hash -> hash <= lastHash,
              (read, _) -> {
                finished.addFirst(read);
                finishedBelow = read.below();
                then.run();
              });
    }

    private void finish(Map<Long, byte[]> loaded, BiConsumer<List<byte[]>, byte[]> done) {
      List<byte[]> records = new ArrayList<>();
      List<JobRef> statuses = new ArrayList<>();
      for (JobRef job : added) {
        byte[] record = loaded.get(job.sequence());
        if (record == null && !store.isRuined(job.sequence())) {
          // A peer will mend it, or it has finished since the moment.
          addedBelow = job.sequence();
          delta = null;
          break;
        }
        records.add(record != null ? record : JobRecords.placeholderOf(job));
        if (job.status() != null) {
          statuses.add(job.with(job.status()));
        }
      }
      if (finishedBelow < finishedEnd) {
        delta = null;
      }
      Cursor log = delta == null ? at : afterDelta;
      var next =
          new Cursor(
              at.source(),
              addedBelow,
              finishedBelow,
              log.sinceIndex(),
              log.untilIndex(),
              log.changedBelow());
      var page =
          new MirrorPage(
              next,
              statuses,
              finished,
              delta == null ? null : Delta.CODEC.encode(delta),
              spare,
              delta == null ? null : moment,
              mends);
      done.accept(records, MirrorPage.CODEC.encode(page));
    }
  }
}
