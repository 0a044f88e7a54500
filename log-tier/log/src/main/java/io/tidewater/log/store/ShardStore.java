package io.tidewater.log.store;

import static io.tidewater.platform.Invariant.check;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.StateMachine;
import io.tidewater.log.store.cold.ColdJobs;
import io.tidewater.log.store.cold.ColdLanes;
import io.tidewater.log.store.cold.DueCounts;
import io.tidewater.log.store.cold.ReadAhead;
import io.tidewater.log.store.cold.Strays;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.FenceTable;
import io.tidewater.log.store.entry.JobRecords;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.LogEntry;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.OwedPlace;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.files.LooseRecords;
import io.tidewater.log.store.files.ReadGate;
import io.tidewater.log.store.files.RecordReader;
import io.tidewater.log.store.finished.FinishedJobs;
import io.tidewater.log.store.hot.HotJobs;
import io.tidewater.log.store.ids.ColdIds;
import io.tidewater.log.store.ids.IdFilters;
import io.tidewater.log.store.ids.IdRows;
import io.tidewater.log.store.index.Cut;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.Rows;
import io.tidewater.log.store.index.ShardIndex;
import io.tidewater.log.store.index.SpillFile;
import io.tidewater.log.store.kept.SharedScan;
import io.tidewater.log.store.lines.ColdLines;
import io.tidewater.log.store.lines.LineFilters;
import io.tidewater.log.store.resend.SqsCalls;
import io.tidewater.log.store.tables.ShardTables;
import io.tidewater.platform.Census;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One replica's state, as of the entries applied so far. */
public final class ShardStore {
  /** Three rows go and three come, in the index's log and then in a table. */
  private static final long BYTES_PER_CHANGED_STATUS = 512;

  /** Stands for the log position of an entry that came from a peer's state, and is in no log. */
  private static final long NOT_IN_WAL = Long.MIN_VALUE;

  private final Storage storage;
  private final int shard;
  private final long openedAtMillis;
  private final ShardIndex index;
  private final HotJobs hot;
  private final ColdJobs cold;
  private final LooseRecords loose = new LooseRecords();
  private final SequenceBits damaged = new SequenceBits();

  /** Those of the damaged records that neither a later read nor a peer will bring back. */
  private final SequenceBits ruined = new SequenceBits();

  private final Debt debt = new Debt(ruined);
  private final ReadGate gate;
  private final RecordReader reader;
  private final ReadAhead readAhead;
  private final ColdIds ids;
  private final ColdLines lines;
  private final SharedScan sharedScan;
  private final DueCounts due;
  private final Strays strays;

  private final UnreadableSpills unreadableSpills = new UnreadableSpills(this);

  /** As of the last checkpoint. */
  private Rows.Shard durable =
      new Rows.Shard(
          Rows.FORMAT_MIN,
          Checkpoint.NONE,
          1,
          1,
          1,
          null,
          List.of(),
          List.of(),
          null,
          null,
          null,
          null,
          null);

  private volatile @Nullable StoreListener listener;

  // Spill files that are on their way in or out.
  private long writingBytes;
  private long deletingBytes;

  private final ShardTables tables;
  private final TouchedJobs touched;
  private final SqsCalls sqsCalls;
  private final FinishedJobs finished;
  private long finishedBelow;
  private Changes.@Nullable Range range;
  private Rows.@Nullable Lead lead;
  private long nextSequence = 1;
  private long lastPlaceholder;
  private long mends;

