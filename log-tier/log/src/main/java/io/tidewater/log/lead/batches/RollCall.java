package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage.Seen;
import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.lead.batches.BatchRecords.Found;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.Tenants;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.CallMarks;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One batch's questions to its parts' shards, and what it does with the answers. Only these change
 * its failures, and it has one question open at a time, so no answer overtakes a later one.
 */
final class RollCall {
  /** Their senders repeat the rest. */
  private static final int WORDS_MAX = 256;

  private static final int PARTS_PER_PROMPT = 4_096;

  /** Parts that are sent again after a recovery have this long to come. */
  private static final long MISSING_MILLIS = 300_000;

  /** What a shard's roll calls share. */
  record Shard(
      BatchRecords records, Proposals proposals, Transitions transitions, Platform platform) {}

  final BatchHandle batch;
  private final Shard shard;
  private final ArrayDeque<Word> words = new ArrayDeque<>();
  private @Nullable OpenQuestion question;
  private @Nullable Pass pass;

  RollCall(BatchHandle batch, Shard shard) {
    this.batch = batch;
    this.shard = shard;
  }

  void hear(Word word) {
    if (words.size() < WORDS_MAX) {
      words.add(word);
    }
  }

  @Nullable OpenQuestion question() {
    return question;
  }

  /**
   * Counts the answers, if it has asked, and then asks the next question. With none it has ended.
   *
   * @param counted gets the words that may be confirmed
   */
  void step(@Nullable Found found, List<Word> counted, long nowMillis) {
    OpenQuestion answered = question;
    question = null;
    counted.addAll(answered == null ? List.of() : answered.words);
    if (found == null || found.state().isReleased()) {
      counted.addAll(words);
      return;
    }

    PartBits bits = shard.records.bitsOf(found);
    if (answered != null) {
      BatchState state = count(answered, found, bits, nowMillis);
      shard.records.propose(found, state, bits, state.progress().parts());
    }
    if (words.isEmpty()) {
      advance(found.job(), bits, nowMillis);
    } else {
      askAboutWords();
    }
  }

  private BatchState count(OpenQuestion answered, Found found, PartBits bits, long nowMillis) {
    BatchState state = found.state();
    boolean isPrompted = !answered.words.isEmpty();
    long failedAsOf = state.failedAsOfMillis();
    boolean isPurged = false;
    for (Seen seen : answered.answers()) {
      PartEnd before = bits.endOf(seen.part());
      PartEnd end = seen.end();
      if (end != null
          && before != PartEnd.COMPLETED
          && (seen.isFirm() || before == PartEnd.PENDING)) {
        bits.set(seen.part(), end);
        if (end == PartEnd.DEAD || end == PartEnd.CANCELLED) {
          // A cancellation has only the time at which its part was enqueued.
          boolean hasJustFailed = isPrompted && before == PartEnd.PENDING;
          failedAsOf = Math.max(failedAsOf, hasJustFailed ? state.failedAsOfMillis() + 1 : 0);
          failedAsOf = Math.max(failedAsOf, seen.failedAtMillis());
          boolean isNews = before != end || state.marks().purgedAtMillis() == 0;
          isPurged |= isNews && seen.purge() != null && selects(seen.purge(), found);
        }
      }
      if (pass != null && !isPrompted) {
        pass.note(seen, bits.endOf(seen.part()));
      }
    }
    state = state.heardAsOf(failedAsOf, state.revivedAsOfMillis());
    return isPurged ? state.with(state.marks().purgedAt(nowMillis)) : state;
  }

  private static boolean selects(Selection purge, Found found) {
    JobRef job = found.job();
    PartId asPart = PartId.parse(found.id());
    return job.isUnfinished()
        && (purge.queue().isEmpty() || purge.queue().equals(job.name().queue()))
        && (purge.type().isEmpty() || purge.type().equals(job.name().type()))
        && (purge.tenant() == null || Tenants.numberOf(purge.tenant()) == job.tenant())
        && (purge.batch() == null || (asPart != null && asPart.batch().equals(purge.batch())))
        && (purge.keys().isEmpty() || purge.keys().contains(job.key()))
        && job.enqueuedAtMillis() >= purge.earliestMillis()
        && job.enqueuedAtMillis() < purge.toMillis();
  }

