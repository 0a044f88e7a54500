package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.PartBits;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.CurrentJob;
import io.tidewater.log.lead.Lookups;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.batches.BatchRecords.Found;
import io.tidewater.log.store.IdMatches;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.BatchState;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Serves the batches whose final jobs are on this shard: counts completions, and closes them. */
final class BatchCounts {
  /** Their senders repeat the rest. */
  private static final int WAITING_MAX = 256;

  private static final int BATCHES_PER_READ = 4_096;

  private final BatchRecords records;
  private final Proposals proposals;
  private final Lookups lookups;
  private final Confirmations confirmations;
  private final Clock clock;
  private final ArrayDeque<List<Word>> waiting = new ArrayDeque<>();
  private boolean reading;

  BatchCounts(
      BatchRecords records,
      Proposals proposals,
      Lookups lookups,
      Confirmations confirmations,
      Clock clock) {
    this.records = records;
    this.proposals = proposals;
    this.lookups = lookups;
    this.confirmations = confirmations;
    this.clock = clock;
  }

  /** Those of one message. */
  void receive(List<Word> words) {
    if (waiting.size() < WAITING_MAX && !words.isEmpty()) {
      waiting.add(words);
    }
  }

  void flush() {
    if (reading || waiting.isEmpty() || !records.mayChange()) {
      return;
    }
    Map<BatchHandle, List<Word>> byBatch = new LinkedHashMap<>();
    while (!waiting.isEmpty() && byBatch.size() < BATCHES_PER_READ) {
      for (Word word : waiting.remove()) {
        byBatch.computeIfAbsent(word.ends().batch(), _ -> new ArrayList<>()).add(word);
      }
    }

    reading = true;
    records.search(
        byBatch.keySet(),
        matches -> {
          reading = false;
          List<Word> counted = new ArrayList<>();
          byBatch.forEach((batch, words) -> count(batch, words, matches, counted));
          confirmations.afterCommit(counted);
        });
  }

  private void count(BatchHandle batch, List<Word> words, IdMatches matches, List<Word> counted) {
    if (!records.canTell(batch, matches)) {
      return;
    }
    Found found = records.find(batch, matches);
    if (found == null
        || found.state().isReleased()
        || words.stream().allMatch(word -> word.ends().parts().length == 0)) {
      counted.addAll(words);
      return;
    }

    PartBits bits = records.bitsOf(found);
    BatchState state = found.state();
    for (Word word : words) {
      PartEnd end = word.ends().end();
      BatchState next =
          end == PartEnd.COMPLETED
              ? state
              : FormatSevenFailures.after(word, state, clock.wallMillis());
      if (next != null) {
        state = next;
        for (long part : word.ends().parts()) {
          bits.set((int) part, end);
        }
        counted.add(word);
      }
    }
    records.propose(found, state, bits, state.progress().parts());
  }

  void lookUp(Call call, ShardRequest.FindBatch request) {
    serve(
        call,
        request.batch(),
        found ->
            lookups.replyWithJobs(
                call, List.of(new CurrentJob(found.job(), found.job())), found.id(), new byte[0]));
  }

  void close(Call call, ShardRequest.CloseBatch request) {
    String problem = Awaits.checkLateCount(request.parts());
    if (problem != null) {
      call.reply(new Refusal.Rejected(call.id(), "invalid", problem));
      return;
    }
    serve(
        call,
        request.batch(),
        found -> {
          int known = found.state().progress().parts();
          if (known == Awaits.OPEN) {
            records.propose(found, found.state(), records.bitsOf(found), request.parts());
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
    records.search(
        List.of(batch),
        matches -> {
          Found found = records.find(batch, matches);
          if (!records.canTell(batch, matches)) {
            call.redirect();
          } else if (found != null) {
            action.accept(found);
          } else {
            lookups.reply(call, List.of(), new byte[0]);
          }
        });
  }
}
