package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.order.KeyTurns;
import io.tidewater.log.life.JobState;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.JobViews;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.finished.Search;
import io.tidewater.protocol.CancelCall;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up and cancels jobs by ID. */
public final class Lookups {
  private static final String DAMAGED =
      "damaged: the only copy of its payload and headers cannot be read, so it can only be removed";

  private static final int QUEUES_NAMED_MAX = 100;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final IdHolders idHolders;
  private final Removals removals;
  private final KeyTurns turns;
  private final Supplier<Policies> policies;
  private final Supplier<ShardLeader.Listener> relay;
  private final BooleanSupplier isOnlyCopy;
  private final Clock clock;
  private final CancelMarks cancelMarks;

  Lookups(
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      IdHolders idHolders,
      Removals removals,
      KeyTurns turns,
      Supplier<Policies> policies,
      Supplier<ShardLeader.Listener> relay,
      BooleanSupplier isOnlyCopy,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.idHolders = idHolders;
    this.removals = removals;
    this.turns = turns;
    this.policies = policies;
    this.relay = relay;
    this.isOnlyCopy = isOnlyCopy;
    this.clock = clock;
    reads = new StoreReads(store);
    cancelMarks = new CancelMarks(proposals);
  }

  void lookUp(Call call, ShardRequest.Lookup request) {
    find(
        call,
        request.id(),
        request.queues(),
        request.only(),
        applied -> {
          if (cancelMarks.has(request.cancel())) {
            call.answeredThrough(relay.get()::afterDrops);
            confirmCancel(call);
            return;
          }
          for (JobRef job : withSuccessors(request.id(), applied)) {
            if (job.isInLine() && !turns.settle(job, () -> lookUp(call, request))) {
              return;
            }
          }
          List<JobRef> jobs = withSuccessors(request.id(), applied);
          List<JobRef> shown =
              jobs.stream()
                  .filter(job -> job.isUnfinished() || (job.isDead() && showsLetter(request, job)))
                  .filter(job -> request.only() == null || job.key().equals(request.only()))
                  .toList();
          if (shown.stream().noneMatch(JobRef::isUnfinished)) {
            // This is all the answer that a repeated cancellation gets.
            call.answeredThrough(relay.get()::afterDrops);
          }
          removals.guard(call, JobKey.hashOf(request.id()));
          Set<String> queues =
              shown.stream().map(job -> job.name().queue()).collect(Collectors.toSet());
          boolean isSettled =
              request.withFinished() == null
                  || (request.queues().size() == 1
                      && shown.stream().anyMatch(JobRef::isUnfinished));
          Search search =
              isSettled
                  ? null
                  : new Search(
                      request.id(),
                      request.queues(),
                      request.only(),
                      proposals.nextFinished(),
                      clock.wallMillis());
          show(
              call,
              queues.size() > 1 ? List.of() : holderAmong(shown, jobs),
              request.id(),
              views ->
                  proposals.afterCommit(() ->
                      findFinished(search, finished -> answer(call, queues, views, finished))));
        });
  }

  /** Where ends are kept, a letter would pass for the end of the job that followed it. */
  private boolean showsLetter(ShardRequest.Lookup request, JobRef letter) {
    return request.withDead()
        && (request.only() != null
            || !letter.isFollowed()
            || !policies.get().keepsAnyFinishedOf(letter.name().queue()));
  }

  private void findFinished(@Nullable Search search, Consumer<List<JobView>> done) {
    if (search == null) {
      done.accept(List.of());
    } else {
      store.finished().find(search, done);
    }
  }

  /**
   * {@code queues} have an unfinished or dead job with the ID, and {@code views} has it if that is
   * one.
   */
  private static void answer(
      Call call, Set<String> queues, List<JobView> views, List<JobView> finished) {
    List<String> all =
        Stream.concat(queues.stream(), finished.stream().map(view -> view.job().queue()))
            .distinct()
            .toList();
    if (all.size() > 1) {
      call.reply(new Refusal.Rejected(call.id(), "ambiguous", nameAll(all)));
      return;
    }
    boolean showsFinished =
        views.isEmpty() || (!finished.isEmpty() && follows(finished.getFirst(), views.getFirst()));
    List<JobView> shown = showsFinished ? finished : views;
    call.reply(new ShardReply.Page(call.id(), shown.size(), shown, new byte[0]));
  }

  /**
   * Whether a finished job is a later one than a dead letter, which an import may have numbered. A
   * salvaged letter may also be a copy of the very job that has finished.
   */
  private static boolean follows(JobView finished, JobView other) {
    long lead = finished.job().enqueuedAtMillis() - other.job().enqueuedAtMillis();
    return other.state() == JobView.State.DEAD
        && (finished.key().sequence() > other.key().sequence()
            || lead > 0
            || (lead == 0 && other.cause() == JobView.Cause.SALVAGED));
  }

