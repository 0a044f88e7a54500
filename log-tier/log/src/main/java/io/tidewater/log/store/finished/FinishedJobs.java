package io.tidewater.log.store.finished;

import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.Hidden;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.index.Keys;
import io.tidewater.platform.Background.Pool;
import io.tidewater.platform.Disk;
import io.tidewater.platform.Index;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's records of finished jobs. They are only ever added at the end, so they are written
 * as whole tables, and mostly leave as such. Until then the log has them.
 *
 * <p>A replica that shows a record also has the later ones with its ID, which hide it. So it drops
 * the oldest first, and after a copy with gaps it shows nothing older than its source does.
 */
public final class FinishedJobs {
  private static final long WRITE_BYTES_MAX = 8 << 20;
  private static final long TIDY_MILLIS = 2_000;

  private static final Logger LOG = LoggerFactory.getLogger(FinishedJobs.class);

  private record Waiter(long below, Runnable action) {}

  private final int self;
  private final Disk disk;
  private final Index index;
  private final Keys keys;
  private final Clock clock;
  private final FinishedBudget budget;
  private final LongSupplier memoryBytes;
  private final Rewrites rewrites;
  private final ReadGate gate;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private final List<Runnable> readsAwaitingMend = new ArrayList<>();

  /** Damaged tables that no read waits for any more. The next to be tried again comes first. */
  private final SequencedSet<FinishedTable> unmended = new LinkedHashSet<>();

  /** Those of them that every peer has failed to mend, and how many records each has lost. */
  private final Map<FinishedTable, Integer> ruined = new HashMap<>();

  /** Each came in one entry. */
  private final ArrayDeque<List<Finished>> unwritten = new ArrayDeque<>();

  /** Tables that no read needs any more. */
  private final List<FinishedTable> garbage = new ArrayList<>();

  /** Blobs that a crash has left with no row. */
  private final List<Index.Change> orphans = new ArrayList<>();

  /** Oldest first. It is replaced and never changed, since reads hold it. */
  private List<FinishedTable> tables = List.of();

  /**
   * By queue, when the last of its records expires, dropped ones included. The tables in {@link
   * #unsurveyed} may have more.
   */
  private final Map<String, Long> keptUntil = new HashMap<>();

  private final ArrayDeque<FinishedTable> unsurveyed = new ArrayDeque<>();
  private boolean surveying;
  private long nextNumber;

  private Hidden hidden = Hidden.NONE;

  private long nextTable;
  private long unwrittenBytes;
  private long tableBytes;
  private long garbageBytes;
  private long dropped;
  private LongSupplier lostWithAllCopies = () -> 0;

  /** The least of the tables' {@link FinishedTable#latestRestoredMillis}. */
  private long restoredMillis = Long.MAX_VALUE;

  private boolean wantsThinning;
  private long lastHash = Long.MAX_VALUE;
  private long tidyAtMillis = Long.MIN_VALUE;
  private @Nullable TableWrite writing;
  private Executor writeGate = Runnable::run;
  private long scrubbedThrough = -1;
  private boolean tidiedLast;
  private boolean stopped;

  /** {@code memoryBytes} is for what is not yet written, and half as much again for hash tables. */
  public FinishedJobs(
      Platform platform,
      int shard,
      FinishedBudget budget,
      LongSupplier memoryBytes,
      int fileBytesMax) {
    this.budget = budget;
    this.memoryBytes = memoryBytes;
    self = platform.self();
    disk = platform.disk();
    index = platform.index();
    keys = new Keys(shard);
    clock = platform.clock();
    gate = new ReadGate(platform.background());
    rewrites = new Rewrites(fileBytesMax / 32);
  }

  /** Blocks. */
  public void recover() throws IOException {
    setTables(FinishedTable.all(index, keys));
    unsurveyed.addAll(tables);
    Set<Long> listed = tables.stream().map(table -> table.row().id()).collect(Collectors.toSet());
    index.scan(
        keys.of(Keys.FINISHED_BLOB),
        keys.after(Keys.FINISHED_BLOB),
        row -> {
          long id = Keys.partsOf(row.key())[0];
          nextTable = id + 1;
          return listed.contains(id) || orphans.add(new Index.Delete(row.key()));
        });
    if (!tables.isEmpty()) {
      nextNumber = Math.max(nextNumber, tables.getLast().lastNumber() + 1);
      tables.forEach(table -> hidden = hidden.and(table.row().hidden()));
      budget.join(this);
    }
  }