  public ShardStore(Storage storage, int shard) {
    this.storage = storage;
    this.shard = shard;
    openedAtMillis = nowMillis();
    index = new ShardIndex(storage.platform().index(), shard);
    cold = new ColdJobs(new ColdLanes(index.lanes(), storage.names()), storage.fileBytesMax() / 8);
    hot = new HotJobs(Math.clamp(storage.fileBytesMax() >> 13, 2, 256));

    gate = new ReadGate(storage.platform().background());
    reader = new RecordReader(storage.platform().disk(), storage.wal(), shard, loose, true);
    readAhead = new ReadAhead(storage.fileBytesMax() >> 13);
    Platform platform = storage.platform();
    IdRows idRows = new IdRows(platform.index(), new Keys(shard));
    IdFilters filters = new IdFilters(idRows, storage.filterBudget(), platform.background());
    ids = new ColdIds(idRows, filters, cold, storage.space(), storage.fileBytesMax());
    lines =
        new ColdLines(
            platform.index(),
            new Keys(shard),
            new LineFilters(storage.filterBudget(), gate),
            cold,
            storage.space(),
            storage.fileBytesMax());
    sqsCalls =
        new SqsCalls(platform.index(), shard, gate, platform.clock(), storage.names()::shareBytes);
    finished =
        new FinishedJobs(
            platform,
            shard,
            storage.finished(),
            storage.names()::shareBytes,
            storage.fileBytesMax());
    tables = new ShardTables(platform.clock(), Math.max(256, storage.fileBytesMax() >> 10));
    touched = new TouchedJobs(storage.fileBytesMax() / 4);
    due = new DueCounts(index, cold, platform.clock());
    strays = new Strays(shard, index, cold, platform.random());
    sharedScan =
        new SharedScan(index.slots(), cold, gate, reader, platform.clock(), storage.fileBytesMax());
  }

  public Storage storage() {
    return storage;
  }

  public int shard() {
    return shard;
  }

  /** How long this process has had it. */
  public long ageMillis() {
    return nowMillis() - openedAtMillis;
  }

  public ShardIndex index() {
    return index;
  }

  public HotJobs hot() {
    return hot;
  }

  public ColdJobs cold() {
    return cold;
  }

  public LooseRecords loose() {
    return loose;
  }

  SequenceBits damaged() {
    return damaged;
  }

  public Debt debt() {
    return debt;
  }

  public ReadGate gate() {
    return gate;
  }

  public RecordReader reader() {
    return reader;
  }

  public ReadAhead readAhead() {
    return readAhead;
  }

  public ColdIds ids() {
    return ids;
  }

  public ColdLines lines() {
    return lines;
  }

  public DueCounts due() {
    return due;
  }

  public Strays strays() {
    return strays;
  }

  public Rows.Shard durable() {
    return durable;
  }

  public @Nullable StoreListener listener() {
    return listener;
  }

  void recover() throws IOException {
    durable = Objects.requireNonNullElse(index.readShard(), durable);
    applyChanges(
        new Changes(
            List.of(),
            new long[0],
            durable.marks(),
            durable.holders(),
            durable.range(),
            durable.coldBelow(),
            durable.outcomes(),
            durable.fences(),
            durable.notes()),
        0);
    touched.forgetThrough(durable.checkpoint().index());
    lead = durable.lead();
    cold.lanes().recover(durable);
    recoverFiles();

    if (durable.fileSum() != null && durable.fileSum() != cold.fileSum()) {
      throw new DamagedIndexException("the index lacks a spill of shard " + shard);
    }
    new FormatOne(this).upgrade();
    ids.recover();
    lines.recover();
    sqsCalls.recover();
    finished.recover();
  }

  private void recoverFiles() throws IOException {
    List<Rows.File> rows = new ArrayList<>();
    index.forEachFile(rows::add);
    for (Rows.File row : rows) {
      SpillFile file = new SpillFile(row, nowMillis());
      if (row.salvaged() == null && !file.dead().isEmpty()) {
        index.markSalvaged(file);
        cold.markDirty(file);
      }
      cold.add(file);
      debt.recover(file, nowMillis());
    }
  }

  /** Only a store with a listener, which is the leader's, finds hot jobs by ID. */
  public void listen(@Nullable StoreListener newListener) {
    listener = newListener;
    hot.indexIds(newListener != null);
    ids.filters().want(newListener != null);
    lines.filters().want(newListener != null);
    due.want(newListener != null);
    readAhead.forget();
  }

