package io.tidewater.log.lead;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Status;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Move;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves leased jobs to other queues. One entry ends a job and adds its copy, so no fault can leave
 * both, and a backup of the shard finds one of them.
 */
final class Moves {
  /** A request is small, and the job that it has read may not be. */
  private static final int JOBS_PER_READ = 8;

  private record Waiting(Call call, Move request) {}

  private final ShardLeader leader;
  private final Proposals proposals;
  private final Admission admission;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private boolean reading;

  Moves(ShardLeader leader, Admission admission) {
    this.leader = leader;
    this.admission = admission;
    proposals = leader.proposals;
  }

  void receive(Call call, Move request) {
    waiting.add(new Waiting(call, request));
  }

  void flush() {
    while (!reading && !waiting.isEmpty() && admission.mayDecide()) {
      List<Waiting> batch = new ArrayList<>();
      while (batch.size() < JOBS_PER_READ && !waiting.isEmpty()) {
        batch.add(waiting.remove());
      }
      reading = true;
      find(
          batch,
          found -> {
            List<CurrentJob> jobs =
                batch.stream().map(next -> leasedBy(next, found)).filter(Objects::nonNull).toList();
            CurrentJob.load(leader, jobs, loaded -> find(batch, now -> decide(batch, now, loaded)));
          });
    }
  }

  private void find(List<Waiting> batch, Consumer<Map<Long, JobRef>> done) {
    leader.reads.findWithVersions(
        batch.stream().mapToLong(next -> next.request.lease().key().sequence()).toArray(), done);
  }

  /**
   * Null if it is gone, was leased by another cluster, or has a newer payload than the one that was
   * leased.
   */
  private @Nullable CurrentJob leasedBy(Waiting next, Map<Long, JobRef> found) {
    LeaseToken lease = next.request.lease();
    JobRef job = proposals.current(found.get(lease.key().sequence()));
    return job == null
            || !job.key().equals(lease.key())
            || lease.isForeignTo(leader.topology().map())
            || job.state() == Status.State.REMEMBERED
            || Versions.isOutdated(lease, job)
        ? null
        : CurrentJob.of(proposals, job, found::get);
  }

  private void decide(List<Waiting> batch, Map<Long, JobRef> found, Map<Long, Job> loaded) {
    reading = false;
    for (Waiting next : batch) {
      JobKey key = next.request.lease().key();
      CurrentJob current = leasedBy(next, found);
      Job job = loaded.get(key.sequence());
      if (!leader.owns(key.hash()) || (current != null && job == null)) {
        next.call.redirect();
      } else if (current == null || job == null) {
        reply(next.call, 0);
      } else {
        move(next.call, next.request, current, job);
      }
    }
    proposals.flushIfFull();
  }

  private void move(Call call, Move request, CurrentJob current, Job job) {
    NewJob copy =
        new NewJob(
            newIdIn(request.queue()),
            request.queue(),
            job.type(),
            0,
            0,
            request.headers(),
            job.payload(),
            job.plainBytes());
    String problem = Limits.check(copy);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    problem = admission.takeRoomFor(copy);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "quota_exhausted", problem));
      return;
    }
    JobRef old = current.job();
    if (!old.statusOrInitial().isUnder(request.lease().leaseId())) {
      leader.leaseCounts.kept.keep(old);
    }
    long now = leader.clock.wallMillis();
    proposals.replace(old, Job.of(copy, now, now), () -> leader.finish(current, job.id()));
    leader.counters.of(old.name()).countCompleted();
    leader.counters.of(new TypeName(copy.queue(), copy.type())).countEnqueued();
    reply(call, 1);
  }

  /** It falls on this shard, and is too random for any job to have it. */
  private String newIdIn(String queue) {
    HexFormat hex = HexFormat.of();
    String prefix = queue + ":" + hex.toHexDigits(leader.random.nextLong());
    String id;
    do {
      id = prefix + hex.toHexDigits(leader.random.nextLong());
    } while (!leader.owns(JobKey.hashOf(id)));
    return id;
  }

  private void reply(Call call, int count) {
    proposals.afterCommit(
        () -> call.reply(new ShardReply.Page(call.id(), count, List.of(), new byte[0])));
  }
}
