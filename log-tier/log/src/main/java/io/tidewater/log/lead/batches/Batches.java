package io.tidewater.log.lead.batches;

import io.tidewater.consensus.Group;
import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.ShardMail;
import io.tidewater.log.batch.Teller;
import io.tidewater.log.lead.Calls.Call;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Lookups;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.Transitions;
import io.tidewater.log.store.ShardStore;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.batch.PartEnd;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A leader's side of the batches whose final jobs it has, and of other shards' roll calls. */
public final class Batches {
  private final Transitions transitions;
  private final Teller teller;
  private final BatchCounts counts;
  private final RollCalls calls;
  private final CallFinder finder;
  private final RollAnswers answers;
  private final Recoveries recoveries;

  public Batches(
      Group group,
      ShardStore store,
      Proposals proposals,
      Transitions transitions,
      HashRange hashRange,
      Lookups lookups,
      Teller teller,
      BooleanSupplier isOnlyCopy,
      Consumer<LongConsumer> untilCopied,
      Clock clock) {
    this.transitions = transitions;
    this.teller = teller;
    Platform platform = store.storage().platform();
    var mail = new ShardMail(platform, () -> transitions.policies().topology());
    var records = new BatchRecords(store, proposals, transitions, hashRange, isOnlyCopy);
    var confirmations = new Confirmations(proposals, untilCopied, platform.network());
    counts = new BatchCounts(records, proposals, lookups, confirmations, clock);
    var shared = new RollCall.Shard(records, proposals, transitions, platform);
    calls = new RollCalls(shared, store.shard(), hashRange, confirmations, mail, clock);
    finder =
        new CallFinder(store, proposals, hashRange, calls, transitions.finalJobs().toCall(), clock);
    answers = new RollAnswers(store, proposals, hashRange, isOnlyCopy, platform);
    recoveries = new Recoveries(store.shard(), group, proposals, mail, clock);
  }

  public void receive(int from, BatchMessage message) {
    switch (message) {
      case BatchMessage.Tell tell -> receiveWords(from, tell);
      case BatchMessage.Counted counted -> teller.receive(counted);
      case BatchMessage.Ask ask -> answers.receive(from, ask);
      case BatchMessage.Answer answer -> calls.receive(answer);
      case BatchMessage.LossAccepted loss -> recoveries.receive(loss);
    }
  }

  private void receiveWords(int from, BatchMessage.Tell tell) {
    boolean callsRoll = transitions.finalJobs().callsRoll();
    List<Word> toCount = new ArrayList<>();
    for (int place = 0; place < tell.ends().size(); place++) {
      var word = new Word(from, tell, place);
      if (callsRoll && word.ends().end() != PartEnd.COMPLETED) {
        calls.hear(word);
      } else {
        toCount.add(word);
      }
    }
    counts.receive(toCount);
  }

  public void lookUp(Call call, ShardRequest.FindBatch request) {
    counts.lookUp(call, request);
  }

  public void close(Call call, ShardRequest.CloseBatch request) {
    counts.close(call, request);
  }

  /** Only while the cluster is open, like {@link #flush}. */
  public void tick() {
    teller.tick();
    if (transitions.finalJobs().callsRoll()) {
      recoveries.tick(transitions.policies().mirroring() != null);
      if (calls.tick()) {
        finder.walkAgain();
      }
      finder.tick();
    }
  }

  public void flush() {
    counts.flush();
    finder.flush();
    calls.flush();
    answers.flush();
  }
}
