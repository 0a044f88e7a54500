package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.JobRef;
import io.tidewater.log.store.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardReply;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up and cancels jobs by ID. */
final class Lookups {
  private static final String DAMAGED =
      "damaged: the only copy of its payload and headers cannot be read, so it can only be removed";

  private final ShardLeader leader;

  Lookups(ShardLeader leader) {
    this.leader = leader;
  }

  void lookUp(Call call, String id, boolean cancel) {
    long hash = JobKey.hashOf(id);
    leader.reads.findIds(
        new long[] {hash},
        jobsWithId -> {
          List<JobRef> damaged = jobsWithId.damagedWith(hash);
          if (!leader.proposals.owns(hash) || !(damaged.isEmpty() || leader.isOnlyCopy())) {
            call.redirect();
            return;
          }
          List<JobRef> found =
              Stream.concat(jobsWithId.of(id, hash).stream(), damaged.stream())
                  .map(leader.proposals::current)
                  .filter(Objects::nonNull)
                  .filter(
                      job -> job.isUnfinished() || (!cancel && job.state() == Status.State.DEAD))
                  .max(JobRef.UNFINISHED_THEN_LATEST)
                  .stream()
                  .toList();
          if (cancel && !found.isEmpty()) {
            leader.counters.of(found.getFirst().name()).removed++;
            leader.finish(found.getFirst(), id);
          }
          replyWithJobs(call, found, id, new byte[0]);
        });
  }

  /**
   * A damaged job sends the client round again, by when a peer has probably mended it. With no peer
   * it is shown as the index describes it, under {@code knownId}.
   */
  void replyWithJobs(Call call, List<JobRef> found, String knownId, byte[] cursor) {
    leader.reads.load(
        found,
        loaded -> {
          if (loaded.size() < found.size() && !leader.isOnlyCopy()) {
            call.redirect();
            return;
          }
          List<JobView> views =
              found.stream().map(job -> view(job, loaded.get(job.sequence()), knownId)).toList();
          leader.proposals.afterCommit(
              () -> call.reply(new ShardReply.Page(call.id(), views.size(), views, cursor)));
        });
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
    return new JobView(job.key(), shown, state, status.attempts(), status.atMillis(), error);
  }
}
