package io.tidewater.simulator.history;

import io.tidewater.model.script.Grammar;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.Request;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Watches what one life of one node hears from clients and tells them. */
public final class Witness {
  private record Call(Link client, long requestId) {}

  private record Heard(Request request, long at, @Nullable Cancel cancel) {}

  private final int node;
  private final History history;
  private final RunAudit runs;
  private final RelayAudit relays;

  private final Map<Call, Heard> open = new HashMap<>();
  private final Set<Link> passedOn = new HashSet<>();

  public Witness(int node, History history, RunAudit runs, RelayAudit relays) {

    this.node = node;
    this.history = history;
    this.runs = runs;
    this.relays = relays;
  }

  public void heard(Link client, Message message) {
    if (isScripted(message)) {
      return;
    }
    if (message instanceof ShardRequest
        || message instanceof WorkerRequest.Report
        || message instanceof WorkerRequest.Poll) {
      Request request = (Request) message;
      Cancel cancel =
          message instanceof ShardRequest.Cancel asked
              ? history.cancelHeard(asked.queue(), asked.id(), asked.only())
              : null;
      // Nobody can tell which of two open copies an answer is for.
      open.merge(
          new Call(client, request.requestId()),
          new Heard(request, history.now(), cancel),
          (first, _) -> new Heard(first.request, first.at, null));
    }
    if (message instanceof WorkerRequest request) {
      relays.losses.heard(node, client, request);
    }
    switch (message) {
      case Routing.PassOn _ -> passedOn.add(client);
      case WorkerRequest.Report report -> report.outcomes().forEach(runs::reported);
      case WorkerRequest.Lost _ -> runs.connectionLost(node);
      case ShardRequest.Settle settle -> {
        settle.outcomes().forEach(runs::reported);
        settle.outcomes().forEach(relays::asked);
        settle.outcomes().forEach(relays.losses::settling);
      }
      case ShardRequest.Enqueue enqueue -> enqueue.jobs().forEach(history::named);
      case ShardRequest.Sweep sweep when !sweep.dryRun() -> sweepHeard(sweep);
      default -> {}
    }
  }

  public void told(Link client, Message message) {
    if (isScripted(message)) {
      ((WorkerReply.Deliveries) message)
          .jobs()
          .forEach(job -> history.scriptedKeys.add(job.lease().key()));
      return;
    }
    if (message instanceof WorkerReply.Deliveries deliveries) {
      boolean polled = open.remove(new Call(client, deliveries.requestId())) != null;
      relays.losses.delivered(client, deliveries.jobs(), polled);
      deliveries.jobs().forEach(this::delivered);
      return;
    }
    Heard heard =
        message instanceof Reply reply ? open.remove(new Call(client, reply.requestId())) : null;
    if (heard == null) {
      return;
    }
    switch (message) {
      case ShardReply.Enqueued enqueued -> enqueued(heard, enqueued.results());
      case WorkerReply.Settled settled ->
          settled(heard, settled.results(), passedOn.contains(client));
      case ShardReply.Page page -> paged(heard, page.jobs());
      case Refusal.Rejected _ when heard.request instanceof ShardRequest.Lookup lookup ->
          history.ambiguous(lookup.id());
      default -> {}
    }
  }

  private boolean isScripted(Message message) {
    return switch (message) {
      case ShardRequest.Enqueue enqueue ->
          enqueue.jobs().stream().anyMatch(job -> History.isScripted(job.queue()));
      case ShardRequest.Lookup lookup -> lookup.queues().stream().anyMatch(History::isScripted);
      case ShardRequest.FollowUp _, ShardRequest.FindBatch _, ShardRequest.CloseBatch _ -> true;
      case ShardRequest.AwaitEnd wait -> History.isScripted(wait.queue());
      case ShardRequest.Cancel cancel -> History.isScripted(cancel.queue());
      case ShardRequest.Sweep sweep ->
          History.isScripted(sweep.selection().queue())
              || Grammar.TYPES.contains(sweep.selection().type());
      case ShardRequest.Settle settle -> isScripted(settle.outcomes());
      case WorkerRequest.Report report -> isScripted(report.outcomes());
      case WorkerReply.Deliveries deliveries ->
          deliveries.jobs().stream().anyMatch(job -> History.isScripted(job.job().queue()));
      default -> false;
    };
  }

  private boolean isScripted(List<Outcome> outcomes) {
    return outcomes.stream()
        .anyMatch(outcome -> history.scriptedKeys.contains(outcome.lease().key()));
  }

