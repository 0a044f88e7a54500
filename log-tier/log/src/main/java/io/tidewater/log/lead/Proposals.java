package io.tidewater.log.lead;

import io.tidewater.consensus.Group;
import io.tidewater.log.lead.backup.HeldRecords;
import io.tidewater.log.lead.batches.CompletedParts;
import io.tidewater.log.lead.batches.PartDebts;
import io.tidewater.log.lead.order.Fronts;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.Namesakes;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.EntryBuilder;
import io.tidewater.log.store.entry.Fence;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.lines.Line;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.log.store.resend.SenderMarks;
import io.tidewater.log.store.tables.ShardTables;
import io.tidewater.platform.Activity;
import io.tidewater.platform.Background;
import io.tidewater.platform.Invariant;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.wire.Codec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A leader's decisions that are not yet applied. Each decision sees the ones before it, and is told
 * to a client only after it commits, so answers follow the order of the log.
 */
public final class Proposals {
  private static final Codec<EnqueueResult> ANSWERS = Codec.of(EnqueueResult.class);

  /** While an entry is in flight the next one gathers, but for no longer than this. */
  private static final long GATHER_NANOS_MAX = 2_000_000;

  /** How far ahead of their use the sequences of ordered jobs are logged: about a second. */
  private static final long SEQUENCES_LOGGED_AHEAD = 1_000_000;

  /** About what a note, an outcome or a mark takes in an entry. */
  private static final int SMALL_CHANGE_BYTES = 24;

  private static final long REPEAT_TICKS_MILLIS = 1_000;