  /** {@code remains} may deny the jobs that a later entry on this disk is known to finish. */
  public void apply(long logIndex, LogEntry entry, long walPosition, LongPredicate remains) {
    if (tables.hasStandby()) {
      touched.add(entry.changes(), logIndex);
    } else {
      touched.forgetThrough(logIndex);
    }
    addJobs(entry, logIndex, walPosition, remains);
    applyChanges(entry.changesToKeep(remains), logIndex);
  }

  /**
   * Applies part of a peer's state, which may be ahead of this replica's log.
   *
   * @param nextLogIndex a restart must replay from here for as long as the new jobs are only in
   *     memory
   * @param peerIndex no status in the entry is from later than this
   */
  public void applyFromPeer(byte[] bytes, long nextLogIndex, long peerIndex) {
    LogEntry entry = LogEntry.of(bytes);
    touched.forgetThrough(peerIndex);
    addJobs(entry, nextLogIndex, NOT_IN_WAL, _ -> true);
    applyChanges(entry.changes(), peerIndex);
  }

  private void addJobs(LogEntry entry, long logIndex, long walPosition, LongPredicate remains) {
    if (walPosition == StateMachine.UNWRITTEN && entry.lastSequence() >= nextSequence) {
      loose.unwritten().add(entry.lastSequence(), entry.bytes());
    }
    for (int job : entry.jobsToKeep(remains)) {
      if (entry.sequence(job) >= nextSequence) {
        nextSequence = entry.sequence(job) + 1;
        addJob(entry, job, logIndex, walPosition);
      }
    }
    nextSequence = Math.max(nextSequence, entry.lastSequence() + 1);
  }

  private void addJob(LogEntry entry, int job, long logIndex, long walPosition) {
    long sequence = entry.sequence(job);
    int offset = entry.offset(job);
    int length = entry.length(job);
    if (walPosition == NOT_IN_WAL) {
      loose.put(sequence, Arrays.copyOfRange(entry.bytes(), offset, offset + length));
    }
    JobRecords.Description description = entry.description(job);
    long position = walPosition + offset;
    if (entry.isCut()) {
      position = OwedPlace.beside(walPosition);
      debt.add(sequence, nowMillis());
    }
    hot.add(sequence, description, description.hash(), length, logIndex, position);
    if (description.head().id().length == 0) {
      lastPlaceholder = sequence;
      damaged.add(sequence);
    }
    if (listener != null) {
      listener.added(Objects.requireNonNull(hot.ref(sequence)));
    }
  }

  /** The entry's jobs, which were only in memory, can be read from the log. */
  public void written(LogEntry entry, long walPosition) {
    for (int job = 0; job < entry.jobs(); job++) {
      int at = entry.offset(job);
      hot.move(entry.sequence(job), StateMachine.UNWRITTEN + at, walPosition + at);
    }
    forgetUnwrittenThrough(entry.lastSequence());
  }

  private void forgetUnwrittenThrough(long sequence) {
    gate.afterReadsInFlight(() -> loose.unwritten().removeThrough(sequence));
  }

  private void applyChanges(Changes changes, long logIndex) {
    for (JobRef job : changes.statuses()) {
      setStatus(job, logIndex);
    }
    for (long sequence : changes.finished()) {
      finish(sequence);
    }
    long now = nowMillis();
    for (Note note : changes.allNotes()) {
      switch (note) {
        case Note.SqsSend send -> sqsCalls.add(send, now);
        case Note.Kept kept -> finished.add(kept);
        case Note.Ended ended -> {
          finishedBelow = Math.max(finishedBelow, ended.below());
          finished.add(ended);
        }
        default -> tables.apply(note, now);
      }
    }
    tables.forgetOld(now);
    if (changes.range() != null) {
      range = changes.range();
      leaveStraysOut();
    }
    nextSequence = Math.max(nextSequence, changes.nextSequence());
  }

  public void follow(ClusterMap map) {
    strays.follow(map, range);

    leaveStraysOut();
  }

