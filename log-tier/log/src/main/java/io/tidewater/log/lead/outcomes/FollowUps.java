package io.tidewater.log.lead.outcomes;

import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.ShardLeader;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.admission.Admission;
import io.tidewater.log.life.Decision;
import io.tidewater.log.life.JobEvent;
import io.tidewater.log.life.JobState;
import io.tidewater.log.life.Run;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.resend.FollowUpDigests;
import io.tidewater.log.store.resend.RecentOutcomes;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.MadeId;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.Beginnings;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes jobs that have follow-ups. One entry ends the job and adds them, under IDs that fall on
 * this shard and follow from the lease. It also notes that this lease made them, for a later try.
 */
public final class FollowUps {
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<ShardLeader.Listener> relay;
  private final Admission admission;

  private final RecordLoads loads;
  private final Clock clock;
  private final ArrayDeque<Pending> waiting = new ArrayDeque<>();

  public FollowUps(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<ShardLeader.Listener> relay,
      Admission admission,
      Clock clock) {
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.relay = relay;
    this.admission = admission;

    this.clock = clock;
    reads = new StoreReads(store);
    loads = new RecordLoads(store, proposals);
  }

  public void receive(Call call, ShardRequest.FollowUp request) {
    String problem = problemOf(request);
    var next = new Pending(call, request);
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
    } else if (next.lease.isForeignTo(transitions.policies().topology().map())) {
      next.reply(false, false);
    } else {
      waiting.add(next);
    }
  }

  private static @Nullable String problemOf(ShardRequest.FollowUp request) {
    Outcome completion = request.completion();
    if (completion.action() != Outcome.Action.COMPLETE || request.jobs().isEmpty()) {
      return "enqueue goes only with the action complete, and needs a job";
    }
    if (completion.lease().cluster() == null) {
      return "lease is from an earlier release, and takes no enqueue";
    }
    String problem = Limits.check(completion);
    return problem != null ? problem : Limits.checkFollowUps(request.jobs());
  }

  public void flush() {
    if (!waiting.isEmpty() && admission.mayDecide()) {
      List<Pending> taken = List.copyOf(waiting);
      waiting.clear();
      reads.find(
          taken.stream().mapToLong(Pending::sequence).toArray(),
          found ->
              taken.forEach(next -> next.found(proposals.current(found.get(next.sequence())))));
    }
    loads.flush();
  }

  private final class Pending implements RecordLoads.Reader {
    private final Call call;
    private final ShardRequest.FollowUp request;
    private final LeaseToken lease;
    private int bytes;

    Pending(Call call, ShardRequest.FollowUp request) {
      this.call = call;
      this.request = request;
      lease = request.completion().lease();
    }

    void found(@Nullable JobRef job) {
      if (!hashRange.serves(lease.key().hash())) {
        call.redirect();
      } else if (job != null
          && job.key().equals(lease.key())
          && job.state() instanceof JobState.Whole) {
        bytes = job.length() + (int) request.jobs().stream().mapToLong(NewJob::contentBytes).sum();
        loads.add(this);
      } else {
        RecentOutcomes ends = proposals.recentOutcomes();
        Integer made = proposals.notes().followUps().digestOf(lease.leaseId());
        if (made == null) {
          reply(false, ends.hasMadeFollowUps(lease) || ends.mayHaveForgotten(lease));
        } else if (made == FollowUpDigests.of(request.jobs())) {
          reply(true, false);
        } else {
          refuse("invalid", "this lease has already been completed, with other follow-ups");
        }
      }
    }

    @Override
    public long sequence() {
      return lease.key().sequence();
    }

    @Override
    public int bytes() {
      return bytes;
    }

    @Override
    public void loaded(CurrentJob current, Job record) {
      JobRef job = current.job();
      if (!(job.state() instanceof JobState.Whole)
          || !hashRange.serves(job.hash())
          || !admission.mayDecide()) {
        changed();
        return;
      }
      Run run = Run.byWorker(lease, proposals.recentOutcomes().hasEnded(lease));
      Decision decision =
          transitions.decide(
              job, new JobEvent.Complete(run, relay.get().mayBeDispatched(job.sequence())));
      if (!(decision.change() instanceof Decision.Exit)) {
        // A newer payload has yet to run, and its completion will finish the job.
        reply(false, false);
        return;
      }
      List<Job> jobs = make();
      if (admit(current, jobs)) {
        proposals.beginChangeOf(job);
        boolean isKept = proposals.notes().holdsEndsOf(Beginnings.numberOf(record, job.sequence()));
        transitions.propose(
            current, record, decision, isKept ? job.facts().asKeptStep() : job.facts());
        transitions.keepEpitaph(job, record, decision, null, request.completion().result());
        proposals.note(RecentOutcomes.recordOfFollowUps(lease.leaseId()));
        proposals.note(FollowUpDigests.rowOf(lease.leaseId(), request.jobs()));
        jobs.forEach(next ->
            admission.addFollowUp(job, next, proposals.notes().holdsEndsOf(job.sequence())));
        reply(true, false);
      }
    }

    private List<Job> make() {
      long now = clock.wallMillis();
      List<Job> jobs = new ArrayList<>();
      for (NewJob given : request.jobs()) {
        String id = MadeId.ofFollowUp(lease, jobs.size(), hashRange::serves);
        Job job = Job.of(given.withId(id), now, admission.dueAtMillis(given, now));
        jobs.add(
            given.awaits() == null
                ? job
                : job.withBatch(Batch.of(lease.leaseId(), given.awaits())));
      }
      return jobs;
    }

    /** If it cannot, it ends the call or lets it wait. */
    private boolean admit(CurrentJob step, List<Job> jobs) {
      for (NewJob job : request.jobs()) {
        String objection = admission.objectionTo(job);
        if (objection != null) {
          refuse("invalid", objection);
          return false;
        }
      }
      Admission.Obstacle obstacle = admission.obstacleToExchange(step, jobs);
      if (obstacle == null) {
        return true;
      }
      if (obstacle.result().equals(Admission.AWAITS_QUOTA)) {
        admission.awaitQuota(obstacle.queue(), () -> waiting.addFirst(this));
      } else if (obstacle.result().status() == EnqueueResult.Status.UNKNOWN) {
        call.redirect();
      } else {
        refuse("quota_exhausted", obstacle.result().message());
      }
      return false;
    }

    /** A deposed leader may not know that an earlier try has made them. */
    private void refuse(String code, String message) {
      proposals.afterCommit(() -> call.reply(new Refusal.Rejected(call.id(), code, message)));
    }

    @Override
    public void changed() {
      waiting.add(this);
    }

    @Override
    public void damaged() {
      call.redirect();
    }

    void reply(boolean made, boolean isInDoubt) {
      List<Job> jobs = made ? make() : List.of();
      var reply =
          new ShardReply.FollowedUp(
              call.id(),
              jobs.stream().map(Job::id).toList(),
              jobs.stream().map(job -> Objects.toString(job.handle(), "")).toList(),
              isInDoubt);
      proposals.afterCommit(() -> call.reply(reply));
    }
  }
}
