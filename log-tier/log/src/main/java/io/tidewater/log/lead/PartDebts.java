package io.tidewater.log.lead;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.BatchMessage.Ends;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells batches of their parts' ends. The entry that ends a part leaves the debt in its status, and
 * its record stays until the batch has confirmed it. So a debt goes wherever a job would, and
 * memory has only a bit for it.
 */
final class PartDebts {
  private static final int DEBTS_PER_ROUND = 4_096;

  /** Each round costs both shards an entry, and each batch a status. */
  private static final long ROUND_MILLIS = 10;

  private static final long RESEND_MILLIS = 250;

  /** An answer that comes later than this is taken as lost. */
  private static final long ANSWER_MILLIS_MAX = 2_000;

  /** One record's debt, as it was read. A hold keeps it if the part is older than that. */
  private record Debt(long sequence, PartEnd owed, boolean isRedriven) {}

  private record Subject(BatchHandle batch, PartEnd end) {}

  /** The debts of each of a message's {@link Ends}, until they are confirmed. */
  private static final class Sent {
    final List<List<Debt>> debts = new ArrayList<>();
    long atMillis;
    boolean isResend;
    boolean isOverdue;
  }

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final Supplier<Policies> policies;
  private final EndHolds holds;
  private final Platform platform;
  private final Clock clock;

  /** These go one round at a time, so that those of a silent shard do not hold up new ones. */
  private final SequenceBits unanswered = new SequenceBits();

  private final SequencedMap<Long, Sent> sent = new LinkedHashMap<>();
  private long listedBelow;
  private long lastAsOfMillis;
  private long roundAtMillis = Long.MIN_VALUE;
  private long resendAtMillis = Long.MIN_VALUE;
  private boolean reading;

  PartDebts(
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Supplier<Policies> policies,
      EndHolds holds,
      Platform platform,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.policies = policies;
    this.holds = holds;
    this.platform = platform;
    this.clock = clock;
    reads = new StoreReads(store).promptly();
  }

  void tick() {
    if (listedBelow < Long.MAX_VALUE) {
      long[] inherited =
          new Sequences(store)
              .list(Sequences.Kind.OWING, listedBelow, Long.MAX_VALUE, 16 * DEBTS_PER_ROUND);
      LongStream.of(inherited).forEach(proposals.newDebts::add);
      listedBelow = inherited.length == 0 ? Long.MAX_VALUE : inherited[inherited.length - 1] + 1;
    }
    long now = store.nowMillis();
    for (Sent message : sent.values()) {
      if (!message.isOverdue && now - message.atMillis >= RESEND_MILLIS) {
        message.isOverdue = true;
        message.debts.forEach(debts -> debts.forEach(debt -> unanswered.add(debt.sequence)));
      }
    }
    sent.values().removeIf(message -> now - message.atMillis > ANSWER_MILLIS_MAX);
    LongStream.of(holds.released(DEBTS_PER_ROUND)).forEach(unanswered::add);
    flush();
  }

  void flush() {
    if (reading || (proposals.newDebts.isEmpty() && unanswered.isEmpty())) {
      return;
    }
    long now = store.nowMillis();
    if (!unanswered.isEmpty()
        && now >= resendAtMillis
        && (now < roundAtMillis || proposals.newDebts.isEmpty())) {
      resendAtMillis = now + RESEND_MILLIS;
      read(/* isResend= */ true);
    } else if (!proposals.newDebts.isEmpty() && now >= roundAtMillis) {
      roundAtMillis = now + ROUND_MILLIS;
      read(/* isResend= */ false);
    }
  }

  /** Only a part's record has its ID, which names its batch. */
  private void read(boolean isResend) {
    SequenceBits from = isResend ? unanswered : proposals.newDebts;
    reading = true;
    long[] sequences = isResend ? from.nextInTurn(DEBTS_PER_ROUND) : from.take(DEBTS_PER_ROUND);
    LongStream.of(sequences).forEach(unanswered::remove);
    reads.find(
        sequences,
        found -> {
          List<JobRef> owing = new ArrayList<>();
          long bytes = 0;
          for (long sequence : sequences) {
            JobRef job = found.get(sequence);
            if (job == null || job.facts().owed() == null) {
              continue;
            }
            if (!hashRange.serves(job.hash())) {
              // A split that is called off, or an accepted loss, may bring it back.
              unanswered.add(sequence);
            } else if (bytes < store.storage().fileBytesMax() / 8) {
              owing.add(job);
              bytes += job.length();
            } else {
              from.add(sequence);
            }
          }
          reads.load(owing, loaded -> findNamesakes(owing, loaded, isResend));
        });
  }

  /** A part that did not complete may have been redriven or enqueued again, and be pending. */
  private void findNamesakes(List<JobRef> owing, Map<Long, Job> loaded, boolean isResend) {
    List<ScopedId> failed = new ArrayList<>();
    for (JobRef part : owing) {
      Job record = loaded.get(part.sequence());
      if (record != null && part.facts().owed() != PartEnd.COMPLETED) {
        failed.add(ScopedId.of(record.queue(), record.id()));
      }
    }
    reads.findIds(
        failed,
        proposals.latestLetters(),
        matches -> {
          reading = false;
          List<Runnable> sends = messagesFor(owing, loaded, matches, isResend);
          if (failed.isEmpty()) {
            sends.forEach(Runnable::run);
          } else {
            // Unlike a completion, that may have changed under a later leader.
            proposals.afterCommit(() -> sends.forEach(Runnable::run));
          }
        });
  }

