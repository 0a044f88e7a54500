package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.JobRef;
import io.tidewater.log.store.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.message.ShardReply;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Looks up and cancels jobs by ID. */
final class Lookups {
  private static final Comparator<JobRef> UNFINISHED_THEN_LATEST =
      Comparator.comparing(JobRef::isUnfinished).thenComparingLong(JobRef::sequence);

  private final ShardLeader leader;

  Lookups(ShardLeader leader) {
    this.leader = leader;
  }

  void lookUp(Call call, String id, boolean cancel) {
    long hash = JobKey.hashOf(id);
    leader.reads.findIds(
        new long[] {hash},
        jobsWithId -> {
          if (!leader.proposals.owns(hash) || jobsWithId.isInDoubt(hash)) {
            call.redirect();
            return;
          }
          List<JobRef> found =
              jobsWithId.of(id, hash).stream()
                  .map(leader.proposals::current)
                  .filter(Objects::nonNull)
                  .filter(
                      job -> job.isUnfinished() || (!cancel && job.state() == Status.State.DEAD))
                  .max(UNFINISHED_THEN_LATEST)
                  .stream()
                  .toList();
          if (cancel && !found.isEmpty()) {
            leader.counters.of(found.getFirst().name()).removed++;
            leader.finish(found.getFirst(), id);
          }
          replyWithJobs(call, found, new byte[0]);
        });
  }

  /** A damaged job sends the client round again, by when a peer has probably mended it. */
  void replyWithJobs(Call call, List<JobRef> found, byte[] cursor) {
    leader.reads.load(
        found,
        loaded -> {
          if (loaded.size() < found.size()) {
            call.redirect();
            return;
          }
          List<JobView> views =
              found.stream()
                  .map(job -> view(job, Objects.requireNonNull(loaded.get(job.sequence()))))
                  .toList();
          leader.proposals.afterCommit(
              () -> call.reply(new ShardReply.Page(call.id(), views.size(), views, cursor)));
        });
  }

  private JobView view(JobRef job, Job loaded) {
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
    return new JobView(
        job.key(), loaded, state, status.attempts(), status.atMillis(), status.error());
  }
}
