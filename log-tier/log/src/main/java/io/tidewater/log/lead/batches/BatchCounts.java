package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.BatchMessage.Ends;
import io.tidewater.log.batch.BatchMessage.Tell;
import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Lookups;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.platform.Network;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchFacts;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartBlock;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Serves the batches whose final jobs are on this shard: counts their parts, and closes them. */
public final class BatchCounts {
  /** Their senders repeat the rest. */
  private static final int WAITING_MAX = 256;

  private static final int BATCHES_PER_READ = 4_096;

  /** A time that is further ahead is from before the cluster's was set back. */
  private static final long SKEW_MILLIS_MAX = 60_000;

  private record Heard(int node, Tell message) {}

  /** A final job, and the records with its ID. */
  private record Found(String id, JobRef job, BatchState state, Map<Long, JobRef> sameId) {}

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Lookups lookups;
  private final BooleanSupplier isOnlyCopy;
  private final Consumer<LongConsumer> untilCopied;
  private final Clock clock;
  private final Network network;
  private final ArrayDeque<Heard> waiting = new ArrayDeque<>();
  private boolean reading;

  public BatchCounts(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Lookups lookups,
      BooleanSupplier isOnlyCopy,
      Consumer<LongConsumer> untilCopied,
      Clock clock,
      Network network) {
    this.untilCopied = untilCopied;
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.lookups = lookups;
    this.isOnlyCopy = isOnlyCopy;
    this.clock = clock;
    this.network = network;
    reads = new StoreReads(store);
  }

  public void receive(int from, Tell message) {
    if (waiting.size() < WAITING_MAX) {
      waiting.add(new Heard(from, message));
    }
  }

  /** It needs no room in the quota, or a full cluster could not drain its batches. */
  public void flush() {
    if (reading || waiting.isEmpty() || !proposals.hasRoomForJobs() || store.isBehindOnErrors()) {
      return;
    }
    List<Heard> taken = new ArrayList<>();
    Map<BatchHandle, List<Word>> byBatch = new LinkedHashMap<>();
    while (!waiting.isEmpty() && byBatch.size() < BATCHES_PER_READ) {
      Heard next = waiting.remove();
      taken.add(next);
      for (Ends ends : next.message.ends()) {
        byBatch
            .computeIfAbsent(ends.batch(), _ -> new ArrayList<>())
            .add(new Word(ends, next.message.asOfMillis()));
      }
    }
    reading = true;
    search(
        byBatch.keySet(),
        matches -> {
          reading = false;
          Set<Ends> counted = Collections.newSetFromMap(new IdentityHashMap<>());
          byBatch.forEach((batch, words) -> count(batch, words, matches, counted));
          proposals.afterCommit(() -> taken.forEach(each -> confirm(each, counted)));
        });
  }

  private record Word(Ends ends, long asOfMillis) {}

  private void count(BatchHandle batch, List<Word> words, IdMatches matches, Set<Ends> counted) {
    if (!canTell(batch, matches)) {
      return;
    }
    Found found = find(batch, matches);
    if (found == null
        || found.state.isReleased()
        || words.stream().allMatch(word -> word.ends.parts().length == 0)) {
      words.forEach(word -> counted.add(word.ends));
      return;
    }
    PartBits bits = bitsOf(found);
    long latestMillis = clock.wallMillis() + SKEW_MILLIS_MAX;
    long failedAsOf =
        found.state.failedAsOfMillis() > latestMillis ? 0 : found.state.failedAsOfMillis();
    long revivedAsOf =
        found.state.revivedAsOfMillis() > latestMillis ? 0 : found.state.revivedAsOfMillis();
    for (Word word : words) {
      PartEnd end = word.ends.end();
      if (end == PartEnd.PENDING) {
        if (word.asOfMillis <= failedAsOf) {
          continue;
        }
        revivedAsOf = Math.max(revivedAsOf, word.asOfMillis);
      } else if (end != PartEnd.COMPLETED) {
        // One message is of one moment, and has its revivals first.
        if (word.asOfMillis < revivedAsOf) {
          continue;
        }
        failedAsOf = Math.max(failedAsOf, word.asOfMillis);
      }
      for (long part : word.ends.parts()) {
        bits.set((int) part, end);
      }
      counted.add(word.ends);
    }
    propose(
        found,
        found.state.heardAsOf(failedAsOf, revivedAsOf),
        bits,
        found.state.progress().parts());
  }

  private void confirm(Heard heard, Set<Ends> counted) {
    List<Ends> ends = heard.message.ends();
    List<Integer> places =
        IntStream.range(0, ends.size()).filter(i -> counted.contains(ends.get(i))).boxed().toList();
    if (!places.isEmpty()) {
      int node = heard.node;
      int shard = heard.message.from();
      long id = heard.message.id();
      untilCopied.accept(keepBefore ->
          network.send(node, new BatchMessage.Counted(shard, id, places, keepBefore)));
    }
  }

