package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.SequenceBits;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note.EndsOwed;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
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
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells batches of the ends that their parts' statuses owe. Such a part's record stays until the
 * batch has confirmed it. So a debt goes wherever a job would, and memory has only a bit for it.
 * One that a standby cluster still needs stays longer, but without its payload.
 */
public final class PartDebts {
  private static final int DEBTS_PER_ROUND = 4_096;

  /** Between two questions about the debts that stay for a standby, unless the last freed some. */
  private static final long ASK_MILLIS = 2_000;

  /** To drop no more than this is not worth a new record. */
  private static final int KEPT_PAYLOAD_BYTES_MAX = 128;

  /** Why debts are read. */
  private enum Purpose {
    TELL,
    TELL_AGAIN,
    /** No end is told, as an old death would count anew against a redriven final job. */
    ASK_IF_COPIED
  }

  /** One record's debt, as it was read. */
  private record Debt(
      long sequence, PartEnd owed, int part, long beganAt, long originMillis, boolean isBulky) {}

  /** See {@link BatchMessage.Counted}. */
  private record Counted(Debt debt, @Nullable BatchHandle batch, long keepBeforeMillis) {}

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

  /** These are counted, but a standby lacks the count. */
  private final SequenceBits uncopied = new SequenceBits();

  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final List<Counted> counted = new ArrayList<>();
  private long listedBelow;
  private long lastAsOfMillis;
  private long roundAtMillis = Long.MIN_VALUE;
  private long resendAtMillis = Long.MIN_VALUE;
  private long askAtMillis = Long.MIN_VALUE;
  private boolean reading;

