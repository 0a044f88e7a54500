package io.tidewater.client.core;

import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Statistics that lack most nodes may show only that their author is cut off. So some of the nodes
 * that it calls silent are asked too, and the answer that covers the most nodes stands.
 */
final class SecondOpinion {
  /** Longer than a node takes to gather its statistics. */
  private static final long PATIENCE_MILLIS = 4_000;

  private final LongFunction<ControlRequest> question;
  private final Consumer<ControlReply> done;
  private final Scheduler.Alarm patience;
  private final Set<Ask> open = new LinkedHashSet<>();
  private ControlReply.Stats widest;

  private SecondOpinion(
      Cluster cluster,
      LongFunction<ControlRequest> question,
      ControlReply.Stats first,
      Consumer<ControlReply> done) {
    this.question = question;
    this.done = done;
    widest = first;
    patience = cluster.scheduler.alarm(this::finish);
  }

  /** Hands over the answer to go by, which is {@code first} unless it is such statistics. */
  static void seek(
      Cluster cluster,
      LongFunction<ControlRequest> question,
      ControlReply first,
      Consumer<ControlReply> done) {
    if (first instanceof ControlReply.Stats narrow && narrow.stats().lacksMostNodes()) {
      new SecondOpinion(cluster, question, narrow, done).ask(cluster);
    } else {
      done.accept(first);
    }
  }

  private void ask(Cluster cluster) {
    List<Integer> silent = widest.stats().silent();
    patience.ringWithin(PATIENCE_MILLIS);
    // Nodes that have failed together often have neighbouring numbers.
    for (int at : IntStream.of(0, silent.size() / 2, silent.size() - 1).distinct().toArray()) {
      Peer peer = cluster.peer(silent.get(at));
      if (peer != null && peer.isUsable()) {
        Ask ask = new Ask();
        open.add(ask);
        peer.start(ask);
      }
    }
    finishIfSettled();
  }

  private void finishIfSettled() {
    if (open.isEmpty() || !widest.stats().lacksMostNodes()) {
      finish();
    }
  }

  private void finish() {
    patience.cancel();
    open.forEach(Call::forget);
    open.clear();
    done.accept(widest);
  }

  private final class Ask extends Call {
    Ask() {
      super(Kind.PROMPT);
    }

    @Override
    Message request(long requestId) {
      return question.apply(requestId);
    }

    @Override
    void answered(Reply reply) {
      if (reply instanceof ControlReply.Stats other
          && other.stats().nodes().size() > widest.stats().nodes().size()) {
        widest = other;
      }
      end();
    }

    @Override
    void lost(boolean mayHaveArrived) {
      end();
    }

    private void end() {
      if (open.remove(this)) {
        finishIfSettled();
      }
    }
  }
}