  /** Once the index is known to be the latest. Blocks. */
  public void storeCount() throws IOException {
    KeptCount.of(tables).store(disk, keys.shard());
  }

  /** The shard has started again empty, so all that it had count as dropped. */
  public void countAsLost(LongSupplier records) {
    lostWithAllCopies = records;
  }

  /** A blind write: records that it has had already are passed over. */
  public void add(Note.Ended ended) {
    hidden = hidden.and(ended.hidden());
    List<Finished> records = ended.records();
    int known = 0;
    for (Finished record : records) {
      if (record.number() < nextNumber) {
        known++;
      } else {
        unwrittenBytes += record.heapBytes();
        keptUntil.merge(record.queue(), record.untilMillis(), Math::max);
      }
    }
    nextNumber = Math.max(nextNumber, ended.below());
    if (known < records.size()) {
      unwritten.add(records.subList(known, records.size()));
      budget.join(this);
      writeIfDue();
    }
  }

  public void add(Note.Kept kept) {
    keptUntil.merge(kept.queue(), kept.untilMillis(), Math::max);
  }

  /** For a replica that copies this one, and so learns nothing from the records that are gone. */
  public List<Note> keptQueues() {
    return new TreeMap<>(keptUntil)
        .entrySet().stream()
            .<Note>map(queue -> new Note.Kept(queue.getKey(), queue.getValue()))
            .toList();
  }

  /** What a checkpoint must have, as the tables do not tell. */
  public List<Note> notesToStore() {
    List<Note> notes = new ArrayList<>(keptQueues());
    if (!hidden.equals(Hidden.NONE)) {
      notes.add(new Note.Ended(List.of(), 0, hidden));
    }
    return notes;
  }

  public long nextNumber() {
    return nextNumber;
  }

  /** Whether a look-up may show any record of the queue, here or under another leader. */
  public boolean mayKeepAnyOf(String queue) {
    return !unsurveyed.isEmpty()
        || (!keptUntil.isEmpty() && keptUntil.getOrDefault(queue, 0L) > clock.passedMillis());
  }

  /** Whether records come faster than the disk takes them, so that more should wait. */
  public boolean isBehind() {
    return unwrittenBytes > 0 && unwrittenBytes >= 3 * bytesPerWrite();
  }

  private long bytesPerWrite() {
    return Math.min(WRITE_BYTES_MAX, memoryBytes.getAsLong() / 4);
  }

  /** Null if it has never had any. */
  public NodeStats.@Nullable Finished stats() {
    long records =
        tables.stream().mapToLong(table -> table.row().records()).sum() + countOf(unwritten);
    long gone = dropped + lostWithAllCopies.getAsLong();
    return nextNumber == 0 && gone == 0 ? null : new NodeStats.Finished(records, tableBytes, gone);
  }

  private static long countOf(Collection<List<Finished>> batches) {
    return batches.stream().mapToLong(List::size).sum();
  }

  public void find(Search search, Consumer<List<JobView>> done) {
    List<FinishedTable> stored = tables;
    List<List<Finished>> recent = List.copyOf(unwritten);
    long cacheBytes = cacheBytes();
    Hidden hiddenNow = hidden;
    if (stored.isEmpty() && recent.isEmpty()) {
      done.accept(List.of());
    } else {
      gate.run(
          Pool.PROMPT_READ,
          () -> search.run(stored, recent, hiddenNow, cacheBytes),
          orOnceMended(stored, done, () -> find(search, done)));
    }
  }

  /** Gives what many searches find, without the results and errors, which take room. */
  public void findEnds(List<Search> searches, Consumer<List<JobView>> done) {
    List<FinishedTable> stored = tables;
    List<List<Finished>> recent = List.copyOf(unwritten);
    long cacheBytes = cacheBytes();
    Hidden hiddenNow = hidden;
    gate.run(
        Pool.READ,
        () -> {
          Map<String, List<Finished>> byId =
              recent.stream().flatMap(List::stream).collect(Collectors.groupingBy(Finished::id));
          List<JobView> ends = new ArrayList<>();
          for (Search search : searches) {
            List<Finished> own = byId.getOrDefault(search.id(), List.of());
            for (JobView end : search.run(stored, List.of(own), hiddenNow, cacheBytes)) {
              ends.add(
                  new JobView(
                      end.key(), end.job(), end.state(), end.attempts(), end.atMillis(), ""));
            }
          }
          return ends;
        },
        orOnceMended(stored, done, () -> findEnds(searches, done)));
  }