  private void leaveStraysOut() {
    if (range != null) {
      hot.ownThrough(range.lastHash());
      due.ownThrough(range.lastHash());
    }
  }

  private void setStatus(JobRef changed, long logIndex) {
    Status status = Objects.requireNonNull(changed.status());
    JobRef before = hot.ref(changed.sequence());
    if (before != null) {
      hot.setStatus(changed.sequence(), status, logIndex);
    } else {
      SpillFile file = cold.fileOf(changed.sequence());
      if (file == null) {
        return;
      }
      if (turnsPlain(file, changed)) {
        cold.unblock(file, changed.sequence(), logIndex);
        if (listener != null) {
          listener.evicted(changed.with(null));
        }
        return;
      }
      cold.setStatus(file, changed.sequence(), status, logIndex);
      before = cold.putUnflushed(changed);
    }
    if (listener != null) {
      listener.changed(before, changed);
    }
  }

  /** Both forms mean the same, so each replica may choose for itself. */
  private boolean turnsPlain(SpillFile file, JobRef job) {
    return !job.isLeased()
        && file.isPlainButBlocked(job.sequence())
        && job.with(null).statusOrInitial().equals(job.status())
        && (listener == null || listener.willComeTo(job));
  }

  private void finish(long sequence) {
    JobRef before = listener == null ? null : hot.ref(sequence);
    if (!hot.remove(sequence)) {
      SpillFile file = cold.fileOf(sequence);
      if (file == null) {
        return;
      }
      before = cold.finish(file, sequence);
    }
    loose.remove(sequence);
    debt.lapse(sequence);
    if (listener != null) {
      listener.removed(sequence, before);
    }
  }

  /** Whether the job is here: unfinished, dead or remembered. */
  public boolean contains(long sequence) {
    return hot.contains(sequence) || cold.fileOf(sequence) != null;
  }

  /** The job, if memory describes it. */
  public @Nullable JobRef resident(long sequence) {
    JobRef job = hot.ref(sequence);
    return job != null ? job : cold.unflushed().get(sequence);
  }

  public void forEachResident(Consumer<JobRef> visitor) {
    cold.unflushed().values().forEach(visitor);
    hot.forEach(visitor);
  }

  /**
   * As of the last checkpoint, which is also when resident jobs last left memory. It visits only
   * those that changed last, unless {@link #listsAllColdTypes}.
   */
  public void forEachColdType(BiConsumer<TypeName, Tally> visitor) {
    cold.lanes().cached().forEach(lane -> visitor.accept(lane.name(), lane.tally()));
  }

  public boolean listsAllColdTypes() {
    return cold.lanes().isWhole();
  }

  public long coldTypeCount() {
    return cold.lanes().count();
  }

  /** The memory for this shard's types. */
  public long nameBytesMax() {
    return storage.names().shareBytes();
  }

  /** What counts against the queue's quota, unless a checkpoint has yet to find that out. */
  public OptionalLong bytesOf(String queue) {
    Cut cut = handedOverAt();
    OptionalLong spilled = cold.lanes().bytesOf(queue, cut != null);
    return spilled.isEmpty() || (range != null && range.strays() && strays.wantsStep())
        ? OptionalLong.empty()
        : OptionalLong.of(spilled.getAsLong() + hot.lanes().bytesOf(queue));
  }

  /** The cut above which the cold jobs are another shard's by now, if there is one. */
  @Nullable Cut handedOverAt() {
    Cut cut = cold.lanes().cut();
    return cut != null && range != null && range.lastHash() <= cut.lastHash() ? cut : null;
  }

  /**
   * A type's cold and hot jobs come apart. Changes to cold jobs show here after the next
   * checkpoint, about a second later. {@link LaneReads#tallyUncached} has the cold types that
   * memory lacks.
   */
  public void forEachTally(BiConsumer<TypeName, Tally> visitor) {
    Cut cut = handedOverAt();
    for (Rows.Lane lane : cold.lanes().cached()) {
      visitor.accept(lane.name(), lane.below(cut));
    }
    hot.lanes().forEach(visitor);
  }

