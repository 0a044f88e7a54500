package io.tidewater.log.lead;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.Beginnings;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells batches of the ends that their parts' statuses owe. Such a part's record stays until the
 * batch has confirmed it. So a debt goes wherever a job would, and memory has only a bit for it.
 */
final class PartDebts {
  private static final int DEBTS_PER_ROUND = 4_096;

  /** One record's debt, as it was read. */
  private record Debt(long sequence, PartEnd owed, int part, long beganAt) {}

  private record Subject(BatchHandle batch, PartEnd end) {}

  /** Debts that were told together, until they are confirmed. */
  private record Round(long atMillis, Map<Subject, List<Debt>> left) {}

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final Transitions transitions;
  private final HashRange hashRange;
  private final EndHolds holds;
  private final Teller teller;
  private final Clock clock;

  /** These go one round at a time, so that those of a silent shard do not hold up new ones. */
  private final SequenceBits unanswered = new SequenceBits();

  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final List<Debt> counted = new ArrayList<>();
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
      EndHolds holds,
      Teller teller,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.transitions = transitions;
    this.hashRange = hashRange;
    this.holds = holds;
    this.teller = teller;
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
    while (!rounds.isEmpty()
        && store.nowMillis() - rounds.element().atMillis >= Teller.RESEND_MILLIS) {
      rounds
          .remove()
          .left
          .values()
          .forEach(debts -> debts.forEach(debt -> unanswered.add(debt.sequence)));
    }
    LongStream.of(holds.released(DEBTS_PER_ROUND)).forEach(unanswered::add);
  }

  void flush() {
    if (!counted.isEmpty()) {
      clear(List.copyOf(counted));
      counted.clear();
    }
    if (reading || (proposals.newDebts.isEmpty() && unanswered.isEmpty())) {
      return;
    }
    long now = store.nowMillis();
    if (!unanswered.isEmpty()
        && now >= resendAtMillis
        && (now < roundAtMillis || proposals.newDebts.isEmpty())) {
      resendAtMillis = now + Teller.RESEND_MILLIS;
      read(unanswered.nextInTurn(DEBTS_PER_ROUND), /* isResend= */ true);
    } else if (!proposals.newDebts.isEmpty() && now >= roundAtMillis) {
      roundAtMillis = now + Teller.ROUND_MILLIS;
      read(proposals.newDebts.take(DEBTS_PER_ROUND), /* isResend= */ false);
    }
  }

  /** Only a part's record has its ID, which names its batch. */
  private void read(long[] sequences, boolean isResend) {
    reading = true;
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
              // An accepted loss may bring its range back. Else it is soon removed.
              unanswered.add(sequence);
            } else if (bytes < store.storage().fileBytesMax() / 8) {
              owing.add(job);
              bytes += job.length();
            } else {
              (isResend ? unanswered : proposals.newDebts).add(sequence);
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
          Map<Subject, List<Debt>> bySubject = sort(owing, loaded, matches);
          if (failed.isEmpty()) {
            tell(bySubject, 0, isResend);
          } else {
            // No two such rounds have one time, since that is what orders them.
            long asOfMillis = Math.max(lastAsOfMillis + 1, clock.wallMillis());
            lastAsOfMillis = asOfMillis;
            // Unlike a completion, what they say may have changed under a later leader.
            proposals.afterCommit(() -> tell(bySubject, asOfMillis, isResend));
          }
        });
  }

  private Map<Subject, List<Debt>> sort(
      List<JobRef> owing, Map<Long, Job> loaded, IdMatches matches) {
    Map<Subject, List<Debt>> bySubject = new LinkedHashMap<>();
    Map<String, BatchHandle> handles = new HashMap<>();
    for (JobRef part : owing) {
      Job record = loaded.get(part.sequence());
      if (record == null && !store.isRuined(part.sequence())) {
        unanswered.add(part.sequence());
        continue;
      }
      PartEnd owed = Objects.requireNonNull(part.facts().owed());
      PartId id =
          record == null
              ? null
              : PartId.parse(
                  record.id(), text -> handles.computeIfAbsent(text, BatchHandle::parse));
      PartEnd end =
          record == null || owed == PartEnd.COMPLETED ? owed : endOfFailed(owed, record, matches);
      var debt =
          new Debt(
              part.sequence(),
              owed,
              id == null ? 0 : id.part(),
              record == null ? part.sequence() : Beginnings.numberOf(record, part.sequence()));
      if (id == null || end == null) {
        // There is nobody to tell, or nothing.
        counted.add(debt);
      } else {
        bySubject.computeIfAbsent(new Subject(id.batch(), end), _ -> new ArrayList<>()).add(debt);
      }
    }
    return bySubject;
  }

  /** Null if a later job with its ID has ended since, and so has a debt of its own. */
  private @Nullable PartEnd endOfFailed(PartEnd owed, Job record, IdMatches matches) {
    ScopedId id = ScopedId.of(record.queue(), record.id());
    if (proposals.withId(id, matches.of(id)).stream().anyMatch(JobRef::isUnfinished)) {
      return PartEnd.PENDING;
    }
    return owed == PartEnd.PENDING ? null : owed;
  }

  private void tell(Map<Subject, List<Debt>> bySubject, long asOfMillis, boolean isResend) {
    rounds.add(new Round(store.nowMillis(), bySubject));
    List<Teller.Item> items = new ArrayList<>();
    bySubject.forEach((subject, debts) -> {
      long[] parts = debts.stream().mapToLong(Debt::part).sorted().toArray();
      Runnable confirmed =
          () -> {
            if (bySubject.remove(subject) != null) {
              counted.addAll(debts);
              resendAtMillis = isResend ? Long.MIN_VALUE : resendAtMillis;
            }
          };
      items.add(
          new Teller.Item(new BatchMessage.Ends(subject.batch, subject.end, parts), confirmed));
    });
    items.sort(Comparator.comparing(item -> item.ends().end() != PartEnd.PENDING));
    teller.tell(items, asOfMillis);
  }

  private void clear(List<Debt> debts) {
    reads.find(
        debts.stream().mapToLong(Debt::sequence).toArray(),
        found -> {
          for (Debt debt : debts) {
            JobRef part = proposals.current(found.get(debt.sequence));
            // Once the range is given away, its last copy may be under way.
            if (part != null && part.facts().owed() == debt.owed && hashRange.serves(part.hash())) {
              unanswered.remove(debt.sequence);
              if (!holds.keeps(debt.sequence, debt.beganAt)) {
                transitions.clearDebt(part);
              }
            }
          }
        });
  }
}