  private long cacheBytes() {
    return memoryBytes.getAsLong() / 2;
  }

  /**
   * Gives the next records from a number on, with about so many bytes, less those of other hashes.
   *
   * @param before what came with the asker's last page. Both are null if no damage was known
   */
  public void read(
      long from,
      @Nullable Screening before,
      int bytesMax,
      LongPredicate hashes,
      BiConsumer<Note.Ended, @Nullable Screening> done) {
    List<FinishedTable> stored = tables;
    List<List<Finished>> recent = List.copyOf(unwritten);
    Hidden hiddenNow = hidden;
    Page page = new Page(Math.max(from, hidden.below()), nextNumber, bytesMax, hashes);
    long unwrittenFrom = recent.isEmpty() ? nextNumber : recent.getFirst().getFirst().number();
    Screening screening = screening(from, before);
    gate.run(
        Pool.READ,
        () -> {
          Note.Ended read = page.fillWithLatest(stored, recent);
          if (page.isWholeFrom(from)) {
            return read;
          }
          // The gap may have held a record that hides one of the asker's. This replica has such
          // records only for its own, and only as far as damage has spared them.
          long oldest = stored.isEmpty() ? unwrittenFrom : stored.getFirst().firstNumber();
          long screenedFrom = screening == null ? from : screening.from();
          boolean isDamaged =
              stored.stream().anyMatch(table -> table.isDamaged() && table.lastNumber() >= from);
          Hidden unsure =
              hiddenNow.and(Hidden.below(Math.max(oldest, isDamaged ? screenedFrom : 0)));
          return new Note.Ended(read.records(), read.below(), unsure.orNull());
        },
        orOnceMended(
            stored,
            read -> done.accept(read, screening),
            () -> read(from, before, bytesMax, hashes, done)));
  }

  private @Nullable Screening screening(long from, @Nullable Screening before) {
    List<Long> damaged =
        tables.stream().filter(FinishedTable::isDamaged).map(table -> table.row().id()).toList();
    if (damaged.isEmpty()) {
      return null;
    }
    boolean goesOn =
        before != null && before.node() == self && before.tables().containsAll(damaged);
    return goesOn ? before : new Screening(self, damaged, from);
  }

  /**
   * Like {@link #read}, for a backup: with only those that are still {@linkplain Lifetimes needed}.
   */
  public void export(long from, int bytesMax, long nowMillis, Consumer<Note.Ended> done) {
    List<FinishedTable> stored = tables;
    List<List<Finished>> recent = List.copyOf(unwritten);
    Hidden hiddenNow = hidden;
    Page page = new Page(Math.max(from, hidden.below()), nextNumber, bytesMax, _ -> true);
    gate.run(
        Pool.READ,
        () -> {
          Note.Ended read = page.fillWithLatest(stored, recent);
          List<Finished> records =
              Stream.concat(
                      recent.stream()
                          .flatMap(List::stream)
                          .filter(record -> record.number() < from),
                      read.records().stream())
                  .map(hiddenNow::screen)
                  .toList();
          List<Finished> needed =
              Lifetimes.needed(records, Lifetimes.ofExpired(records, stored, nowMillis), nowMillis);
          return new Note.Ended(
              needed.stream().filter(record -> record.number() >= from).toList(), read.below());
        },
        orOnceMended(stored, done, () -> export(from, bytesMax, nowMillis, done)));
  }

  private <T> Consumer<T> orOnceMended(List<FinishedTable> read, Consumer<T> done, Runnable again) {
    return result -> {
      if (awaitMend(read)) {
        readsAwaitingMend.add(again);
      } else {
        done.accept(result);
      }
    };
  }

  private boolean awaitMend(List<FinishedTable> some) {
    return some.stream().anyMatch(this::awaitsMend);
  }

  private boolean awaitsMend(FinishedTable table) {
    return table.isDamaged() && !unmended.contains(table);
  }

  /** Like {@link #read}, for a peer's mend. It waits for none, and says whether it left any out. */
  public void readForPeer(long from, int bytesMax, BiConsumer<Note.Ended, Boolean> done) {
    List<FinishedTable> stored = tables;
    List<List<Finished>> recent = List.copyOf(unwritten);
    Page page = new Page(from, nextNumber, bytesMax, _ -> true);
    gate.run(
        Pool.READ,
        () -> page.fill(stored, recent),
        read ->
            done.accept(read, dropped > 0 || stored.stream().anyMatch(FinishedTable::isDamaged)));
  }