  /** It keeps its hash, as its strings have left the cache by the time it is removed. */
  private record Name(String queue, String id, int hash) {
    Name(String queue, String id) {
      this(queue, id, 31 * queue.hashCode() + id.hashCode());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Name name && id.equals(name.id) && queue.equals(name.queue);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private record Added(Name name, long sequence, Job job, int length) {}

  /** A record that is not yet applied, as the decisions so far leave it. */
  record Unapplied(JobRef ref, Job job) {}

  /** Hears of each decision about a job as it is made. */
  public interface Watcher {
    /** For a job that has no status, or only its due time. */
    void added(long sequence, Job job);

    void changed(JobRef job);
  }

  private static final class Proposal {
    /** One for each number from {@code firstSequence}: null if it was skipped. */
    final List<@Nullable Job> jobs = new ArrayList<>();

    final List<Added> added = new ArrayList<>();
    final List<JobRef> statuses = new ArrayList<>();
    final LongArrayList finished = new LongArrayList();
    final List<Changes.Mark> marks = new ArrayList<>();
    final List<Note> notes = new ArrayList<>();
    final List<Finished> ended = new ArrayList<>();

    final List<Fence> fences = new ArrayList<>();
    final List<Runnable> afterCommit = new ArrayList<>();
    Changes.@Nullable Range range;
    long firstSequence;
    long skippedBelow;
    boolean metBeat;
    boolean hasRestored;
    long proposedAtNanos;
    int statusBytes;
    long index;
    byte @Nullable [] entry;

    boolean endsAnyJob() {
      return !finished.isEmpty() || statuses.stream().anyMatch(JobRef::isEnding);
    }
  }

  final Activity.Mean commitTime = new Activity.Mean();

  /** The records whose debts have been applied, until {@link PartDebts} takes them. */
  public final SequenceBits newDebts = new SequenceBits();

  private final Group group;
  private final Clock clock;
  private final Background background;
  private final Watcher watcher;
  private final Fronts fronts;
  private final int entryBytes;
  private final EntryBuilder builder = new EntryBuilder();
  private final ArrayDeque<Proposal> unsent = new ArrayDeque<>();
  private final ArrayDeque<Proposal> inFlight = new ArrayDeque<>();
  private final Map<Name, Added> addedById = new HashMap<>();
  private final Long2ObjectHashMap<JobRef> changed = new Long2ObjectHashMap<>();

  /** By queue, the number of its last record of a finished job, until that is applied. */
  private final Map<String, Long> lastKept = new HashMap<>();

  private final SequenceSet finishing = new SequenceSet();
  private final ShardTables notes;
  private final CompletedParts completedParts;
  private final HeldRecords heldRecords;
  private final Supplier<Policies> policies;
  private @Nullable Proposal open;
  private Changes.@Nullable Range range;
  private long nextSequence;
  private long lastOrderSequence;
  private long nextFinished;
  private long successorsBelow;
  private long succeededBelow;

  private long repeatTicksAtMillis = Long.MIN_VALUE;
  private long sentAtNanos;
  private long lookUpEndsAtNanos;
  private long errorChars;
  private long lettersVersion;
  private long sentCount;
  private long sendBelow = Long.MAX_VALUE;
  private boolean stopped;

  Proposals(
      Group group,
      ShardStore store,
      Platform platform,
      Supplier<Policies> policies,
      int entryBytes,
      Watcher watcher,
      Fronts fronts) {
    this.fronts = fronts;
    this.policies = policies;
    this.watcher = watcher;
    this.group = group;
    clock = platform.clock();
    background = platform.background();
    lookUpEndsAtNanos = clock.monotonicNanos();
    lettersVersion = clock.monotonicNanos();
    this.entryBytes = entryBytes;
    nextSequence = store.nextSequence();
    nextFinished = store.finished().nextNumber();
    forgetWhoSucceedsWhom();
    range = store.range();
    notes = store.notes().copyWithoutFences();
    completedParts = new CompletedParts(store, notes);
    heldRecords = new HeldRecords(notes, this::owns, this::remove);
    lastOrderSequence = notes.numberedBelow();
  }

  /** Adds a new job. Changes that follow, up to the next job or status, commit with it. */
  public void add(Job job) {
    sealIfFull();
    addToChange(job, firstStateOf(job));
  }

  /** Null where its record says it all. */
  private static @Nullable JobState firstStateOf(Job job) {
    if (job.batch() != null) {
      return JobState.Awaiting.of(job, job.batch().awaits());
    }
    return job.expiresInMillis() == null ? null : Waiting.of(job);
  }

  /** What follows commits as one, up to the next call of this, {@link #add} or {@link #restore}. */
  public void beginChangeOf(JobRef job) {
    JobRef current = current(job);
    Invariant.check(
        current != null && Objects.equals(current.status(), job.status()),
        "a decision sees all that came before it",
        job);
    sealIfFull();
  }

  /** Likewise, for a change that rests on no job's status. */
  public void beginChange() {
    sealIfFull();
  }

  public void addToChange(Job job, @Nullable JobState first) {
    if (OrderedId.isOne(job.id()) && (first == null || first instanceof Waiting)) {
      addToLine(job.withSequence(orderSequenceOf(job)), (Waiting) first);
    } else {
      useOrderSequence(Objects.requireNonNullElse(job.sequence(), 0L));
      addAs(job, first);
    }
  }

  private void addToLine(Job job, @Nullable Waiting first) {
    boolean hasTurn = fronts.letsThrough(Line.of(job.queue(), JobKey.hashOf(job.id())));
    addAs(job, hasTurn ? first : new Blocked(first != null ? first : Waiting.of(job), false));
    fronts.changed(Objects.requireNonNull(addedWithId(job.queue(), job.id())));
  }

  /**
   * A job keeps its own for life. New ones follow the clock, in microseconds, so that they also
   * rise from one cluster to the next. The log has a bound on them, so that they rise whatever the
   * clock does.
   */
  private long orderSequenceOf(Job job) {
    long sequence =
        job.sequence() != null
            ? job.sequence()
            : Math.max(lastOrderSequence + 1, 1_000 * clock.wallMillis());
    useOrderSequence(sequence);
    return sequence;
  }

  private void useOrderSequence(long sequence) {
    if (sequence > lastOrderSequence) {
      lastOrderSequence = sequence;
      if (sequence >= notes.numberedBelow()) {
        note(new Note.Numbered(sequence + SEQUENCES_LOGGED_AHEAD));
      }
    }
  }

  /** No new job with an order key will have a lower sequence. */
  public void numberOrderedJobsFrom(long sequence) {
    useOrderSequence(sequence);
  }

  public long lastOrderSequence() {
    return lastOrderSequence;
  }

  private void addAs(Job job, @Nullable JobState first) {
    long sequence = append(job, first instanceof JobState.StandIn);
    var added =
        new Added(new Name(job.queue(), job.id()), sequence, job, builder.lastRecordLength());
    addedById.put(added.name(), added);
    open().added.add(added);
    if (first != null) {
      addStatus(lastAdded(sequence, job, Status.of(first, job)));
    } else {
      watcher.added(sequence, job);
    }
  }

  /** For the job that was added last, with which this commits. */
  public void countExpiryFrom(ScopedId id, long millis) {
    JobRef job = Objects.requireNonNull(addedWithId(id.queue(), id.id()));
    if (job.state() instanceof Waiting first && millis < first.fellDueAtMillis()) {
      setState(job, first.with(first.payload().expiringFrom(millis)));
    }
  }

  void addPayload(Job payload) {
    long sequence = append(payload, /* isStandIn= */ false);
    Invariant.check(
        Objects.equals(payload.version(), sequence), "a version is its record's number", sequence);
    addStatus(lastAdded(sequence, payload, Status.of(new LaterPayload())));
  }

  /** Adds the record for a further block of a batch, which is no job. Returns its number. */
  public long addBlock(String id, TypeName name, PartBlock block) {
    long now = clock.wallMillis();
    Job empty =
        new Job(id, name.queue(), name.type(), now, now, Map.of(), new byte[0])
            .asVersion(nextSequence);
    long sequence = append(empty, /* isStandIn= */ false);
    addStatus(
        lastAdded(sequence, empty, Status.of(new LaterPayload()).with(BatchFacts.ofBlock(block))));
    return sequence;
  }

  private long append(Job job, boolean isStandIn) {
    open().jobs.add(job);
    Long seal = range == null ? null : range.seal();
    if (isStandIn) {
      builder.addStandIn(nextSequence, seal, job);
    } else {
      builder.add(nextSequence, seal, job);
    }
    return nextSequence++;
  }

  /** Uses up a number that no job will have. It commits with the change before it. */
  public long skipSequence() {
    Proposal proposal = open();
    proposal.jobs.add(null);
    proposal.skippedBelow = nextSequence + 1;
    return nextSequence++;
  }

  /** Adds a job that carries on for one that ends. */
  void addSuccessor(JobRef job, Job successor) {
    addToChange(successor, firstStateOf(successor));
    noteSuccessorOf(job);
  }

  /** An export that went on to every follow-up would never end while chains run. */
  public void addFollowUp(JobRef step, Job job, boolean isForBackup) {
    addToChange(job, firstStateOf(job));
    if (isForBackup) {
      noteSuccessorOf(step);
    } else {
      note(new Note.Successor(nextSequence - 1));
    }
  }

  /** The record that was added last carries on for this job, or for its hold on its ID. */
  void noteSuccessorOf(JobRef job) {
    note(new Note.Successor(nextSequence - 1));
    successorsBelow = nextSequence;
    succeededBelow = Math.max(succeededBelow, job.sequence() + 1);
  }

  /**
   * A number below which lies every job that carries on for one numbered {@code from} or higher.
   */
  public long successorsBelow(long from) {
    return from < succeededBelow ? successorsBelow : 0;
  }

  /** Takes any job so far to carry on for any other. */
  private void forgetWhoSucceedsWhom() {
    successorsBelow = nextSequence;
    succeededBelow = nextSequence;
  }

  /** Adds a job that has a past. */
  public void restore(Job job, JobState state) {
    sealIfFull();
    boolean isAsNew = job.batch() == null && state.equals(Waiting.of(job));
    addToChange(job.asVersion(null), isAsNew ? firstStateOf(job) : state);
    open().hasRestored = true;
    forgetWhoSucceedsWhom();
  }

  private JobRef lastAdded(long sequence, Job job, Status status) {
    return refOf(sequence, job, builder.lastRecordLength(), status);
  }

  private static JobRef refOf(long sequence, Job job, int length, @Nullable Status status) {
    return new JobRef(
        sequence,
        JobKey.hashOf(job.id()),
        job.lane(),
        length,
        job.enqueuedAtMillis(),
        status,
        0,
        0,
        Tenants.orNull(Tenants.numberOf(job.tenant())),
        OrderedId.isOne(job.id()) ? true : null);
  }

  /** Gives a stand-in that is not yet applied a later end. */
  void prolong(Unapplied standIn, JobState.Remembered state) {
    beginChangeOf(standIn.ref());
    change(standIn.ref(), Status.of(state, standIn.job()).with(standIn.ref().facts()));
  }

  void setState(JobRef job, JobState state) {
    setState(job, state, job.facts());
  }

  void setState(JobRef job, JobState state, BatchFacts facts) {
    lettersVersion += job.isDead() ? 1 : 0;
    JobRef after = change(job, Status.of(state).freeingFirstPayload().with(facts));
    if (job.isInLine() && !after.isInLine()) {
      fronts.left(job);
    }
  }

  /** It commits with the change before it. */
  public void setFacts(JobRef job, BatchFacts facts) {
    change(job, job.statusOrInitial().with(facts));
  }

  private JobRef change(JobRef job, Status next) {
    JobRef after = job.with(heldRecords.changing(latest(job), next));
    addStatus(after);
    return after;
  }

  private JobRef latest(JobRef job) {
    JobRef newer = changed.get(job.sequence());
    return newer != null ? newer : job;
  }

  /** Brings a state that an earlier release stored into today's form. */
  public void storeAgain(JobRef job) {
    beginChangeOf(job);
    setState(job, job.state());
  }

  private void addStatus(JobRef job) {
    open().statuses.add(job);
    open().statusBytes += job.encodedBytes();
    errorChars += job.statusOrInitial().errorChars();
    changed.put(job.sequence(), job);
    watcher.changed(job);
    if (job.keyed() != null) {
      fronts.changed(job);
    }
  }

  void finish(JobRef job) {
    JobRef latest = latest(job);
    Invariant.check(
        !finishing.contains(job.sequence()) && !latest.isOnlyForBackups(), "a job ends once", job);
    Status kept = heldRecords.removing(latest);
    if (kept == null) {
      remove(job.sequence());
    } else {
      addStatus(job.with(kept));
    }
    lettersVersion += job.isDead() ? 1 : 0;
    if (job.isInLine()) {
      fronts.left(job);
    }
  }

  /** Logs a part's completion with the change before it, unless its status must owe that. */
  boolean tryNoteCompletion(JobRef part, @Nullable String id) {
    int bytes = isSplitting() ? 0 : completedParts.tryAdd(part, id);
    open().statusBytes += bytes;
    return bytes > 0;
  }

  /** Whether the map has a split of this shard's range. */
  boolean isSplitting() {
    List<ClusterMap.Split> splits = policies.get().topology().map().splits();
    return !splits.isEmpty() && splits.stream().anyMatch(split -> owns(split.firstHash()));
  }

  /** Its batches have confirmed all of it. */
  public void forget(Note.EndsOwed row) {
    completedParts.forget(row);
    note(Note.EndsOwed.none(row.number()));
  }

  /** Whether any completion that is logged so, or is about to be, is not yet confirmed. */
  public boolean owesCompletions() {
    return completedParts.hasAny();
  }

  /** For a later payload or a block. The change or the end of its job must follow. */
  void finishPayload(JobRef job, long sequence) {
    heldRecords.removingPayload(job, sequence);
  }

  /** Whether the job's end would leave a status, which takes room in the entry. */
  boolean mayKeepForBackups() {
    return notes.hasBackupHolds();
  }

  /** Removes a record that is only for backups, unless one of them still needs it. */
  public void releaseIfRead(JobRef record) {
    JobRef latest = latest(record);
    if (latest.isOnlyForBackups() && heldRecords.removing(latest) == null) {
      remove(record.sequence());
    }
  }

  /** A walk over all records may have come to a later payload before its job. */
  private void remove(long sequence) {
    if (finishing.add(sequence)) {
      open().finished.addLong(sequence);
    }
  }

  /** Keeps the record of a finished job. It commits with the change before it. */
  void keep(JobView finished) {
    keep(finished, finished.key().sequence());
  }

  private void keep(JobView finished, long sequence) {
    Finished record = Finished.of(nextFinished++, sequence, finished);
    open().ended.add(record);
    if (record.keepMillis() > 0) {
      lastKept.put(record.queue(), record.number());
    }
    open().statusBytes += record.heapBytes();
  }

  public void restoreFinished(JobView finished) {
    sealIfFull();
    keep(finished, 0);
    useOrderSequence(Objects.requireNonNullElse(finished.job().sequence(), 0L));
  }

  /** Whether such a record of the queue is yet to be applied. */
  boolean keepsAnyOf(String queue) {
    return lastKept.containsKey(queue);
  }

  /** The number of the next such record. */
  public long nextFinished() {
    return nextFinished;
  }

  /** Makes room for the marks of an answer that goes with no change. */
  public void beginAnswer(EnqueueResult answer) {
    sealIfFull();
    open().statusBytes += 2 * (SMALL_CHANGE_BYTES + ANSWERS.encode(answer).length);
  }

  public void mark(Changes.Mark mark) {
    open().marks.add(mark);
    notes.apply(mark, clock.monotonicMillis());
  }

  /** It commits with the change before it. */
  public void note(Note note) {
    open().notes.add(note);
    open().statusBytes += SMALL_CHANGE_BYTES;
    notes.apply(note, clock.monotonicMillis());
  }

  public void setFence(Fence fence) {
    Proposal proposal = open();
    Fence merged = fence;
    for (var each = proposal.fences.iterator(); each.hasNext(); ) {
      Fence earlier = each.next();
      if (earlier.queue().equals(fence.queue())) {
        each.remove();
        proposal.statusBytes -= shareOf(earlier);
        merged = merged.adding(earlier.starts());
      }
    }
    proposal.fences.add(merged);
    proposal.statusBytes += shareOf(merged);
    sealIfFull();
  }

  /** A fence that filled an entry by itself would be logged whole for each change to it. */
  private int shareOf(Fence fence) {
    return Math.min(fence.bytesMax(), entryBytes / 4) + SlowStart.BYTES_MAX * fence.starts().size();
  }

  public void setRange(Changes.Range newRange) {

    open().range = newRange;
    range = newRange;
  }

  /**
   * Proposes a whole entry, such as a split makes. Only a shard that serves no client does this.
   */
  void proposeImport(List<byte[]> records, Changes changes, Runnable committed) {
    seal();
    records.forEach(builder::addRecord);
    Proposal proposal = new Proposal();
    proposal.entry = builder.finish(changes);
    proposal.afterCommit.add(committed);
    unsent.add(proposal);
    nextSequence = Math.max(nextSequence, changes.nextSequence());
    forgetWhoSucceedsWhom();
    long now = clock.monotonicMillis();
    for (Note note : changes.allNotes()) {
      notes.apply(note, now);
      if (note instanceof Note.Ended ended) {
        nextFinished = Math.max(nextFinished, ended.below());
      }
    }
    lastOrderSequence = notes.numberedBelow();
    range = changes.range() != null ? changes.range() : range;
  }

  /** Runs once all decisions so far are applied, and a majority has followed this leader since. */
  public void afterCommit(Runnable action) {
    open().afterCommit.add(action);
  }

  /** An applied job as the decisions so far leave it; null if they finish it. */
  public @Nullable JobRef current(@Nullable JobRef applied) {
    if (applied == null || finishing.contains(applied.sequence())) {
      return null;
    }
    JobRef latest = latest(applied);
    return latest.isOnlyForBackups() ? null : latest;
  }

  public boolean isChanging(long sequence) {
    return finishing.contains(sequence) || changed.containsKey(sequence);
  }

  /** What a search by ID must give, if {@link #withId} is to have the latest dead letters. */
  public Namesakes.Wanted latestLetters() {
    return Namesakes.Wanted.latest(this::isChanging);
  }

  /** The latest job or stand-in with this ID that is not yet applied, as decisions leave it. */
  public @Nullable JobRef addedWithId(String queue, String id) {
    Added added = addedById.get(new Name(queue, id));
    return added == null ? null : currentOf(added);
  }

  private @Nullable JobRef currentOf(Added added) {
    Job job = added.job();
    Status first = Status.ifDelayed(job.enqueuedAtMillis(), job.dueAtMillis());
    return current(refOf(added.sequence(), job, added.length(), first));
  }

  /** The records with an ID as the decisions so far leave them, given those that are applied. */
  public List<JobRef> withId(ScopedId id, List<JobRef> applied) {
    JobRef added = addedWithId(id.queue(), id.id());
    return added == null && applied.isEmpty()
        ? List.of()
        : Stream.concat(applied.stream().map(this::current), Stream.ofNullable(added))
            .filter(job -> job != null && !job.isEnding())
            .toList();
  }

  /** The record of a job's newest payload, if that is not yet applied. */
  public @Nullable JobRef unappliedVersion(long sequence) {
    JobRef record = changed.get(sequence);
    return record != null && record.isLaterPayload() ? record : null;
  }

  /** The record with this number, if it is not yet applied. */
  @Nullable Job unapplied(long sequence) {
    for (Proposal proposal : unapplied()) {
      long at = sequence - proposal.firstSequence;
      if (at >= 0 && at < proposal.jobs.size()) {
        return proposal.jobs.get((int) at);
      }
    }
    return null;
  }

  private List<Proposal> unapplied() {
    return Stream.concat(Stream.concat(inFlight.stream(), unsent.stream()), Stream.ofNullable(open))
        .toList();
  }

  /** In the order of their numbers. It leaves out the entries that bring jobs with a past. */
  List<Unapplied> unappliedRecords() {
    List<Unapplied> records = new ArrayList<>();
    for (Proposal proposal : unapplied()) {
      for (Added added : proposal.hasRestored ? List.<Added>of() : proposal.added) {
        JobRef ref = currentOf(added);
        if (ref != null) {
          records.add(new Unapplied(ref, added.job()));
        }
      }
    }
    return records;
  }

  List<Finished> unappliedEnds() {
    return unapplied().stream().flatMap(proposal -> proposal.ended.stream()).toList();
  }

  /** Every answer that waits for a commit now waits for that of all decisions so far. */
  void putOffAnswers() {
    List<Runnable> answers = new ArrayList<>();
    for (Proposal proposal : unapplied()) {
      answers.addAll(proposal.afterCommit);
      proposal.afterCommit.clear();
    }
    open().afterCommit.addAll(answers);
  }

  /** It changes whenever a dead letter changes or goes, and differs from one leader to the next. */
  public long lettersVersion() {
    return lettersVersion;
  }

  public long nextSequence() {
    return nextSequence;
  }

  public RecentOutcomes recentOutcomes() {
    return notes.outcomes();
  }

  public SenderMarks marks() {
    return notes.marks();
  }

  public ShardTables notes() {
    return notes;
  }

  public Changes.@Nullable Range range() {
    return range;
  }

  public boolean owns(long hash) {
    return range != null && range.contains(hash);
  }

  boolean isEmpty() {
    return unapplied().isEmpty();
  }

  public boolean hasRoomForJobs() {
    return unsent.isEmpty() && !isFull() && group.canPropose() && !group.isCongested();
  }

  /** Errors count against the quota only once they are applied, so few may be on their way. */
  public long roomForErrorChars() {
    return 4L * entryBytes - errorChars;
  }

  public void flushIfFull() {
    if (isFull() || !unsent.isEmpty()) {
      flush();
    }
  }

  /** Ends the open entry, and returns the position after all decisions so far. */
  long markPosition() {
    seal();
    return sentCount + unsent.size();
  }

  /** Decisions from such a position on are not sent, and so neither commit nor are answered. */
  void sendOnlyBelow(long position) {
    sendBelow = position;
  }

  void flush() {
    if (open != null && (isFull() || (sentCount < sendBelow && hasGathered(open)))) {
      seal();
    }
    while (!stopped
        && !unsent.isEmpty()
        && sentCount < sendBelow
        && group.canPropose()
        && !group.hasFullTail()) {
      Proposal proposal = unsent.remove();
      sentCount++;
      proposal.index = group.propose(Objects.requireNonNull(proposal.entry));
      proposal.entry = null;
      inFlight.add(proposal);
      sentAtNanos = clock.monotonicNanos();
      proposal.proposedAtNanos = sentAtNanos;
    }
  }

  /**
   * Has the entry wait for some jobs' IDs to be read, but not for long. Returns whether this is a
   * beat.
   */
  public boolean awaitLookUp() {
    lookUpEndsAtNanos = clock.monotonicNanos() + background.beatNanos() / 2;
    return !background.isGathering();
  }

  /** Those jobs have been decided. If they came on a beat, they do not wait for another. */
  public void lookedUp(boolean cameOnBeat) {
    lookUpEndsAtNanos = clock.monotonicNanos();
    if (open != null) {
      open.metBeat |= cameOnBeat;
    }
  }

  /** An entry costs each replica a sync and several wake-ups, so a busy node begins one a beat. */
  private boolean hasGathered(Proposal proposal) {
    proposal.metBeat |= !background.isGathering();
    long lookUpNanos = lookUpEndsAtNanos - clock.monotonicNanos();
    if (lookUpNanos > 0) {
      background.flushWithin(lookUpNanos);
      return false;
    }
    return proposal.metBeat
        && (inFlight.isEmpty() || clock.monotonicNanos() - sentAtNanos >= GATHER_NANOS_MAX);
  }

  /** A job of the entry that is being applied, which spares the relay a read. */
  @Nullable Job applying(long sequence) {
    Proposal proposal = inFlight.element();
    return proposal.jobs.isEmpty() || sequence < proposal.firstSequence
        ? null
        : proposal.jobs.get((int) (sequence - proposal.firstSequence));
  }

  /** Reads that are still out may decide more, which must not reach a later term's log. */
  void stop() {
    stopped = true;
  }

  void applied(long index) {
    Proposal proposal = inFlight.remove();
    if (proposal.index != index) {
      throw new IllegalStateException("applied entry " + index + " in place of " + proposal.index);
    }
    commitTime.add(clock.monotonicNanos() - proposal.proposedAtNanos);
    long appliedBelow = proposal.firstSequence + proposal.jobs.size();
    for (Added added : proposal.added) {
      addedById.computeIfPresent(
          added.name(), (_, latest) -> latest.sequence() < appliedBelow ? null : latest);
    }
    for (JobRef job : proposal.statuses) {
      errorChars -= job.statusOrInitial().errorChars();
      changed.remove((Object) job.sequence(), job);
      if (job.statusOrInitial().owes()) {
        newDebts.add(job.sequence());
      }
    }
    proposal.finished.forEachOrderedLong(finishing::remove);
    proposal.ended.forEach(record -> lastKept.remove(record.queue(), record.number()));
    notes.forgetOld(clock.monotonicMillis());

    proposal.afterCommit.forEach(Runnable::run);
  }

  private Proposal open() {
    if (open == null) {
      open = new Proposal();
      open.firstSequence = nextSequence;
    }
    return open;
  }

  private boolean isFull() {
    return open != null && builder.size() + open.statusBytes >= entryBytes;
  }

  private void sealIfFull() {
    if (isFull()) {
      seal();
    }
  }

  /** Should the index be lost, only the log can say which ticks had been made. */
  private void repeatTicksIfDue(Proposal proposal) {
    long now = clock.monotonicMillis();
    if (now >= repeatTicksAtMillis
        && !policies.get().topology().map().defined().schedules().isEmpty()) {
      repeatTicksAtMillis = now + REPEAT_TICKS_MILLIS;
      proposal.range = range;
    }
  }

  private void seal() {
    if (open != null) {
      if ((fronts.turnsShared() & ~notes.turnsShared()) != 0) {
        note(new Note.TurnsShared(fronts.turnsShared()));
      }
      Note.EndsOwed owed = completedParts.take();
      if (owed != null) {
        note(owed);
      }
      if (!open.ended.isEmpty()) {
        open.notes.add(new Note.Ended(open.ended, nextFinished));
      }
      if (range != null && open.endsAnyJob()) {
        open.notes.add(new Note.RangeEnd(range.lastHash()));
      }
      repeatTicksIfDue(open);
      open.entry =
          builder.finish(
              new Changes(
                      open.statuses,
                      open.finished.toLongArray(),
                      open.marks,
                      List.of(),
                      open.range,
                      open.skippedBelow)
                  .withNotes(open.notes)
                  .withNotes(open.fences));
      unsent.add(open);
      open = null;
    }
  }
}