  /** How many timed jobs have fallen due, in parts likewise. Only a leader counts the cold ones. */
  public void forEachDueCount(ObjLongConsumer<TypeName> visitor) {
    due.forEach(visitor);
    Map<TypeName, Long> ofHot = new LinkedHashMap<>();
    hot.forEachDue(
        storage.platform().clock().wallMillis(), name -> ofHot.merge(name, 1L, Long::sum));
    ofHot.forEach(visitor::accept);
  }

  /** The jobs of types that only the index knows are counted under {@link TypeName#OTHERS}. */
  public void enrol(Census census) {
    BiConsumer<TypeName, Tally> count =
        (name, tally) -> census.addJobs(name, tally.unfinished(), tally.timed(), tally.leased());
    Cut cut = handedOverAt();
    boolean isWhole = cold.lanes().isWhole();
    if (!isWhole) {
      count.accept(TypeName.OTHERS, cut == null ? cold.total() : cold.lanes().totalBelowCut());
    }
    census.walk(
        cold.lanes().cached(),
        lane -> {
          Tally tally = lane.below(cut);
          census.addJobs(
              lane.name(), tally.unfinished(), tally.timed() - due.countOf(lane), tally.leased());
          if (!isWhole) {
            count.accept(TypeName.OTHERS, Tally.ZERO.minus(tally));
          }
        });
    hot.lanes().walk(census, count);
    hot.estimateDue(
        storage.platform().clock().wallMillis(), (name, jobs) -> census.addJobs(name, 0, -jobs, 0));
  }

  public long unfinishedCount() {
    return hot.lanes().owned().unfinished()
        + (hasStrays() ? cold.lanes().totalBelowCut().unfinished() : cold.unfinishedCount());
  }

  /** Of all its records, but for those that a split has handed over. */
  public long ownedBytes() {
    return hot.lanes().owned().bytes()
        + (hasStrays() ? cold.lanes().totalBelowCut() : cold.total()).bytes();
  }

  public long salvagedCount() {
    Cut cut = hasStrays() ? handedOverAt() : null;
    return hot.salvagedCount()
        + (cut != null && cut.isComplete() ? cut.salvagedKept() : cold.salvagedCount());
  }

  public long deadCount() {
    return hot.lanes().owned().dead()
        + (hasStrays() ? cold.lanes().totalBelowCut().dead() : cold.deadCount());
  }

  /** Only a checkpoint can tell a cold job that has finished from a stray that has been removed. */
  private boolean hasStrays() {
    return range != null && range.strays() && handedOverAt() != null;
  }

  public boolean hasRemembered() {
    return hot.lanes().total().remembered() + cold.total().remembered() > 0;
  }

  public Usage usage() {
    Tally spilled = cold.total();
    Tally unspilled = hot.lanes().total();
    long errorBytes = hot.errorBytes() + cold.unflushedErrorBytes();
    return new Usage(
        hot.memoryBytes() + cold.unflushedMemoryBytes(),
        loose.bytes(),
        unspilled.bytes(),
        cold.fileBytes(),
        writingBytes + deletingBytes,
        cold.fileBytes() - cold.copiedLiveBytes() - unreadableSpills.garbageBytes(),
        0,
        unspilled.jobs() + spilled.jobs(),
        ShardIndex.bytesForStatuses(
            unspilled.jobs() + spilled.plain() + spilled.blocked(), errorBytes),
        cold.lanes().diskBytes() + hot.lanes().diskBytes(),
        cold.owedBytes());
  }

  /** The index holds a whole write in native memory, several times over. */
  public int errorBytesPerWrite() {
    return storage.fileBytesMax() / 8;
  }

  /** Whether errors come faster than checkpoints write them, so that more should wait. */
  public boolean isBehindOnErrors() {
    return cold.unflushedErrorBytes() >= 2L * errorBytesPerWrite() && !storage.space().isFull();
  }