  /**
   * Verifies the next table and reports its size. False after the last, and then it starts again.
   */
  public boolean scrubNext(LongConsumer done) {
    FinishedTable next =
        tables.stream()
            .filter(table -> table.lastNumber() > scrubbedThrough)
            .findFirst()
            .orElse(null);
    scrubbedThrough = next == null ? -1 : next.lastNumber();
    if (next != null) {
      gate.run(Pool.MAINTENANCE, next::verify, done::accept);
    }
    return next != null;
  }

  /** Reads what is left of a damaged table, if there is one. */
  public boolean beginMend(boolean evenIfTried, Consumer<TableMend> done) {
    if (tables.isEmpty() && unmended.isEmpty()) {
      return false;
    }
    FinishedTable table =
        Stream.concat(
                tables.stream().filter(this::awaitsMend),
                evenIfTried ? unmended.stream() : Stream.empty())
            .findFirst()
            .orElse(null);
    if (table != null) {
      int place = tables.indexOf(table);
      long from = place == 0 ? 0 : tables.get(place - 1).lastNumber() + 1;
      gate.run(Pool.READ, () -> new TableMend(table, from), done);
    }
    return table != null;
  }

  /** Replicas shed expired records at different times, so a peer may send any number of those. */
  public void gather(TableMend mend, List<Finished> fetched, Runnable done) {
    List<FinishedTable> others =
        tables.stream().filter(table -> !table.equals(mend.table())).toList();
    List<Finished> gathered = mend.records();
    long now = clock.passedMillis();
    gate.run(
        Pool.READ,
        () -> {
          List<Finished> all =
              Stream.concat(gathered.stream(), mend.inRange(fetched).stream())
                  .sorted(Comparator.comparingLong(Finished::number))
                  .toList();
          return Lifetimes.needed(all, Lifetimes.ofExpired(all, others, now), now);
        },
        needed -> {
          mend.add(needed);
          done.run();
        });
  }

  /** Has the gathered records take the table's place. */
  public void rewrite(TableMend mend) {
    mend.table().setMended(mend.records());
    tidyAtMillis = Long.MIN_VALUE;
  }

  public boolean needs(TableMend mend) {
    return tables.contains(mend.table());
  }

  /** The table stays, and reads do without what it has lost. */
  public void giveUp(TableMend mend, boolean allHaveAnswered) {
    if (allHaveAnswered && !mend.table().isMended()) {
      ruined.put(mend.table(), mend.unreadable());
    }
    mend.table().setMended(null);
    if (!unmended.contains(mend.table())) {
      LOG.error(
          "Shard {} cannot mend {} damaged records of finished jobs",
          keys.shard(),
          mend.unreadable());
      dropped += mend.unreadable();
    }
    unmended.addLast(mend.table());
  }

  /** Whether a read from this number on does without records that a peer may yet supply. */
  public boolean mayRegainFrom(long number) {
    return tables.stream()
        .anyMatch(table ->
            table.isDamaged() && table.lastNumber() >= number && !ruined.containsKey(table));
  }

  /** How many records no peer could supply, of the tables that end among these numbers. */
  public int lostBetween(long from, long below) {
    return ruined.entrySet().stream()
        .filter(table -> from <= table.getKey().lastNumber() && table.getKey().lastNumber() < below)
        .mapToInt(Map.Entry::getValue)
        .sum();
  }

  /** Each write then waits until the executor runs it. */
  public void writeThrough(Executor executor) {
    writeGate = executor;
  }

  /** Runs the action once the log is no longer needed for the records so far. */
  public void afterWritten(Runnable action) {
    if (unwritten.isEmpty()) {
      action.run();
    } else {
      waiters.add(new Waiter(nextNumber, action));
      writeIfDue();
    }
  }

  /** Records with higher hashes are another shard's, and it has taken them. */
  public void tick(long ownThroughHash) {
    lastHash = ownThroughHash;
    if (!readsAwaitingMend.isEmpty() && !awaitMend(tables)) {
      List<Runnable> reads = List.copyOf(readsAwaitingMend);
      readsAwaitingMend.clear();
      reads.forEach(Runnable::run);
    }
    surveyNext();
    writeIfDue();
  }

