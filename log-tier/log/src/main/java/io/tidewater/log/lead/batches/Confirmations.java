package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.lead.Proposals;
import io.tidewater.platform.Network;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Tells parts' shards that their words are in the log, once they are. */
record Confirmations(Proposals proposals, Consumer<LongConsumer> untilCopied, Network network) {
  private record Message(int node, int shard, long id) {}

  void afterCommit(List<Word> words) {
    if (words.isEmpty()) {
      return;
    }
    Map<Message, List<Integer>> places = new LinkedHashMap<>();
    for (Word word : words) {
      var message = new Message(word.node(), word.message().from(), word.message().id());
      places.computeIfAbsent(message, _ -> new ArrayList<>()).add(word.place());
    }
    proposals.afterCommit(() -> places.forEach(this::send));
  }

  private void send(Message to, List<Integer> places) {
    untilCopied.accept(keepBefore ->
        network.send(to.node, new BatchMessage.Counted(to.shard, to.id, places, keepBefore)));
  }
}
