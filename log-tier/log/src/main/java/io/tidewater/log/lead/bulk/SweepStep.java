package io.tidewater.log.lead.bulk;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardClock;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Remembered;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.Changes;
import io.tidewater.log.store.entry.Finished;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.entry.Status;
import io.tidewater.log.store.index.Rows;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Sweep;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One step of a bulk operation: which jobs it selects, whether it may still act, and its count. */
public final class SweepStep {
  private final Call call;
  private final Sweep request;
  private final Note.@Nullable Reach reach;
  private final StoreReads reads;
  private final Proposals proposals;
  private final BulkCalls bulkCalls;
  private final HashRange hashRange;
  private final ShardClock clock;
  private final @Nullable Long tenant;
  private final CountedIds countedIds = new CountedIds();
  private @Nullable Long lettersVersion;
  private long fromSequence;
  private Sweeps.Cursor next = new Sweeps.Cursor(0, 0);
  private int count;
  private int skipped;

  public SweepStep(
      Call call,
      Sweep request,
      Note.@Nullable Reach reach,
      StoreReads reads,
      Proposals proposals,
      BulkCalls bulkCalls,
      HashRange hashRange,
      ShardClock clock) {
    this.call = call;
    this.request = request;
    this.reach = reach;
    this.reads = reads;
    this.proposals = proposals;
    this.bulkCalls = bulkCalls;
    this.hashRange = hashRange;
    this.clock = clock;
    tenant = Tenants.orNull(Tenants.numberOf(request.selection().tenant()));
  }

  /** The number of the only tenant whose jobs it selects, if there is one. */
  @Nullable Long tenant() {
    return tenant;
  }

  Call call() {
    return call;
  }

  Sweep request() {
    return request;
  }

  boolean isDryRun() {
    return request.dryRun();
  }

  /** False once a later try has come, or the shard has split. */
  boolean mayAct() {
    return hasSameRange() && (request.attempt() == null || bulkCalls.isLatest(request.attempt()));
  }

  boolean hasSameRange() {
    Changes.Range range = proposals.range();
    return range != null && range.lastHash() == request.lastHash();
  }

  boolean names(TypeName name) {
    Selection selection = request.selection();
    return (selection.type().isEmpty() || selection.type().equals(name.type()))
        && (selection.queue().isEmpty() || selection.queue().equals(name.queue()));
  }

  /** By all but its key, which never changes. */
  boolean selects(CurrentJob current) {
    Selection selection = request.selection();
    JobRef job = current.job();
    long time = job.isUnfinished() ? current.enqueuedAtMillis() : job.atMillis();
    return hashRange.serves(job.hash())
        && appliesTo(job)
        && (reach == null || reach.covers(job))
        && names(job.name())
        && (tenant == null || tenant == job.tenant())
        && (selection.salvagedFromMillis() == null || job.statusOrInitial().isSalvaged())
        && time >= selection.earliestMillis()
        && clock.believable(time) < selection.toMillis();
  }

  boolean selects(Finished record) {
    return hashRange.serves(JobKey.hashOf(record.id()));
  }

  long nowMillis() {
    return clock.wallMillis();
  }

  private boolean appliesTo(JobRef job) {
    return switch (request.operation()) {
      case LIST_DEAD, REDRIVE, DELETE_DEAD -> job.isDead();
      case PURGE -> job.isUnfinished();
      case EXPORT -> JobViews.travels(job);
      case EXPORT_FINISHED -> false;
      case FORGET_IDS ->
          job.state() instanceof Remembered || (job.isDead() && job.sequel() == null);
      case LIST_WAITING -> job.state().asWaiting() != null || job.state() instanceof Awaiting;
      case LIST_FAILING -> job.isFailing();
      case RETRY_NOW -> {
        Waiting waiting = job.state().asWaiting();
        yield waiting != null && waiting.backsOffAt(clock.wallMillis());
      }
    };
  }

  @Nullable CurrentJob ifSelected(Map<Long, JobRef> found, long sequence) {
    JobRef job = proposals.current(found.get(sequence));
    CurrentJob current = job == null ? null : CurrentJob.of(proposals, job, found::get);
    return current != null && selects(current) ? current : null;
  }

