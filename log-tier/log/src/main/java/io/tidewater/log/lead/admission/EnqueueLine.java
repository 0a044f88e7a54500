package io.tidewater.log.lead.admission;

import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Removals;
import io.tidewater.log.lead.admission.Admission.Arrival;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.EnqueueResult.Status;
import io.tidewater.protocol.Histogram;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest.Enqueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes enqueues to {@link Admission} in order, with their IDs looked up in batches, and answers
 * them.
 */
public final class EnqueueLine {
  private static final int LOOKUPS_MAX = 4;
  private static final int JOBS_PER_LOOKUP = 256;
  private static final long HELD_BACK_MILLIS = 100;
  private static final long WARN_EVERY_MILLIS = 10_000;
  private static final Logger LOG = LoggerFactory.getLogger(EnqueueLine.class);

  /** It has {@code results} only if it comes again, after some of its jobs had to wait. */
  private record Waiting(Arrival arrival, List<EnqueueResult> results, long sinceMillis) {
    boolean isReady() {
      return arrival.sqsCalls() == null || arrival.sqsCalls().isReady();
    }
  }

  private final Admission admission;
  private final Group group;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final Removals removals;
  private final SqsRetries sqsRetries;
  private final Clock clock;
  private final Histogram times;
  private final int batchBytes;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private int lookups;
  private long warnAtMillis = Long.MIN_VALUE;

  public EnqueueLine(
      Admission admission,
      Group group,
      StoreReads reads,
      Proposals proposals,
      HashRange hashRange,
      Removals removals,
      SqsRetries sqsRetries,
      Clock clock,
      Histogram times,
      int batchBytes) {
    this.admission = admission;
    this.group = group;
    this.reads = reads;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.removals = removals;
    this.sqsRetries = sqsRetries;
    this.clock = clock;
    this.times = times;
    this.batchBytes = batchBytes;
  }

  public void receive(Call call, Enqueue request) {
    waiting.add(
        new Waiting(
            arrivalOf(call, request, new RepeatedMessages()), List.of(), clock.monotonicMillis()));
  }

  private Arrival arrivalOf(Call call, Enqueue request, RepeatedMessages repeated) {
    List<ScopedId> ids = new ArrayList<>(request.jobs().size());
    request.jobs().forEach(job -> ids.add(ScopedId.of(job.queue(), job.id())));
    return new Arrival(
        call,
        request,
        ids,
        admission.receiptsOf(request, ids),
        sqsRetries.lookUp(request),
        repeated);
  }

  /** Requests that must wait stay here, and the server then stops reading their sockets. */
  public void flush() {
    while (hasReady()
        && (lookups == 0 || (lookups < LOOKUPS_MAX && waiting.size() > JOBS_PER_LOOKUP / 8))
        && admission.mayDecide()) {
      lookUpNextBatch(group.majorityRoom() == Room.AVAILABLE);
    }
  }

  private boolean hasReady() {
    return !waiting.isEmpty() && waiting.element().isReady();
  }

  public void tick() {
    long now = clock.monotonicMillis();
    if (!waiting.isEmpty()
        && now - waiting.element().sinceMillis() > HELD_BACK_MILLIS
        && now >= warnAtMillis) {
      warnAtMillis = now + WARN_EVERY_MILLIS;
      String cause =
          lookups > 0 || !hasReady()
              ? "ID look-ups are slow"
              : group.majorityRoom() == Room.RECLAIMING
                  ? "a majority is spilling or reclaiming space"
                  : "too many entries await a majority's disks, links or processors";
      LOG.info(
          "shard {} is holding enqueues back: {}",
          waiting.element().arrival.request().shard(),
          cause);
    }
  }

  private void lookUpNextBatch(boolean hasRoom) {
    List<Waiting> batch = new ArrayList<>();

    List<ScopedId> ids = new ArrayList<>();
    for (long bytes = 0; hasReady() && bytes < batchBytes && ids.size() < JOBS_PER_LOOKUP; ) {
      Waiting next = waiting.remove();
      batch.add(next);
      ids.addAll(next.arrival.ids());
      ids.addAll(next.arrival.receipts().values());
      for (NewJob job : next.arrival.request().jobs()) {
        bytes += job.contentBytes();
      }
    }
    lookups++;
    boolean onBeat = proposals.awaitLookUp();
    reads.findIds(
        ids,
        proposals.latestLetters(),
        jobsWithId -> {
          lookups--;
          batch.forEach(request -> decide(request, jobsWithId, hasRoom));
          proposals.lookedUp(onBeat);
          proposals.flushIfFull();
        });
  }

  private void decide(Waiting next, IdMatches jobsWithId, boolean hasRoom) {
    Call call = next.arrival.call();
    Enqueue request = next.arrival.request();
    for (ScopedId id : next.arrival.ids()) {
      if (!hashRange.serves(id.hash())) {
        call.redirect();
        return;
      }
      removals.guard(call, id.hash());
    }
    for (ScopedId receipt : next.arrival.receipts().values()) {
      if (!hashRange.serves(receipt.hash())) {
        call.redirect();
        return;
      }
    }
    List<EnqueueResult> results = decideJobs(next, jobsWithId, hasRoom);
    RepeatedMessages repeated = next.arrival.repeated();
    Runnable again =
        () ->
            waiting.addFirst(
                new Waiting(arrivalOf(call, request, repeated), results, next.sinceMillis));
    if (results.contains(Admission.AWAITS_NAME)) {
      repeated.read(proposals, reads, again);
      return;
    }
    int undecided = results.indexOf(Admission.AWAITS_QUOTA);
    if (undecided >= 0) {
      admission.awaitQuota(request.jobs().get(undecided).queue(), again);
      return;
    }
    proposals.afterCommit(() -> {
      times.add(clock.monotonicMillis() - next.sinceMillis, results.size());
      call.reply(new ShardReply.Enqueued(call.id(), results));
    });
  }

  private static boolean isDecided(EnqueueResult result) {
    return !result.equals(Admission.AWAITS_QUOTA) && !result.equals(Admission.AWAITS_NAME);
  }

  private List<EnqueueResult> decideJobs(Waiting next, IdMatches jobsWithId, boolean hasRoom) {
    List<EnqueueResult> results = new ArrayList<>(next.arrival.ids().size());
    // A job that is left open will come again, and must not then follow a later one with its ID or
    // key.
    Map<ScopedId, EnqueueResult> open = new HashMap<>();
    for (ScopedId id : next.arrival.ids()) {
      int i = results.size();
      EnqueueResult earlier = open.isEmpty() ? null : open.get(id.strand());
      EnqueueResult result;
      if (!next.results.isEmpty() && isDecided(next.results.get(i))) {
        result = next.results.get(i);
      } else if (earlier != null && earlier.status() == Status.UNKNOWN) {
        result = earlier;
      } else {
        result = admission.decide(next.arrival, i, jobsWithId, hasRoom, earlier);
        result = id.isOrdered() ? result.withSequence(proposals.lastOrderSequence()) : result;
      }
      if (result.status() == Status.UNKNOWN || result.status() == Status.QUOTA_EXHAUSTED) {
        open.put(id.strand(), result);
      }
      results.add(result);
    }
    return results;
  }
}