  private void surveyNext() {
    FinishedTable table = unsurveyed.peek();
    if (table != null && !surveying && !stopped) {
      surveying = true;
      gate.run(
          Pool.READ,
          table::survey,
          found -> {
            found.forEach((queue, until) -> keptUntil.merge(queue, until, Math::max));
            unsurveyed.remove(table);
            noteRestored();
            surveying = false;
            surveyNext();
          });
    }
  }

  /** Runs the action once nothing more is being read or written. */
  public void stop(Runnable action) {
    stopped = true;
    budget.leave(this);
    gate.whenIdle(action);
  }

  long tableBytes() {
    return tableBytes;
  }

  long diskBytes() {
    return tableBytes + garbageBytes;
  }

  long oldestMillis() {
    return tables.isEmpty()
        ? Long.MAX_VALUE
        : Math.min(restoredMillis, tables.getFirst().row().latestMillis());
  }

  /**
   * A merge adds old records behind newer ones. They go from the first table on, so that no record
   * outlasts a later one with its ID.
   */
  private FinishedTable firstWithOldest() {
    long through = oldestMillis();
    return tables.stream()
        .filter(table -> table.earliestMillis() <= through)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns the bytes that this frees, which are none while that table is being rewritten.
   *
   * @param mayWait there is time to rewrite a table that also has newer records
   */
  long dropOldest(boolean mayWait) {
    FinishedTable oldest = firstWithOldest();
    if (oldest.row().latestMillis() > oldestMillis()) {
      if (mayWait && !oldest.isDamaged()) {
        wantsThinning = writing == null || !writing.merged().contains(oldest);
        writeIfDue();
        return 0;
      }
      oldest = tables.getFirst();
    }
    if (writing != null && writing.merged().contains(oldest)) {
      return 0;
    }
    dropForRoom(oldest);
    return oldest.bytes();
  }

  private void dropForRoom(FinishedTable table) {
    long latestMillis = table.row().latestMillis();
    // A first table that ends with a restored record may be newer than all the rest of a restore.
    if (!table.equals(tables.getFirst()) || table.latestRestoredMillis() != latestMillis) {
      hidden = hidden.and(Hidden.through(latestMillis));
    }
    drop(List.of(table));
  }

  private void drop(List<FinishedTable> going) {
    if (going.isEmpty()) {
      return;
    }
    if (going.getFirst().equals(tables.getFirst())) {
      // A mend of the next table may fetch some of them again.
      hidden = hidden.and(Hidden.below(going.getLast().lastNumber() + 1));
    }
    retire(going, null);
    long now = clock.passedMillis();
    for (FinishedTable table : going) {
      gate.run(Pool.MAINTENANCE, () -> table.countKeptAt(now), this::countDropped);
    }
    deleteOnceUnread(going);
    gate.afterReadsInFlight(() -> tidyAtMillis = Long.MIN_VALUE);
  }

  private void countDropped(long records) {
    if (dropped == 0 && records > 0) {
      LOG.warn("shard {} drops records of finished jobs early, for want of room", keys.shard());
    }
    dropped += records;
  }

  private void retire(List<FinishedTable> going, @Nullable FinishedTable coming) {
    List<FinishedTable> next = new ArrayList<>(tables);
    next.removeAll(Set.copyOf(going));
    if (coming != null) {
      next.add(coming);
      coming.forEachQueue((queue, until) -> keptUntil.merge(queue, until, Math::max));
      next.sort(Comparator.comparingLong(FinishedTable::lastNumber));
    }
    setTables(next);
    unsurveyed.removeAll(going);
    going.forEach(unmended::remove);
    going.forEach(ruined::remove);
    garbageBytes += bytesOf(going);
  }

  private void deleteOnceUnread(List<FinishedTable> gone) {
    gate.afterReadsInFlight(() -> garbage.addAll(gone));
  }

  private void noteRestored() {
    restoredMillis =
        tables.stream().mapToLong(FinishedTable::latestRestoredMillis).min().orElse(Long.MAX_VALUE);
  }

  private void setTables(List<FinishedTable> next) {
    tables = next;
    noteRestored();
    tableBytes = bytesOf(next);
    long bytesLeft = cacheBytes();
    for (FinishedTable table : next.reversed()) {
      bytesLeft -= table.slotBytes();
      if (bytesLeft < 0) {
        table.forgetSlots();
      }
    }
  }

  private static long bytesOf(List<FinishedTable> some) {
    return some.stream().mapToLong(FinishedTable::bytes).sum();
  }

  private void writeIfDue() {
    if (writing != null || stopped || nextNumber == 0) {
      return;
    }
    boolean thins = wantsThinning && !tables.isEmpty();
    wantsThinning = false;
    if (thins) {
      hidden = hidden.and(Hidden.through(oldestMillis()));
      write(List.of(firstWithOldest()), List.of(), oldestMillis());
      return;
    }
    boolean isWanted =
        (!waiters.isEmpty() || unwrittenBytes >= bytesPerWrite())
            && (budget.takesRestored() || !hasRestored(unwritten));
    // The two take turns, or a steady flow would fill the budget with expired records.
    if (clock.monotonicMillis() >= tidyAtMillis && !(isWanted && tidiedLast)) {
      tidiedLast = true;
      tidy();
    }
    if (isWanted && writing == null) {
      tidiedLast = false;
      int start = rewrites.startOfMerge(tables, tables.size(), unwrittenBytes);
      write(tables.subList(start, tables.size()), List.copyOf(unwritten), TableWrite.DROPS_NONE);
    }
  }

  private static boolean hasRestored(Collection<List<Finished>> batches) {
    return batches.stream().flatMap(List::stream).anyMatch(Finished::isRestored);
  }

  private void tidy() {
    long now = clock.passedMillis();
    List<FinishedTable> expired =
        tables.stream().filter(table -> table.row().expiry().allMillis() <= now).toList();
    keptUntil.values().removeIf(until -> until <= now);
    retire(expired, null);
    deleteOnceUnread(expired);
    drop(tables.stream().filter(table -> table.lastNumber() < hidden.below()).toList());
    List<FinishedTable> due = budget.hasRoom() ? rewrites.due(tables, lastHash, now) : List.of();
    if (due.isEmpty()) {
      tidyAtMillis = clock.monotonicMillis() + TIDY_MILLIS;
    }
    if (!due.isEmpty() || !garbage.isEmpty() || !orphans.isEmpty()) {
      write(due, List.of(), TableWrite.DROPS_NONE);
    }
  }

  /** Makes one table of these tables and batches, and deletes the garbage. */
  private void write(
      List<FinishedTable> merged, List<List<Finished>> batches, long dropsThroughMillis) {
    List<FinishedTable> deleted = List.copyOf(garbage);
    var write =
        new TableWrite(
            disk,
            index,
            keys,
            nextTable++,
            merged,
            batches,
            deleted,
            List.copyOf(orphans),
            dropsThroughMillis,
            hidden);
    long now = clock.passedMillis();
    long ownThrough = lastHash;
    boolean mayWrite = budget.hasRoom() || batches.isEmpty();
    List<FinishedTable> all = tables;
    writing = write;
    writeGate.execute(() ->
        gate.run(
            Pool.MAINTENANCE,
            () -> mayWrite ? write.run(all, now, ownThrough) : write.giveUp(all),
            result -> adopt(write, result)));
  }

  private void adopt(TableWrite write, TableWrite.Result result) {
    writing = null;
    if (result.metDamage()) {
      writeIfDue();
      return;
    }
    for (List<Finished> batch : write.batches()) {
      unwritten.remove();
      unwrittenBytes -= batch.stream().mapToLong(Finished::heapBytes).sum();
    }
    if (result.isDone()) {
      countDropped(result.dropped());
      if (result.table() != null && hasRestored(write.batches())) {
        budget.addRestored(result.table().bytes());
      }
      orphans.clear();
      garbage.subList(0, write.deleted().size()).clear();
      garbageBytes -= bytesOf(write.deleted());
      retire(write.merged(), result.table());
      deleteOnceUnread(write.merged());
    } else {
      tidyAtMillis = clock.monotonicMillis() + TIDY_MILLIS;
      if (!write.batches().isEmpty()) {
        // An older record must not be taken for the latest of its ID.
        countDropped(countOf(write.batches()));
        tables.forEach(this::dropForRoom);
      } else if (write.dropsThroughMillis() != TableWrite.DROPS_NONE) {
        dropForRoom(tables.getFirst());
      }
    }
    long oldest = unwritten.isEmpty() ? Long.MAX_VALUE : unwritten.element().getFirst().number();
    while (!waiters.isEmpty() && waiters.element().below <= oldest) {
      waiters.remove().action.run();
    }
    writeIfDue();
  }
}
