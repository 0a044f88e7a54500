package io.tidewater.log.store.tables;

import static io.tidewater.log.store.tables.ShardTables.OnSplit.COPY;
import static io.tidewater.log.store.tables.ShardTables.OnSplit.STAY;

import io.tidewater.log.store.entry.Allowance;
import io.tidewater.log.store.entry.Changes.Holders;
import io.tidewater.log.store.entry.Changes.Mark;
import io.tidewater.log.store.entry.Changes.OutcomeBlock;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.log.store.entry.Mirrored;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.Note.BackupHold;
import io.tidewater.log.store.entry.Note.EndsHeld;
import io.tidewater.log.store.entry.Note.EndsOwed;
import io.tidewater.log.store.entry.Note.Imported;
import io.tidewater.log.store.entry.Note.Numbered;
import io.tidewater.log.store.entry.Note.Standby;
import io.tidewater.log.store.entry.Note.TimePassed;
import io.tidewater.log.store.entry.Note.TurnsShared;
import io.tidewater.log.store.entry.Note.Used;
import io.tidewater.log.store.entry.ShardTable;
import io.tidewater.log.store.resend.FollowUpDigests;
import io.tidewater.log.store.resend.FormatFourMarks;
import io.tidewater.log.store.resend.RecentBulkCalls;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.protocol.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All of a shard's small kinds of state. Whatever stores or copies a shard loops over the list in
 * the constructor, so a new kind needs only its {@link Note}, its {@link ShardTable} and a line
 * there.
 */
public final class ShardTables {
  /** What the child of a split gets. */
  enum OnSplit {
    COPY,
    /** The rows are about the parent alone. */
    STAY
  }

  /** A table, and the notes that it takes. */
  record Listed<R extends Note>(Class<R> kind, ShardTable<R> table, OnSplit onSplit) {
    void apply(Note row, long nowMillis) {
      table.apply(kind.cast(row), nowMillis);
    }
  }

  /** The others speak of clients, leases and requests that mean nothing in another cluster. */
  private static final Set<Class<? extends Note>> IN_STANDBY =
      Set.of(
          EndsOwed.class,
          Note.UnrecordedEnds.class,
          TimePassed.class,
          Numbered.class,
          TurnsShared.class);

  private final SenderMarks marks = new SenderMarks();
  private final FormatFourMarks formatFour = new FormatFourMarks(marks);
  private final RecentBulkCalls bulkCalls = new RecentBulkCalls(formatFour);
  private final CancelTable cancels = new CancelTable();
  private final ReachTable reaches = new ReachTable();
  private final KeyedTable<String, Holders> holders =
      new KeyedTable<>(
          Holders::queue, row -> row.holders().isEmpty(), queue -> new Holders(queue, List.of()));
  private final KeyedTable<String, Allowance> allowances =
      new KeyedTable<>(Allowance::queue, Allowance::isNone, Allowance::none);
  private final KeyedTable<String, Used> uses =
      new KeyedTable<>(Used::queue, row -> row.atMillis() == 0, queue -> new Used(queue, 0));
  private final KeyedTable<Long, BackupHold> backupHolds =
      new KeyedTable<>(BackupHold::cut, row -> !row.exists(), BackupHold::none);
  private final KeyedTable<Long, EndsHeld> endsHeld =
      new KeyedTable<>(EndsHeld::backup, row -> row.untilMillis() == 0, EndsHeld::none);
  private final KeyedTable<Long, EndsOwed> endsOwed =
      new KeyedTable<>(EndsOwed::number, row -> row.batches().isEmpty(), EndsOwed::none);
  private final KeyedTable<Boolean, Note.Recovered> recovered =
      new KeyedTable<>(_ -> true, Note.Recovered.NEVER::equals, _ -> Note.Recovered.NEVER);
  private final KeyedTable<Long, Standby> standbys =
      new KeyedTable<>(Standby::cluster, row -> row.untilMillis() == 0, Standby::none);
  private final KeyedTable<Boolean, Mirrored> mirrored =
      new KeyedTable<>(_ -> true, Mirrored.NOTHING::equals, _ -> Mirrored.NOTHING);
  private final NumberTable<TimePassed> passed =
      new NumberTable<>(TimePassed::millis, TimePassed::new, (_, later) -> later);
  private final NumberTable<Numbered> numbered =
      new NumberTable<>(Numbered::belowSequence, Numbered::new, Math::max);
  private final NumberTable<TurnsShared> turnsShared =
      new NumberTable<>(TurnsShared::queueBits, TurnsShared::new, (some, more) -> some | more);
  private final NumberTable<Imported> imported =
      new NumberTable<>(Imported::parentIndex, Imported::new, Math::max);
  private final UnrecordedEndsTable unrecordedEnds = new UnrecordedEndsTable();
  private final RecentOutcomes outcomes;
  private final FollowUpDigests followUps;
  private final FenceTable fences;

