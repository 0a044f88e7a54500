package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.BatchMessage.Question;
import io.tidewater.log.batch.BatchMessage.Seen;
import io.tidewater.log.batch.ShardMail;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.store.IdMatches;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/** Runs the {@link RollCall}s of the batches on this shard, and carries their questions. */
final class RollCalls {
  /** Beyond this, words are dropped and repeated, and final jobs wait for their turn. */
  private static final int CALLS_MAX = 4_096;

  /** Questions take memory by their parts, so none is added while so many are open. */
  private static final int OPEN_PARTS_MAX = 65_536;

  private static final int STEPS_PER_READ = 1_024;

  /** After this long a question makes way, if need be, for those that other shards can answer. */
  private static final long PATIENCE_MILLIS = 2_000;

  private final RollCall.Shard shard;
  private final int id;
  private final HashRange hashRange;
  private final Confirmations confirmations;
  private final ShardMail mail;
  private final Clock clock;
  private final Map<BatchHandle, RollCall> calls = new LinkedHashMap<>();
  private final Map<Long, RollCall> byQuestion = new LinkedHashMap<>();
  private final SequencedSet<RollCall> ready = new LinkedHashSet<>();
  private final List<RollCall> awaitingMend = new ArrayList<>();
  private long openParts;
  private long resendAtMillis = Long.MIN_VALUE;
  private boolean reading;

  RollCalls(
      RollCall.Shard shard,
      int id,
      HashRange hashRange,
      Confirmations confirmations,
      ShardMail mail,
      Clock clock) {
    this.shard = shard;
    this.id = id;
    this.hashRange = hashRange;
    this.confirmations = confirmations;
    this.mail = mail;
    this.clock = clock;
  }

  void hear(Word word) {
    BatchHandle batch = word.ends().batch();
    if (calls.containsKey(batch) || room() > 0) {
      begin(batch).hear(word);
    }
  }

  /** For how many more batches. */
  int room() {
    return CALLS_MAX - calls.size();
  }

  /** A call that is under way looks at its job again before it ends. */
  RollCall begin(BatchHandle batch) {
    RollCall call = calls.get(batch);
    if (call == null) {
      call = new RollCall(batch, shard);
      calls.put(batch, call);
      ready.add(call);
    }
    return call;
  }

  void receive(BatchMessage.Answer answer) {
    for (Seen part : answer.parts()) {
      RollCall call = byQuestion.get(part.question());
      if (call != null) {
        OpenQuestion question = Objects.requireNonNull(call.question());
        question.hear(part);
        if (question.isAnswered()) {
          close(question);
          ready.add(call);
        }
      }
    }
  }

  private void close(OpenQuestion question) {
    byQuestion.remove(question.number);
    openParts -= question.size();
  }

  void flush() {
    if (reading || ready.isEmpty() || openParts >= OPEN_PARTS_MAX || !shard.records().mayChange()) {
      return;
    }
    List<RollCall> taken = ready.stream().limit(STEPS_PER_READ).toList();
    reading = true;
    shard
        .records()
        .search(
            taken.stream().map(call -> call.batch).toList(),
            matches -> {
              reading = false;
              List<Word> counted = new ArrayList<>();
              List<RollCall> asking = new ArrayList<>();
              for (int i = 0; i < taken.size() && openParts < OPEN_PARTS_MAX; i++) {
                if (step(taken.get(i), matches, counted)) {
                  asking.add(taken.get(i));
                }
              }
              confirmations.afterCommit(counted);
              send(asking);
              if (!ready.isEmpty()) {
                shard.platform().background().flushWithin(0);
              }
            });
  }

  /** Returns whether it has a new question. */
  private boolean step(RollCall call, IdMatches matches, List<Word> counted) {
    ready.remove(call);
    if (!hashRange.serves(call.batch.hash())) {
      calls.remove(call.batch);
      return false;
    }
    if (!shard.records().canTell(call.batch, matches)) {
      awaitingMend.add(call);
      return false;
    }
    call.step(shard.records().find(call.batch, matches), counted, clock.wallMillis());
    OpenQuestion question = call.question();
    if (question == null) {
      calls.remove(call.batch);
      return false;
    }
    byQuestion.put(question.number, call);
    openParts += question.size();
    return true;
  }

  private void send(List<RollCall> asking) {
    Map<Integer, List<Question>> byShard = new TreeMap<>();
    for (RollCall call : asking) {
      OpenQuestion question = Objects.requireNonNull(call.question());
      String handle = call.batch.toString();
      Map<Integer, LongArrayList> parts = new TreeMap<>();
      question
          .unanswered()
          .forEach(part ->
              mail.forEachShardOf(
                  JobKey.hashOf(PartId.of(handle, (int) part)),
                  to -> parts.computeIfAbsent(to, _ -> new LongArrayList()).addLong(part)));
      parts.forEach((to, own) ->
          byShard
              .computeIfAbsent(to, _ -> new ArrayList<>())
              .add(new Question(question.number, call.batch, own.toLongArray())));
    }
    byShard.forEach((to, questions) -> mail.send(new BatchMessage.Ask(to, id, questions)));
  }

  /** Returns whether it has given any call up, whose final job may then need another. */
  boolean tick() {
    long now = clock.monotonicMillis();
    if (now < resendAtMillis) {
      return false;
    }
    resendAtMillis = now + Teller.RESEND_MILLIS;
    ready.addAll(awaitingMend);
    awaitingMend.clear();

    boolean isCrowded = room() <= 0 || openParts >= OPEN_PARTS_MAX;
    boolean hasGivenUp = false;
    List<RollCall> unanswered = new ArrayList<>();
    for (RollCall call : List.copyOf(byQuestion.values())) {
      OpenQuestion question = Objects.requireNonNull(call.question());
      long waitedMillis = now - question.askedAtMillis;
      if (isCrowded && waitedMillis >= PATIENCE_MILLIS) {
        close(question);
        calls.remove(call.batch);
        hasGivenUp = true;
      } else if (waitedMillis >= Teller.RESEND_MILLIS / 2) {
        unanswered.add(call);
      }
    }
    send(unanswered);
    return hasGivenUp;
  }
}