  private void sweepHeard(ShardRequest.Sweep sweep) {
    Stream<JobStory> named =
        sweep.selection().keys().stream().map(key -> Objects.requireNonNull(history.storyOf(key)));
    switch (sweep.operation()) {
      case PURGE -> history.purgeHeard();
      case RETRY_NOW -> history.retryNowHeard();
      case DELETE_DEAD -> named.forEach(story -> story.deletable = true);
      case REDRIVE ->
          named.forEach(story -> story.redrivableAt = Math.min(story.redrivableAt, history.now()));
      case LIST_DEAD, EXPORT, EXPORT_FINISHED, LIST_WAITING, LIST_FAILING, FORGET_IDS -> {}
    }
  }

  private void delivered(Delivery delivery) {
    relays.delivered(delivery, runs.delivered(delivery));
  }

  private void enqueued(Heard heard, List<EnqueueResult> results) {
    List<NewJob> jobs = ((ShardRequest.Enqueue) heard.request).jobs();
    for (int i = 0; i < jobs.size(); i++) {
      EnqueueResult result = results.get(i);
      if (result.status() == EnqueueResult.Status.SAVED) {
        Submission submission = history.submissionOf(jobs.get(i).payload());
        submission.savedAt = Math.min(submission.savedAt, history.now());
      } else if (result.status() == EnqueueResult.Status.DUPLICATE) {
        TypeName name = new TypeName(result.queue(), result.type());
        NewJob job = jobs.get(i);
        Check.DEDUP_LINEARIZABLE.require(
            name.queue().equals(job.queue()),
            () -> job.id() + " of " + job.queue() + " is a duplicate of " + name);
        history.sighted(
            jobs.get(i).id(),
            new History.Sighting(
                history.submissionOf(job.payload()).heardAt,
                history.now(),
                job.queue(),
                name,
                null));
      } else if (result.status() == EnqueueResult.Status.QUOTA_EXHAUSTED) {
        // A repeat is accepted even at quota, so a refusal says that the ID was free.
        history.sighted(
            jobs.get(i).id(),
            new History.Sighting(heard.at, history.now(), jobs.get(i).queue(), null, null));
      }
    }
  }

  private void settled(Heard heard, List<Outcome.Status> results, boolean isPassedOn) {
    List<Outcome> outcomes =
        heard.request instanceof ShardRequest.Settle settle
            ? settle.outcomes()
            : ((WorkerRequest.Report) heard.request).outcomes();
    for (int i = 0; i < outcomes.size(); i++) {
      Outcome outcome = outcomes.get(i);
      if (results.get(i) == Outcome.Status.STALE) {
        runs.refused(outcome, heard.at);
        relays.refused(
            outcome, heard.request instanceof ShardRequest.Settle settle && settle.resent());
      }
      if (results.get(i) != Outcome.Status.OK) {
        continue;
      }
      runs.confirmed(outcome, heard.at);
      if (heard.request instanceof ShardRequest.Settle settle) {
        // Otherwise the audit has seen the leader's own answer.
        if (!isPassedOn) {
          relays.confirmed(node, settle.shard(), outcome, heard.at);
        }
      }
    }
  }

  private void paged(Heard heard, List<JobView> views) {
    JobView holder = null;
    for (JobView view : views) {
      // A script's job may expire after the last deletion of theirs.
      if (view.state() == JobView.State.DEAD && History.isScripted(view.job().queue())) {
        continue;
      }
      if (view.state() == JobView.State.DEAD) {
        JobStory story = history.seen(view.key(), view.job());
        Check.DEAD_LETTERS_EXACT.require(
            story.mortalAt != History.NEVER, () -> "dead before its time: " + story);
        runs.seenDead(story, view);
        history.edits.settled(new EditAudit.Version(view.key(), view.job().version()));
        story.finishedBy = Math.min(story.finishedBy, history.now());
        continue;
      }
      holder = view;
      JobStory story = history.seen(view.key(), view.job());
      if (heard.request instanceof ShardRequest.Cancel) {
        story.cancelledBy = Math.min(story.cancelledBy, history.now());
        story.finishedBy = Math.min(story.finishedBy, history.now());
      }
    }
    if (heard.cancel != null) {
      heard.cancel.answered(holder == null ? null : holder.key());
    }
    if (heard.request instanceof ShardRequest.Lookup lookup) {
      TypeName name =
          holder == null ? null : new TypeName(holder.job().queue(), holder.job().type());
      JobKey key = holder == null ? null : holder.key();
      String queue = lookup.queues().isEmpty() ? null : lookup.queues().getFirst();
      history.sighted(lookup.id(), new History.Sighting(heard.at, history.now(), queue, name, key));
    }
  }
}