  /**
   * The blocks may fill several entries. Each new one is linked to the job at once, and the counts
   * come last: should that entry be lost, the ends are sent again, and all is counted anew.
   */
  private void propose(Found found, BatchState state, PartBits bits, int parts) {

    JobRef job = found.job;
    List<PartBlock> first = job.facts().blocks();
    List<Long> records = new ArrayList<>(state.blockRecords());
    proposals.beginChangeOf(job);
    for (PartBlock block : bits.changedBlocks()) {
      JobRef record = recordOf(found, block.index());
      if (block.index() == 0) {
        first = List.of(block);
        continue;
      }
      proposals.beginChange();
      if (record != null) {
        proposals.setFacts(record, BatchFacts.ofBlock(block));
      } else {
        records.add(proposals.addBlock(found.id, job.name(), block));
        proposals.setFacts(
            job,
            job.facts()
                .with(
                    found.state.with(state.progress(), List.copyOf(records)),
                    job.facts().blocks()));
        job = Objects.requireNonNull(proposals.current(job));
      }
    }
    transitions.count(
        job, job.facts().with(state.with(bits.progress(parts), List.copyOf(records)), first));
  }

  private @Nullable JobRef recordOf(Found found, int index) {
    for (long sequence : index == 0 ? List.<Long>of() : found.state.blockRecords()) {
      JobRef record = blockRecord(found, sequence);
      if (record != null && record.facts().blocks().getFirst().index() == index) {
        return record;
      }
    }
    return null;
  }

  private @Nullable JobRef blockRecord(Found found, long sequence) {
    JobRef unapplied = proposals.unappliedVersion(sequence);
    return unapplied != null ? unapplied : found.sameId.get(sequence);
  }

  private PartBits bitsOf(Found found) {
    List<PartBlock> blocks = new ArrayList<>(found.job.facts().blocks());
    for (long sequence : found.state.blockRecords()) {
      // A record whose only copy is ruined is not found. Its parts are then awaited again.
      JobRef record = blockRecord(found, sequence);
      blocks.addAll(record == null ? List.of() : record.facts().blocks());
    }
    return new PartBits(found.state.round(), blocks);
  }

  public void lookUp(Call call, ShardRequest.FindBatch request) {
    serve(
        call,
        request.batch(),
        found ->
            lookups.replyWithJobs(
                call, List.of(new CurrentJob(found.job, found.job)), found.id, new byte[0]));
  }

  public void close(Call call, ShardRequest.CloseBatch request) {
    String problem = Awaits.checkLateCount(request.parts());
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    serve(
        call,
        request.batch(),
        found -> {
          int known = found.state.progress().parts();
          if (known == Awaits.OPEN) {
            propose(found, found.state, bitsOf(found), request.parts());
          }
          Reply reply =
              known == Awaits.OPEN || known == request.parts()
                  ? new ShardReply.Page(call.id(), 1, List.of(), new byte[0])
                  : new Refusal.Rejected(
                      call.id(), "invalid", "parts is already " + known + " for this batch");
          proposals.afterCommit(() -> call.reply(reply));
        });
  }

  /** Answers by itself unless the batch is here. */
  private void serve(Call call, BatchHandle batch, Consumer<Found> action) {
    search(
        List.of(batch),
        matches -> {
          Found found = find(batch, matches);
          if (!canTell(batch, matches)) {
            call.redirect();
          } else if (found != null) {
            action.accept(found);
          } else {
            lookups.reply(call, List.of(), new byte[0]);
          }
        });
  }

  private void search(Collection<BatchHandle> batches, Consumer<IdMatches> done) {
    // A dead final job may be any of its ID's letters.
    var wanted = proposals.latestLetters().and(_ -> true);
    reads.findIds(batches.stream().map(BatchCounts::probeFor).distinct().toList(), wanted, done);
  }

  private static ScopedId probeFor(BatchHandle batch) {
    return ScopedId.ofHash(batch.queue(), batch.hash());
  }

  /** False if the batch is another shard's, or may be a damaged record that a peer will mend. */
  private boolean canTell(BatchHandle batch, IdMatches matches) {
    return hashRange.serves(batch.hash())
        && (isOnlyCopy.getAsBoolean()
            || (matches.damagedWith(probeFor(batch)).isEmpty() && !store.hasHotPlaceholder()));
  }

  /** Null if the final job has finished, or was deleted. */
  private @Nullable Found find(BatchHandle batch, IdMatches matches) {
    for (String id : matches.idsWithHashOf(probeFor(batch))) {
      var scoped = new ScopedId(batch.queue(), id, batch.hash());
      List<JobRef> sameId = proposals.withId(scoped, matches.of(scoped));
      JobRef job =
          sameId.stream()
              .filter(record -> isFinalJobOf(batch, record))
              .max(JobRef.UNFINISHED_THEN_LATEST)
              .orElse(null);
      if (job != null) {
        Map<Long, JobRef> bySequence = new HashMap<>();
        sameId.forEach(record -> bySequence.put(record.sequence(), record));
        return new Found(id, job, Objects.requireNonNull(job.facts().state()), bySequence);
      }
    }
    return null;
  }

  private static boolean isFinalJobOf(BatchHandle batch, JobRef record) {
    BatchState state = record.facts().state();
    return state != null
        && !record.isStandIn()
        && !record.facts().isKeptStep()
        && state.batch().handle(record.name().queue(), record.hash()).equals(batch);
  }
}