  private void askAboutWords() {
    List<Word> taken = new ArrayList<>();
    for (int parts = 0; !words.isEmpty() && parts < PARTS_PER_PROMPT; ) {
      taken.add(words.remove());
      parts += taken.getLast().ends().parts().length;
    }
    // Once these are confirmed, a part may have run and failed again and left no trace of that.
    pass = pass != null && pass.need == CallNeed.CATCH_UP ? pass : null;
    ask(
        taken.stream()
            .flatMapToLong(word -> LongStream.of(word.ends().parts()))
            .sorted()
            .distinct()
            .toArray(),
        taken);
  }

  private void ask(long[] parts, List<Word> prompts) {
    Platform platform = shard.platform;
    question =
        new OpenQuestion(
            platform.random().nextLong(), parts, prompts, platform.clock().monotonicMillis());
  }

  /** Asks the next page of the pass that the job needs, or acts on one that has ended. */
  private void advance(JobRef asFound, PartBits bits, long nowMillis) {
    Note.Recovered recovered = shard.proposals.notes().recovered();
    for (boolean goesOn = true; goesOn; ) {
      JobRef job = Objects.requireNonNull(shard.proposals.current(asFound));
      BatchState state = Objects.requireNonNull(job.facts().state());
      CallNeed need = CallNeed.of(job, recovered, nowMillis);
      if (need == CallNeed.NONE || need == CallNeed.LATER) {
        return;
      }
      if (pass == null || !pass.serves(need, job, state.progress())) {
        pass = new Pass(need, job, state.progress(), recovered.atMillis(), null);
      }
      long[] page = pass.nextPage(bits);
      if (page.length > 0) {
        ask(page, List.of());
        return;
      }
      Pass ended = pass;
      pass = null;
      shard.proposals.beginChangeOf(job);
      goesOn = conclude(ended, job, state, nowMillis);
    }
  }

  /** Returns whether another pass may follow at once. */
  private boolean conclude(Pass ended, JobRef job, BatchState state, long nowMillis) {
    if (ended.need == CallNeed.CATCH_UP) {
      CallMarks marks = shard.transitions.finalJobs().marksWithLoss(job, state);
      store(job, state.with(marks.calledAsOf(ended.recoveredAtMillis)));
      return true;
    }
    if (ended.need == CallNeed.FIND_MISSING) {
      concludeSearch(ended, job, state, nowMillis);
      return false;
    }
    if (ended.repeatsEarlier()) {
      endWait(job, state);
      return false;
    }
    pass = new Pass(ended.need, job, state.progress(), ended.recoveredAtMillis, ended);
    return true;
  }

  private void concludeSearch(Pass ended, JobRef job, BatchState state, long nowMillis) {
    CallMarks marks = state.marks();
    if (!ended.foundOnlyMissing()) {
      store(job, state.with(marks.missingSince(0)));
    } else if (marks.loss() == CallMarks.Loss.WAIVED) {
      if (CallNeed.toEndWait(job, state, nowMillis) == CallNeed.CHECK_FAILED) {
        endWait(job, state);
      }
    } else if (marks.missingSinceMillis() == 0) {
      store(job, state.with(marks.missingSince(nowMillis)));
    } else if (nowMillis - marks.missingSinceMillis() >= MISSING_MILLIS) {
      String error =
          "a recovery has left no trace of parts "
              + ended.nameMissing()
              + "; send them again, or redrive this letter by its key to run it without them";
      endWait(job, state.with(marks.with(CallMarks.Loss.DECLARED)), error);
    }
  }

  private void store(JobRef job, BatchState state) {
    shard.transitions.count(job, job.facts().with(state, job.facts().blocks()));
  }

  private void endWait(JobRef job, BatchState state) {
    CallMarks marks = state.marks();
    if (marks.purgedAtMillis() != 0) {
      endWait(job, state, "a purge cancelled its parts, and stopped before it came to this job");
    } else if (CallNeed.diesOfFailures(state)) {
      endWait(job, state.with(marks.diedOfFailuresThrough(state.failedAsOfMillis())), null);
    } else {
      endWait(job, state, null);
    }
  }

  private void endWait(JobRef job, BatchState state, @Nullable String objection) {
    shard.transitions.endWait(job, job.facts().with(state, job.facts().blocks()), objection);
  }
}