  private List<Runnable> messagesFor(
      List<JobRef> owing, Map<Long, Job> loaded, IdMatches matches, boolean isResend) {
    Map<Subject, SortedMap<Integer, List<Debt>>> bySubject = new LinkedHashMap<>();
    List<Debt> needless = new ArrayList<>();
    for (JobRef part : owing) {
      Job record = loaded.get(part.sequence());
      PartEnd owed = Objects.requireNonNull(part.facts().owed());
      var debt =
          new Debt(part.sequence(), owed, record != null && record.redrivenFromMillis() != null);
      if (record == null && !store.isRuined(part.sequence())) {
        unanswered.add(part.sequence());
        continue;
      }
      PartId id = record == null ? null : PartId.parse(record.id());
      PartEnd end =
          record == null || owed == PartEnd.COMPLETED ? owed : endOfFailed(debt, record, matches);
      if (id == null || end == null) {
        needless.add(debt);
      } else {
        bySubject
            .computeIfAbsent(new Subject(id.batch(), end), _ -> new TreeMap<>())
            .computeIfAbsent(id.part(), _ -> new ArrayList<>(1))
            .add(debt);
      }
    }
    clear(needless);
    Map<Integer, List<Subject>> byShard = new TreeMap<>();
    bySubject.keySet().stream()
        .sorted(Comparator.comparing(subject -> subject.end != PartEnd.PENDING))
        .forEach(subject ->
            shardsOf(subject.batch.hash())
                .forEach(
                    shard -> byShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(subject)));
    // No two rounds have one time, since that is what orders them.
    long asOfMillis = Math.max(lastAsOfMillis + 1, clock.wallMillis());
    lastAsOfMillis = asOfMillis;
    List<Runnable> sends = new ArrayList<>();
    byShard.forEach((shard, subjects) ->
        sends.add(() -> send(shard, subjects, bySubject, asOfMillis, isResend)));
    return sends;
  }

  /** Null if a later job with its ID has ended since, and so has a debt of its own. */
  private @Nullable PartEnd endOfFailed(Debt debt, Job record, IdMatches matches) {
    ScopedId id = ScopedId.of(record.queue(), record.id());
    if (proposals.withId(id, matches.of(id)).stream().anyMatch(JobRef::isUnfinished)) {
      return PartEnd.PENDING;
    }
    return debt.owed == PartEnd.PENDING ? null : debt.owed;
  }

  /** A split's child is told too, as it serves its range before the map says so. */
  private List<Integer> shardsOf(long hash) {
    Topology topology = policies.get().topology();
    List<Integer> shards = new ArrayList<>(2);
    shards.add(Objects.requireNonNull(topology.shardOf(hash)).id());
    for (ClusterMap.Split split : topology.map().splits()) {
      if (hash >= split.firstHash() && hash <= split.lastHash()) {
        shards.add(split.child());
      }
    }
    return shards;
  }

  private void send(
      int shard,
      List<Subject> subjects,
      Map<Subject, SortedMap<Integer, List<Debt>>> bySubject,
      long asOfMillis,
      boolean isResend) {
    var message = new Sent();
    message.atMillis = store.nowMillis();
    message.isResend = isResend;
    List<Ends> ends = new ArrayList<>();
    for (Subject subject : subjects) {
      SortedMap<Integer, List<Debt>> parts = Objects.requireNonNull(bySubject.get(subject));
      ends.add(
          new Ends(
              subject.batch,
              subject.end,
              parts.keySet().stream().mapToLong(part -> part).toArray()));
      message.debts.add(parts.values().stream().flatMap(List::stream).toList());
    }
    long id = platform.random().nextLong();
    sent.put(id, message);
    ClusterMap.Shard listed = policies.get().topology().shard(shard);
    var tell = new BatchMessage.Tell(shard, store.shard(), id, asOfMillis, ends);
    for (int node : listed == null ? List.<Integer>of() : listed.replicas()) {
      platform.network().send(node, tell);
    }
  }

  void receive(BatchMessage.Counted answer) {
    Sent message = sent.get(answer.id());
    if (message == null) {
      return;
    }
    List<Debt> counted = new ArrayList<>();
    answer.places().forEach(place -> counted.addAll(message.debts.set(place, List.of())));
    if (message.debts.stream().allMatch(List::isEmpty)) {
      sent.remove(answer.id());
    }
    if (message.isResend) {
      resendAtMillis = Long.MIN_VALUE;
    }
    clear(counted);
  }

  private void clear(List<Debt> counted) {
    if (counted.isEmpty()) {
      return;
    }
    reads.find(
        counted.stream().mapToLong(Debt::sequence).toArray(),
        found -> {
          for (Debt debt : counted) {
            JobRef part = proposals.current(found.get(debt.sequence));
            // Once the range is given away, its last copy may be under way.
            if (part != null && part.facts().owed() == debt.owed && hashRange.serves(part.hash())) {
              unanswered.remove(debt.sequence);
              if (!holds.keeps(debt.sequence, debt.isRedriven)) {
                transitions.clearDebt(part);
              }
            }
          }
        });
  }
}