  public PartDebts(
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

  public void tick() {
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

  public void flush() {
    if (!counted.isEmpty()) {
      clear(List.copyOf(counted));
      counted.clear();
    }
    if (reading || (proposals.newDebts.isEmpty() && unanswered.isEmpty() && uncopied.isEmpty())) {
      return;
    }
    long now = store.nowMillis();
    boolean isFree = now < roundAtMillis || proposals.newDebts.isEmpty();
    if (!unanswered.isEmpty() && now >= resendAtMillis && isFree) {
      resendAtMillis = now + Teller.RESEND_MILLIS;
      read(unanswered.nextInTurn(DEBTS_PER_ROUND), Purpose.TELL_AGAIN);
    } else if (!uncopied.isEmpty() && now >= askAtMillis && isFree) {
      askAtMillis = now + ASK_MILLIS;
      read(uncopied.nextInTurn(DEBTS_PER_ROUND), Purpose.ASK_IF_COPIED);
    } else if (!proposals.newDebts.isEmpty() && now >= roundAtMillis) {
      roundAtMillis = now + Teller.ROUND_MILLIS;
      read(proposals.newDebts.take(DEBTS_PER_ROUND), Purpose.TELL);
    }
  }

  /** Only a part's record has its ID, which names its batch. */
  private void read(long[] sequences, Purpose purpose) {
    reading = true;
    LongStream.of(sequences).forEach(this::stopWaitingFor);
    reads.find(
        sequences,
        found -> {
          List<JobRef> owing = new ArrayList<>();
          long bytes = 0;
          for (long sequence : sequences) {
            JobRef job = found.get(sequence);
            if (job == null
                || job.facts().owed() == null
                || (purpose == Purpose.ASK_IF_COPIED && proposals.newDebts.contains(sequence))) {
              continue;
            }
            if (!hashRange.serves(job.hash())) {
              // An accepted loss may bring its range back. Else it is soon removed.
              unanswered.add(sequence);
            } else if (bytes < store.storage().fileBytesMax() / 8) {
              owing.add(job);
              bytes += job.length();
            } else {
              waitingTo(purpose).add(sequence);
            }
          }
          reads.load(owing, loaded -> findNamesakes(owing, loaded, purpose));
        });
  }

  private SequenceBits waitingTo(Purpose purpose) {
    return switch (purpose) {
      case TELL -> proposals.newDebts;
      case TELL_AGAIN -> unanswered;
      case ASK_IF_COPIED -> uncopied;
    };
  }

  private void stopWaitingFor(long sequence) {
    unanswered.remove(sequence);
    uncopied.remove(sequence);
  }

  /**
   * A part that did not complete may have been redriven or enqueued again, and be pending. A batch
   * asks about that, but at cluster format 7 it must be told.
   */
  private void findNamesakes(List<JobRef> owing, Map<Long, Job> loaded, Purpose purpose) {
    if (transitions.finalJobs().callsRoll()) {
      reading = false;
      tell(sort(owing, loaded, null), 0, purpose);
      return;
    }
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
            tell(bySubject, 0, purpose);
          } else {
            // No two such rounds have one time, since that is what orders them.
            long asOfMillis = Math.max(lastAsOfMillis + 1, clock.wallMillis());
            lastAsOfMillis = asOfMillis;
            // Unlike a completion, what they say may have changed under a later leader.
            proposals.afterCommit(() -> tell(bySubject, asOfMillis, purpose));
          }
        });
  }

  private Map<Subject, List<Debt>> sort(
      List<JobRef> owing, Map<Long, Job> loaded, @Nullable IdMatches matches) {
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
          record == null || matches == null || owed == PartEnd.COMPLETED
              ? owed
              : endOfFailed(owed, record, matches);
      var debt =
          record == null
              ? new Debt(part.sequence(), owed, 0, part.sequence(), 0, false)
              : new Debt(
                  part.sequence(),
                  owed,
                  id == null ? 0 : id.part(),
                  Beginnings.numberOf(record, part.sequence()),
                  record.originMillis(),
                  record.payload().length > KEPT_PAYLOAD_BYTES_MAX || !record.headers().isEmpty());
      if (id == null || end == null) {
        // There is nobody to tell, or nothing.
        counted.add(new Counted(debt, null, 0));
      } else {
        bySubject.computeIfAbsent(new Subject(id.batch(), end), _ -> new ArrayList<>()).add(debt);
      }
    }
    return bySubject;
  }

  /** Null if a later job with its ID has ended since, and so has a debt of its own. */
  private @Nullable PartEnd endOfFailed(PartEnd owed, Job record, IdMatches matches) {
    ScopedId id = ScopedId.of(record.queue(), record.id());
    if (proposals.withId(id, matches.withUnreadable(id)).stream().anyMatch(JobRef::isUnfinished)) {
      return PartEnd.PENDING;
    }
    return owed == PartEnd.PENDING ? null : owed;
  }

  private void tell(Map<Subject, List<Debt>> bySubject, long asOfMillis, Purpose purpose) {
    rounds.add(new Round(store.nowMillis(), bySubject));
    List<Teller.Item> items = new ArrayList<>();
    bySubject.forEach((subject, debts) -> {
      boolean asks = purpose == Purpose.ASK_IF_COPIED;
      long[] parts = asks ? new long[0] : debts.stream().mapToLong(Debt::part).sorted().toArray();
      LongConsumer confirmed =
          keepBeforeMillis -> {
            if (bySubject.remove(subject) != null && purpose == Purpose.TELL_AGAIN) {
              resendAtMillis = Long.MIN_VALUE;
            }
            if (asks && debts.stream().anyMatch(debt -> debt.originMillis >= keepBeforeMillis)) {
              askAtMillis = Long.MIN_VALUE;
            }
            debts.forEach(debt -> counted.add(new Counted(debt, subject.batch, keepBeforeMillis)));
          };
      var ends =
          new BatchMessage.Ends(subject.batch, asks ? PartEnd.COMPLETED : subject.end, parts);
      items.add(new Teller.Item(ends, confirmed));
    });
    items.sort(Comparator.comparing(item -> item.ends().end() != PartEnd.PENDING));
    teller.tell(items, asOfMillis);
  }

  private void clear(List<Counted> answers) {
    reads.find(
        answers.stream().mapToLong(each -> each.debt.sequence).distinct().toArray(),
        found -> {
          for (Counted answer : answers) {
            Debt debt = answer.debt;
            JobRef part = proposals.current(found.get(debt.sequence));
            // Once the range is given away, its last copy may be under way.
            if (part == null
                || part.facts().owed() != debt.owed
                || !hashRange.serves(part.hash())) {
              continue;
            }
            stopWaitingFor(debt.sequence);
            if (holds.keeps(debt.sequence, debt.beganAt)) {
              continue;
            }
            if (answer.batch == null || debt.originMillis >= answer.keepBeforeMillis) {
              transitions.clearDebt(part);
            } else if (!tryDropPayload(part, answer.batch, debt)) {
              uncopied.add(debt.sequence);
            }
          }
        });
  }

  /** Replaces a part that has gone by a record with only its ID and its debt. */
  private boolean tryDropPayload(JobRef part, BatchHandle batch, Debt debt) {
    if (!debt.isBulky || !(part.state() instanceof Owing)) {
      return false;
    }
    String id = PartId.of(batch.toString(), debt.part);
    long at = debt.originMillis;
    Job bare = new Job(id, part.name().queue(), part.name().type(), at, at, Map.of(), new byte[0]);
    if (!canAdd(bare)) {
      return false;
    }
    // This comes first, as the two may fall into different entries.
    transitions.addDebt(bare, debt.owed);
    transitions.discard(part);
    return true;
  }

  /** Gives each of these completed parts a record with its debt, or none of them. */
  boolean tryTakeOver(EndsOwed.Parts completed) {
    List<Job> parts = completed.asJobs();
    if (!parts.stream().allMatch(this::canAdd)) {
      return false;
    }
    parts.forEach(part -> transitions.addDebt(part, PartEnd.COMPLETED));
    return true;
  }

  /** Of the records that are not yet applied, only the latest with an ID is found by that. */
  private boolean canAdd(Job bare) {
    return hashRange.serves(JobKey.hashOf(bare.id()))
        && proposals.addedWithId(bare.queue(), bare.id()) == null;
  }
}