  @Nullable JobRef ifSelectedAmong(List<JobRef> sameId, long sequence) {
    return sameId.stream()
        .filter(
            job -> job.sequence() == sequence && selects(CurrentJob.among(proposals, job, sameId)))
        .findAny()
        .orElse(null);
  }

  /** Those of an ID's records that it selects. */
  Stream<JobRef> selectedAmong(List<JobRef> sameId) {
    return sameId.stream().filter(job -> selects(CurrentJob.among(proposals, job, sameId)));
  }

  /** After a read, gives those that are still selected as they are now, unless it redirects. */
  void findAgain(Stream<JobRef> jobs, Consumer<List<CurrentJob>> done) {
    long[] sequences = jobs.mapToLong(JobRef::sequence).toArray();
    reads.findWithVersions(
        sequences,
        found -> {
          if (!mayAct()) {
            call.redirect();
            return;
          }
          done.accept(
              Arrays.stream(sequences)
                  .mapToObj(sequence -> ifSelected(found, sequence))
                  .filter(Objects::nonNull)
                  .toList());
        });
  }

  /** Gives the IDs of loaded jobs in order of their numbers, and the records that have those. */
  void findIdsOf(Map<Long, Job> loaded, BiConsumer<Map<Long, ScopedId>, IdMatches> done) {
    Map<Long, ScopedId> ids = new TreeMap<>();
    loaded.forEach((sequence, job) -> ids.put(sequence, ScopedId.of(job.queue(), job.id())));
    var wanted = proposals.latestLetters().and(ids::containsKey);
    reads.findIds(
        ids.values().stream().distinct().toList(),
        isDryRun() ? wanted.andFirstOf(selectedLetters()) : wanted,
        found -> done.accept(ids, found));
  }

  /** Like {@link #selects} for the dead letters of one type, on any thread. */
  private Predicate<Rows.Stored> selectedLetters() {
    Selection selection = request.selection();
    Set<Long> named = selection.keys().stream().map(JobKey::sequence).collect(Collectors.toSet());
    return row -> {
      Status status = row.status();
      return status != null
          && status.kind() == Status.Kind.DEAD
          && (named.isEmpty() || named.contains(row.slot().sequence()))
          && (tenant == null || tenant == row.slot().tenant())
          && (selection.salvagedFromMillis() == null || status.isSalvaged())
          && status.atMillis() >= selection.earliestMillis()
          && status.atMillis() < selection.toMillis();
    };
  }

  /** Follows each job's change, so as to commit with it. */
  void countOne() {
    count++;
    if (!isDryRun()) {
      bulkCalls.count(request.attempt(), 1);
    }
  }

  /** Of this try and the earlier ones, whose replies were lost. */
  int count() {
    return Math.max(count, bulkCalls.countOf(request.attempt()));
  }

  void skipOne() {
    skipped++;
  }

  CountedIds countedIds() {
    return countedIds;
  }

  void runBetween(Sweeps.Cursor start, Sweeps.Cursor end) {
    fromSequence = start.from();
    next = end;
    lettersVersion = start.lettersVersion();
    if (start.counted() != null) {
      start.counted().forEach(countedIds::add);
    }
  }

  byte[] nextCursor() {
    boolean leavesOut = lettersVersion != null || countedIds.overflowsFrom(next.from());
    return new Sweeps.Cursor(
            next.from(),
            next.to(),
            countedIds.from(next.from()),
            leavesOut ? proposals.lettersVersion() : null,
            null)
        .toBytes();
  }

  void reply() {
    if (lettersVersion != null && lettersVersion != proposals.lettersVersion()) {
      String reason =
          "dead letters changed during this dry run, and too many share their IDs for an exact"
              + " count; count again, or select fewer";
      call.reply(new Refusal.Rejected(call.id(), "invalid", reason));
      return;
    }
    if (hasSameRange()) {
      new Reaches(proposals).advance(request, fromSequence, next.from());
    }
    var page =
        new ShardReply.Page(
            call.id(), count(), List.of(), nextCursor(), skipped == 0 ? null : skipped);
    proposals.afterCommit(() -> call.reply(page));
  }
}
