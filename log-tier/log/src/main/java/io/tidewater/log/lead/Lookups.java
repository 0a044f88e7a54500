package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Looks up and cancels jobs by ID. */
final class Lookups {
  private static final String DAMAGED =
      "damaged: the only copy of its payload and headers cannot be read, so it can only be removed";

  private static final int QUEUES_NAMED_MAX = 100;

  private final ShardLeader leader;

  Lookups(ShardLeader leader) {
    this.leader = leader;
  }

  void lookUp(Call call, ShardRequest.Lookup request) {
    find(
        call,
        request.id(),
        request.queues(),
        jobs -> {
          List<JobRef> shown =
              jobs.stream()
                  .filter(job ->
                      job.isUnfinished()
                          || (request.withDead() && job.state() == Status.State.DEAD))
                  .toList();
          List<String> queues = shown.stream().map(job -> job.name().queue()).distinct().toList();
          if (queues.size() > 1) {
            Refusal ambiguous = new Refusal.Rejected(call.id(), "ambiguous", nameAll(queues));
            leader.proposals.afterCommit(() -> call.reply(ambiguous));
          } else {
            replyWithJobs(call, holderAmong(shown), jobs, request.id(), new byte[0]);
          }
        });
  }

  /** A cancelled job never ran to its end, so nothing may remember its ID. */
  void cancel(Call call, ShardRequest.Cancel request) {
    find(
        call,
        request.id(),
        List.of(request.queue()),
        jobs -> {
          List<JobRef> found = holderAmong(jobs.stream().filter(JobRef::isUnfinished).toList());
          for (JobRef cancelled : found) {
            leader.counters.of(cancelled.name()).countRemoved();
            leader.proposals.finish(cancelled);
            jobs.stream().filter(JobRef::isStandIn).forEach(leader.proposals::finish);
          }
          replyWithJobs(call, found, jobs, request.id(), new byte[0]);
        });
  }

  /** Gives the jobs with an ID in these queues, or with none in any, unless it redirects. */
  private void find(Call call, String id, List<String> queues, Consumer<List<JobRef>> done) {
    long hash = JobKey.hashOf(id);
    List<ScopedId> ids = queues.stream().map(queue -> new ScopedId(queue, id, hash)).toList();
    Consumer<IdMatches> decide =
        matches -> {
          List<JobRef> jobs = new ArrayList<>();
          List<JobRef> damaged = new ArrayList<>();
          if (ids.isEmpty()) {
            jobs.addAll(matches.inEveryQueue(id, hash));
            damaged.addAll(matches.damagedWith(hash));
          }
          for (ScopedId scoped : ids) {
            jobs.addAll(matches.of(scoped));
            damaged.addAll(matches.damagedWith(scoped));
          }
          if (!leader.proposals.owns(hash) || !(damaged.isEmpty() || leader.isOnlyCopy())) {
            call.redirect();
          } else {
            jobs.addAll(damaged);
            done.accept(
                jobs.stream().map(leader.proposals::current).filter(Objects::nonNull).toList());
          }
        };
    if (ids.isEmpty()) {
      leader.reads.findIdInEveryQueue(id, decide);
    } else {
      leader.reads.findIds(ids, decide);
    }
  }

  private static List<JobRef> holderAmong(List<JobRef> jobs) {
    return jobs.stream().max(JobRef.UNFINISHED_THEN_LATEST).stream().toList();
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
   *
   * @param related other records that the same read found, which may include later payloads
   */
  void replyWithJobs(
      Call call, List<JobRef> found, List<JobRef> related, String knownId, byte[] cursor) {
    load(
        found,
        related,
        loaded -> {
          if (found.stream()
              .filter(job -> !loaded.containsKey(job.sequence()))
              .anyMatch(job -> !leader.isOnlyCopy() || hasLostItsVersion(job))) {
            call.redirect();
            return;
          }
          List<JobView> views =
              found.stream().map(job -> view(job, loaded.get(job.sequence()), knownId)).toList();
          leader.proposals.afterCommit(
              () -> call.reply(new ShardReply.Page(call.id(), views.size(), views, cursor)));
        });
  }

  /** Takes a later payload from where it is at hand, since the next one may remove it at once. */
  private void load(List<JobRef> jobs, List<JobRef> related, Consumer<Map<Long, Job>> done) {
    Map<Long, Job> loaded = new HashMap<>();
    Map<Long, Long> ownerByRecord = new HashMap<>();
    List<JobRef> records = new ArrayList<>();
    for (JobRef job : jobs) {
      Long version = job.version();
      Job unapplied = version == null ? null : leader.proposals.unapplied(version);
      if (unapplied != null) {
        loaded.put(job.sequence(), unapplied);
      } else {
        JobRef record =
            version == null ? job : Objects.requireNonNullElse(recordOf(version, related), job);
        records.add(record);
        ownerByRecord.put(record.sequence(), job.sequence());
      }
    }
    leader.reads.load(
        records,
        read -> {
          read.forEach((record, job) -> loaded.put(ownerByRecord.get(record), job));
          done.accept(loaded);
        });
  }

  private @Nullable JobRef recordOf(long sequence, List<JobRef> related) {
    return related.stream()
        .filter(record -> record.sequence() == sequence)
        .findAny()
        .orElseGet(() -> leader.store.resident(sequence));
  }

  /** Its payload was replaced or removed during the read, which is no damage. */
  private boolean hasLostItsVersion(JobRef job) {
    Long version = job.version();
    return version != null && !leader.store.contains(version);
  }

  private JobView view(JobRef job, @Nullable Job loaded, String knownId) {
    Status status = job.statusOrInitial();
    JobView.State state =
        switch (status.state()) {
          case DEAD -> JobView.State.DEAD;
          case REMEMBERED -> JobView.State.REMEMBERED;
          case LEASED -> JobView.State.LEASED;
          case WAITING -> {
            if (!job.isDue(leader.clock.wallMillis())) {
              yield JobView.State.DELAYED;
            }
            yield leader.relay().isDispatched(job.sequence())
                ? JobView.State.DISPATCHED
                : JobView.State.WAITING;
          }
        };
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
    String error = loaded != null ? status.error() : DAMAGED;
    return new JobView(job.key(), shown, state, status.attempts(), status.shownAtMillis(), error);
  }
}