  private final Clock clock;
  private final int outcomeWordsMax;
  private final List<Listed<?>> list;

  public ShardTables(Clock clock, int outcomeWordsMax) {
    this.clock = clock;
    this.outcomeWordsMax = outcomeWordsMax;
    outcomes = new RecentOutcomes(outcomeWordsMax);
    followUps = new FollowUpDigests(outcomeWordsMax);
    fences = new FenceTable(clock);
    list =
        List.of(
            new Listed<>(Mark.class, formatFour, COPY),
            new Listed<>(OutcomeBlock.class, outcomes, COPY),
            new Listed<>(Holders.class, holders, STAY),
            new Listed<>(Fence.class, fences, COPY),
            new Listed<>(Note.BulkCall.class, bulkCalls, COPY),
            new Listed<>(Note.OfCancels.class, cancels, COPY),
            new Listed<>(Note.Reach.class, reaches, COPY),
            new Listed<>(Allowance.class, allowances, STAY),
            new Listed<>(Used.class, uses, COPY),
            new Listed<>(BackupHold.class, backupHolds, COPY),
            new Listed<>(EndsHeld.class, endsHeld, COPY),
            new Listed<>(EndsOwed.class, endsOwed, STAY),
            new Listed<>(Note.Recovered.class, recovered, COPY),
            new Listed<>(Note.FollowedUp.class, followUps, COPY),
            new Listed<>(Note.UnrecordedEnds.class, unrecordedEnds, COPY),
            new Listed<>(Standby.class, standbys, COPY),
            new Listed<>(Mirrored.class, mirrored, COPY),
            new Listed<>(TimePassed.class, passed, COPY),
            new Listed<>(Numbered.class, numbered, COPY),
            new Listed<>(Imported.class, imported, STAY),
            new Listed<>(TurnsShared.class, turnsShared, COPY));
  }

  /** For the rows of a replica that is gone, where no time passes. */
  public static ShardTables ofOldFiles() {
    Clock stopped =
        new Clock() {
          @Override
          public long wallMillis() {
            return 0;
          }

          @Override
          public long monotonicNanos() {
            return 0;
          }
        };
    return new ShardTables(stopped, 1);
  }

  List<Listed<?>> list() {
    return list;
  }

  /** For a leader, which applies its decisions to this at once. It reads fences from the store. */
  public ShardTables copyWithoutFences() {
    ShardTables copy = new ShardTables(clock, outcomeWordsMax);
    long now = clock.monotonicMillis();
    rowsOf(each -> each.kind != Fence.class).forEach(row -> copy.apply(row, now));
    return copy;
  }

  /** Passes over a note that is no table's row. */
  public void apply(Note note, long nowMillis) {
    if (note instanceof Mark mark && FormatFourMarks.standsForNotes(mark)) {
      formatFour.notesIn(mark).forEach(each -> apply(each, nowMillis));
    }
    for (Listed<?> each : list) {
      if (each.kind.isInstance(note)) {
        each.apply(note, nowMillis);
        return;
      }
    }
  }

