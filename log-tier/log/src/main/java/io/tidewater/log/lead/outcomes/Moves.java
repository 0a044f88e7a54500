package io.tidewater.log.lead.outcomes;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.LocalIds;
import io.tidewater.log.lead.Policies;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.admission.Admission;
import io.tidewater.log.life.Decision;
import io.tidewater.log.life.JobEvent.Move;
import io.tidewater.log.life.Run;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.SqsLabels;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves leased jobs to other queues. One entry ends a job and adds its copy, so no fault can leave
 * both, and a backup of the shard finds one of them.
 */
public final class Moves {
  /** A request is small, and the job that it has read may not be. */
  private static final int JOBS_PER_READ = 8;

  private record Pending(Call call, ShardRequest.Move request) {}

  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final Supplier<ShardLeader.Listener> relay;
  private final Clock clock;
  private final LocalIds ids;
  private final Admission admission;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();
  private boolean reading;

  public Moves(
      StoreReads reads,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<Policies> policies,
      Supplier<ShardLeader.Listener> relay,
      Clock clock,
      LocalIds ids,
      Admission admission) {
    this.reads = reads;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.policies = policies;
    this.relay = relay;
    this.clock = clock;
    this.ids = ids;
    this.admission = admission;
  }

  public void receive(Call call, ShardRequest.Move request) {
    waiting.add(new Pending(call, request));
  }

  public void flush() {
    while (!reading && !waiting.isEmpty() && admission.mayDecide()) {
      List<Pending> batch = new ArrayList<>();
      while (batch.size() < JOBS_PER_READ && !waiting.isEmpty()) {
        batch.add(waiting.remove());
      }
      reading = true;
      find(
          batch,
          found -> {
            List<CurrentJob> jobs =
                batch.stream().map(next -> leasedBy(next, found)).filter(Objects::nonNull).toList();
            CurrentJob.load(
                proposals, reads, jobs, loaded -> find(batch, now -> decide(batch, now, loaded)));
          });
    }
  }

  private void find(List<Pending> batch, Consumer<Map<Long, JobRef>> done) {
    reads.findWithVersions(
        batch.stream().mapToLong(next -> next.request.lease().key().sequence()).toArray(), done);
  }

  /** Null if it is gone, or was leased by another cluster. */
  private @Nullable CurrentJob leasedBy(Pending next, Map<Long, JobRef> found) {
    LeaseToken lease = next.request.lease();
    JobRef job = proposals.current(found.get(lease.key().sequence()));
    return job == null
            || !job.key().equals(lease.key())
            || !lease.isMarkedBy(policies.get().topology().map())
        ? null
        : CurrentJob.of(proposals, job, found::get);
  }

  private void decide(List<Pending> batch, Map<Long, JobRef> found, Map<Long, Job> loaded) {
    reading = false;
    for (Pending next : batch) {
      JobKey key = next.request.lease().key();
      CurrentJob current = leasedBy(next, found);
      Job job = loaded.get(key.sequence());
      if (!hashRange.serves(key.hash()) || (current != null && job == null)) {
        next.call.redirect();
      } else if (current == null || job == null || isByOtherPolicy(next.request, job)) {
        reply(next.call, 0);
      } else {
        move(next.call, next.request, current, job);
      }
    }
    proposals.flushIfFull();
  }

  /** A gateway's map may be of any age. */
  private boolean isByOtherPolicy(ShardRequest.Move request, Job job) {
    return request.redrivePolicy() != null
        && !request
            .redrivePolicy()
            .equals(SqsLabels.redrivePolicy(policies.get().defaultOf(job.queue())));
  }

  private void move(Call call, ShardRequest.Move request, CurrentJob current, Job job) {
    NewJob copy =
        new NewJob(
                ids.newIn(request.queue(), job),
                request.queue(),
                job.type(),
                0,
                0,
                request.headers(),
                job.payload(),
                job.plainBytes())
            .with(job.standing());
    Decision decision = transitions.decide(current.job(), eventOf(request.lease(), copy));
    if (decision.accepted() && !admit(new Pending(call, request), current, copy)) {
      return;
    }
    transitions.propose(current, job, decision);
    reply(call, decision.accepted() ? 1 : 0);
  }

  private Move eventOf(LeaseToken lease, NewJob copy) {
    long now = clock.wallMillis();
    return new Move(
        Run.byWorker(lease, proposals.recentOutcomes().hasEnded(lease)),
        relay.get().mayBeDispatched(lease.key().sequence()),
        Job.of(copy, now, now));
  }

  /** If it cannot, it ends the call or lets it wait. */
  private boolean admit(Pending move, CurrentJob job, NewJob copy) {
    Call call = move.call;
    String invalid =
        policies.get().topology().map().allowsExtraHeadersOfMoves()
            ? Limits.checkMoved(copy)
            : Limits.check(copy);
    if (invalid != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", invalid));
      return false;
    }
    EnqueueResult obstacle = admission.admitCopy(job, copy);
    if (obstacle == null) {
      return true;
    }
    if (obstacle.equals(Admission.AWAITS_QUOTA)) {
      admission.awaitQuota(copy.queue(), () -> waiting.addFirst(move));
    } else if (obstacle.status() == EnqueueResult.Status.UNKNOWN) {
      call.redirect();
    } else {
      call.reply(new Refusal.Rejected(call.id(), "quota_exhausted", obstacle.message()));
    }
    return false;
  }

  private void reply(Call call, int count) {
    proposals.afterCommit(
        () -> call.reply(new ShardReply.Page(call.id(), count, List.of(), new byte[0])));
  }
}