  /** A blocked job is shown with the ID of the one that it waits behind. */
  private void show(Call call, List<CurrentJob> found, String id, Consumer<List<JobView>> done) {
    JobRef holder =
        found.isEmpty() || !found.getFirst().job().isBlocked()
            ? null
            : turns.holderBefore(found.getFirst().job());
    view(
        call,
        found,
        id,
        false,
        holder == null
            ? done
            : views ->
                readIdOf(
                    holder.sequence(),
                    ahead -> done.accept(List.of(views.getFirst().blockedBehind(ahead)))));
  }

  /** Gives an empty one if the job has gone, or is damaged. */
  private void readIdOf(long sequence, Consumer<String> done) {
    Job unapplied = proposals.unapplied(sequence);
    if (unapplied != null) {
      done.accept(unapplied.id());
      return;
    }
    reads.find(
        new long[] {sequence},
        found ->
            reads.load(
                found.values(),
                loaded -> done.accept(loaded.values().stream().map(Job::id).findAny().orElse(""))));
  }

  /** A job whose end is decided may have one that carries on for it, as after a redrive. */
  private List<JobRef> withSuccessors(String id, List<JobRef> applied) {
    return applied.stream()
        .collect(
            Collectors.groupingBy(job -> job.name().queue(), TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .flatMap(
            queue -> proposals.withId(ScopedId.of(queue.getKey(), id), queue.getValue()).stream())
        .toList();
  }

  void cancel(Call call, ShardRequest.Cancel request) {
    cancel(call, request, Map.of());
  }

  /** {@code read} has the records that were read for an epitaph, which are empty if damaged. */
  private void cancel(Call call, ShardRequest.Cancel request, Map<Long, Optional<Job>> read) {
    find(
        call,
        request.id(),
        List.of(request.queue()),
        request.only(),
        applied -> {
          List<JobRef> jobs = withSuccessors(request.id(), applied);
          List<CurrentJob> found =
              holderAmong(
                  jobs.stream()
                      .filter(JobRef::isUnfinished)
                      .filter(job -> request.only() == null || job.key().equals(request.only()))
                      .toList(),
                  jobs);
          if (found.isEmpty() && cancelMarks.has(request.call())) {
            confirmCancel(call);
            return;
          }
          for (CurrentJob cancelled : found) {
            JobRef job = cancelled.job();
            if (idHolders.keepsFinished(job) && !read.containsKey(job.sequence())) {
              CurrentJob.load(
                  proposals,
                  reads,
                  found,
                  loaded ->
                      cancel(
                          call,
                          request,
                          Map.of(job.sequence(), Optional.ofNullable(loaded.get(job.sequence())))));
              return;
            }
            Job record = read.getOrDefault(job.sequence(), Optional.empty()).orElse(null);
            if (record == null && read.containsKey(job.sequence()) && !isOnlyCopy.getAsBoolean()) {
              call.redirect();
              return;
            }
            CancelCall named = request.call();
            // The caller cannot say which payload it saw.
            boolean isAsSeen =
                named != null
                    && job.version() == null
                    && named.saw(view(job, null, request.id(), false, mayBeRunning(job)));
            idHolders.cancel(job, request.id(), record, jobs);
            if (named != null && isAsSeen) {
              cancelMarks.note(named);
            }
          }
          replyWithJobs(call, found, request.id(), new byte[0]);
        });
  }

  private void confirmCancel(Call call) {
    proposals.afterCommit(
        () -> call.reply(new ShardReply.Page(call.id(), 1, List.of(), new byte[0])));
  }

  /**
   * Gives the applied jobs with an ID in these queues, or with none in any, unless it redirects.
   */
  private void find(
      Call call,
      String id,
      List<String> queues,
      @Nullable JobKey only,
      Consumer<List<JobRef>> done) {
    long hash = JobKey.hashOf(id);
    List<ScopedId> ids = queues.stream().map(queue -> new ScopedId(queue, id, hash)).toList();
    Consumer<IdMatches> decide =
        matches -> {
          List<JobRef> jobs = new ArrayList<>();
          List<JobRef> damaged = new ArrayList<>();
          if (ids.isEmpty()) {
            jobs.addAll(matches.inEveryQueue(id, hash));
            damaged.addAll(matches.damagedInEveryQueue(id, hash));
          }
          for (ScopedId scoped : ids) {
            jobs.addAll(matches.of(scoped));
            damaged.addAll(matches.damagedWith(scoped));
          }
          if (!hashRange.serves(hash) || !(damaged.isEmpty() || isOnlyCopy.getAsBoolean())) {
            call.redirect();
          } else {
            jobs.addAll(damaged);
            done.accept(jobs);
          }
        };
    var wanted = proposals.latestLetters().and(each -> only != null && each == only.sequence());
    if (ids.isEmpty()) {
      reads.findIdInEveryQueue(id, wanted, decide);
    } else {
      reads.findIds(ids, wanted, decide);
    }
  }

  private List<CurrentJob> holderAmong(List<JobRef> jobs, List<JobRef> sameId) {
    return jobs.stream().max(JobRef.UNFINISHED_THEN_LATEST).stream()
        .map(job -> CurrentJob.among(proposals, job, sameId))
        .toList();
  }

  private static String nameAll(List<String> queues) {
    int unnamed = queues.size() - QUEUES_NAMED_MAX;
    return "several queues have a job with this ID, so name its queue: "
        + queues.stream().sorted().limit(QUEUES_NAMED_MAX).collect(Collectors.joining(", "))
        + (unnamed > 0 ? " and " + unnamed + " more" : "");
  }

  /**
   * A damaged job sends the client round again, by when a peer has probably mended it. With no peer
   * it is shown as the index describes it, under {@code knownId}.
   */
  public void replyWithJobs(Call call, List<CurrentJob> jobs, String knownId, byte[] cursor) {
    view(call, jobs, knownId, false, views -> reply(call, views, cursor));
  }

  public void reply(Call call, List<JobView> views, byte[] cursor) {
    proposals.afterCommit(
        () -> call.reply(new ShardReply.Page(call.id(), views.size(), views, cursor)));
  }

  /** With {@code exports}, the jobs are to be restored elsewhere. */
  public void view(
      Call call,
      List<CurrentJob> jobs,
      String knownId,
      boolean exports,
      Consumer<List<JobView>> done) {
    List<JobRef> found = jobs.stream().map(CurrentJob::job).toList();
    // As of the same moment as their statuses, though the reads may take long.
    Set<Long> dispatched =
        found.stream().filter(this::mayBeRunning).map(JobRef::sequence).collect(Collectors.toSet());
    Consumer<Map<Long, Job>> reply =
        loaded -> {
          if (found.stream()
              .filter(job -> !loaded.containsKey(job.sequence()))
              .anyMatch(job -> !isOnlyCopy.getAsBoolean() || hasLostItsVersion(job))) {
            call.redirect();
            return;
          }
          List<JobView> views =
              found.stream()
                  .map(job ->
                      view(
                          job,
                          loaded.get(job.sequence()),
                          knownId,
                          exports,
                          dispatched.contains(job.sequence())))
                  .toList();
          done.accept(views);
        };
    CurrentJob.load(proposals, reads, jobs, reply);
  }

  /** Its payload was replaced or removed during the read, which is no damage. */
  private boolean hasLostItsVersion(JobRef job) {
    Long version = job.version();
    return version != null && !store.contains(version);
  }

  private JobView view(
      JobRef job, @Nullable Job loaded, String knownId, boolean exports, boolean dispatched) {
    Job shown =
        loaded != null
            ? loaded
            : new Job(
                knownId,
                job.name().queue(),
                job.name().type(),
                job.enqueuedAtMillis(),
                job.enqueuedAtMillis(),
                Map.of(),
                new byte[0]);
    JobView view =
        exports
            ? JobViews.exported(job.key(), shown, job.statusOrInitial())
            : JobViews.shown(job, shown);
    if (view.state() == JobView.State.WAITING) {
      boolean isDue = job.status() == null || view.atMillis() <= clock.wallMillis();
      JobView.State inLog = isDue ? JobView.State.WAITING : JobView.State.DELAYED;
      view = view.withState(dispatched && !job.isBlocked() ? JobView.State.DISPATCHED : inLog);
    }
    return loaded != null ? view : view.withLastError(DAMAGED);
  }

  /** A job whose new payload has a delay is not due, though its old one may be running. */
  private boolean mayBeRunning(JobRef job) {
    if (job.isDue(clock.wallMillis())) {
      return relay.get().mayBeDispatched(job.sequence());
    }
    if (job.state() instanceof JobState.Waiting waiting && waiting.isHeldAt(clock.wallMillis())) {
      // A dispatcher that was written off still counts as holding the job whose run has ended.
      return false;
    }
    // Until the change is applied, a pull that is reading the job may still send it.
    return proposals.isChanging(job.sequence())
        ? relay.get().isDispatched(job.sequence())
        : relay.get().hasBeenSent(job.sequence());
  }
}