  public void forgetOld(long nowMillis) {
    for (Listed<?> each : list) {
      each.table.forgetOld(nowMillis);
    }
  }

  /** For a checkpoint, or another replica. */
  public List<Note> rows() {
    return rowsOf(_ -> true);
  }

  public List<Note> rowsForChildOfSplit() {
    return rowsOf(each -> each.onSplit == COPY);
  }

  public List<Note> rowsForStandby() {
    return rowsOf(each -> IN_STANDBY.contains(each.kind));
  }

  /** What goes before the primary's {@link #rowsForStandby}. */
  public List<Note> tombstonesInStandby() {
    return tombstones().stream().filter(row -> IN_STANDBY.contains(row.getClass())).toList();
  }

  /** What goes before another replica's {@link #rows}, so that those replace these. */
  public List<Note> tombstones() {
    return list.stream().<Note>flatMap(each -> each.table.tombstones().stream()).toList();
  }

  private List<Note> rowsOf(Predicate<Listed<?>> isWanted) {
    List<Note> rows = new ArrayList<>();
    list.stream().filter(isWanted).forEach(each -> rows.addAll(each.table.rows()));
    return rows;
  }

  public SenderMarks marks() {
    return marks;
  }

  public FormatFourMarks formatFour() {
    return formatFour;
  }

  public RecentOutcomes outcomes() {
    return outcomes;
  }

  public FollowUpDigests followUps() {
    return followUps;
  }

  public UnrecordedEndsTable unrecordedEnds() {
    return unrecordedEnds;
  }

  public FenceTable fences() {
    return fences;
  }

  public List<Holders> holders() {
    return holders.rows();
  }

  /** One that is not known has had no tries, and has no end. */
  public Note.BulkCall bulkCall(long call) {
    return bulkCalls.get(call);
  }

  public List<Note.Cancelled> cancelled() {
    return cancels.cancelled();
  }

  public long droppedBelowRound() {
    return cancels.droppedBelowRound();
  }

  public Note.@Nullable Reach reach(long name) {
    return reaches.get(name);
  }

  public long passedMillis() {
    return passed.get();
  }

  public long numberedBelow() {
    return numbered.get();
  }

  public long importedIndex() {
    return imported.get();
  }

  public long turnsShared() {
    return turnsShared.get();
  }

  /** 0 if the queue has no {@link Used}. */
  public long usedAtMillis(String queue) {
    return uses.get(queue).atMillis();
  }

  public List<Used> uses() {
    return uses.rows();
  }

  public List<EndsOwed> endsOwed() {
    return endsOwed.rows();
  }

  public boolean hasBackupHolds() {
    return !backupHolds.isEmpty();
  }

  public List<BackupHold> backupHolds() {
    return backupHolds.rows();
  }

  /** One that does not {@linkplain BackupHold#exists exist} if there is none. */
  public BackupHold backupHold(long cut) {
    return backupHolds.get(cut);
  }

  public Note.Recovered recovered() {
    return recovered.get(true);
  }

  public boolean holdsEnds() {
    return !endsHeld.isEmpty();
  }

  /** Whether some backup that is being taken began after the shard had given out this number. */
  public boolean holdsEndsOf(long sequence) {
    return holdsEnds() && endsHeld().stream().anyMatch(hold -> sequence < hold.belowSequence());
  }

  public List<EndsHeld> endsHeld() {
    return endsHeld.rows();
  }

  public boolean hasStandby() {
    return !standbys.isEmpty();
  }

  public List<Standby> standbys() {
    return standbys.rows();
  }

  public Standby standby(long cluster) {
    return standbys.get(cluster);
  }

  public Mirrored mirrored() {
    return mirrored.get(true);
  }

  public Allowance allowanceOf(String queue) {
    return allowances.get(queue);
  }

  public List<String> queuesWithAllowance() {
    return allowances.rows().stream().map(Allowance::queue).toList();
  }
}