  /** Whether changes that no worker paces should wait for a checkpoint. */
  public boolean hasManyUnwrittenStatuses() {
    return cold.unflushedMemoryBytes() >= 2L * storage.statusBytesPerWrite();
  }

  /** Whether the next checkpoint is as large as the file system is sure to have room for. */
  public boolean fillsAWrite() {
    return cold.changedStatuses() * BYTES_PER_CHANGED_STATUS
        >= storage.space().indexWriteBytesMax();
  }

  /** What a drain consults before it loads cold jobs. */
  public SharedScan sharedScan() {
    return sharedScan;
  }

  public ShardTables notes() {
    return tables;
  }

  /** For a checkpoint. */
  public List<Note> notesToStore() {
    List<Note> notes = tables.rows();
    if (finishedBelow > 0) {
      notes.add(new Note.Ended(List.of(), finishedBelow));
    }
    notes.addAll(finished.notesToStore());
    return notes;
  }

  public FinishedJobs finished() {
    return finished;
  }

  public TouchedJobs touched() {
    return touched;
  }

  public SqsCalls sqsCalls() {
    return sqsCalls;
  }

  public List<Changes.Holders> holders() {
    return tables.holders();
  }

  public FenceTable fences() {
    return tables.fences();
  }

  /** Null until the shard opens for jobs. */
  public Changes.@Nullable Range range() {
    return range;
  }

  /** What the next checkpoint records, so that a restart knows of it. */
  public Rows.@Nullable Lead lead() {
    return lead;
  }

  public void setLead(Rows.@Nullable Lead ahead) {
    lead = ahead;
  }

  public long nextSequence() {
    return nextSequence;
  }

  public Checkpoint checkpoint() {
    return durable.checkpoint();
  }

  /** The row is on disk. */
  public void checkpointed(Rows.Shard row) {
    check(row.coldBelow() >= durable.coldBelow(), "a cold job never turns hot", shard);
    check(row.format() >= durable.format(), "the format never goes back", shard);
    durable = row;
    // A log that is replaced by a peer's state never says where its last entries went.
    forgetUnwrittenThrough(row.coldBelow() - 1);
  }

  /** Whether the job's record, or that of its newest payload, failed when it was last read. */
  public boolean isDamaged(JobRef job) {
    return !damaged.isEmpty()
        && damaged.contains(Objects.requireNonNullElse(job.version(), job.sequence()));
  }

  public boolean hasDamage() {
    return !damaged.isEmpty();
  }

  /** Whether it owes or has damaged a record that a peer may still have. */
  public boolean lacksRecords() {
    return debt.isPayable() || damaged.size() > ruined.size();
  }

  SequenceBits ruined() {
    return ruined;
  }

  /** Some of the ruined records, and others at the next call, so that each has its turn. */
  public long[] nextRuined(int count) {
    return ruined.nextInTurn(count);
  }

  public boolean isRuined(long sequence) {
    return ruined.contains(sequence);
  }

  /** Whether records are damaged, and waiting would mend none of them. */
  public boolean hasOnlyLastingDamage() {
    return !ruined.isEmpty() && ruined.size() == damaged.size();
  }

  /** It grows whenever a job is no longer {@linkplain #isDamaged damaged}. */
  public long mends() {
    return mends;
  }

  void noteMended(long sequence) {
    ruined.remove(sequence);
    mends += damaged.remove(sequence) && contains(sequence) ? 1 : 0;
  }

  /** A placeholder has no ID, and is found by its hash only once it is cold. */
  public boolean hasHotPlaceholder() {
    return lastPlaceholder != 0 && hot.contains(lastPlaceholder);
  }

  public UnreadableSpills unreadableSpills() {
    return unreadableSpills;
  }

  public void noteDamaged(Collection<Long> sequences) {
    sequences.forEach(damaged::add);
  }

  public void setWritingBytes(long bytes) {
    writingBytes = bytes;
  }

  public void countDeleting(long moreBytes) {
    deletingBytes += moreBytes;
  }

  public long nowMillis() {
    return storage.platform().clock().monotonicMillis();
  }
}
