package io.tidewater.server.scenarios.failover;

import io.tidewater.consensus.ConsensusMessage;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerRequest;
import io.tidewater.server.node.Node;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import java.util.EnumMap;
import java.util.Map;

/**
 * A node with one core. While its host's events have a cost, each item in a message adds to that,
 * and costs several times as much until the node has done enough of its kind to have compiled it.
 * The figures are round ones, chosen so that a calm node is as busy as in scripts/small-nodes.
 */
final class SmallNode implements Program {
  static final int EVENT_MICROS = 20;

  /** The first item of a kind costs this many times more than a later one. */
  private static final int COLD_FACTOR = 6;

  /** After so many items, half of that is left. */
  private static final double WARM_ITEMS = 1_000;

  private enum Work {
    ENQUEUE(30),
    FOLLOW(10),
    DELIVER(30),
    TAKE_OUTCOME(20),
    SETTLE(20),
    TAKE_BACK(10),
    NOTE_BACKLOG(30),
    SERVE_PULL(300),
    TAKE_PULL(50),
    ADMIT_WORKER(300);

    final int micros;

    Work(int micros) {
      this.micros = micros;
    }
  }

  private final Host<?> host;
  private final HostedNode hosted;
  private final boolean startsCold;
  private final Map<Work, Long> done = new EnumMap<>(Work.class);

  SmallNode(Host<?> host, HostedNode hosted, boolean startsCold) {
    this.host = host;
    this.hosted = hosted;
    this.startsCold = startsCold;
  }

  Node node() {
    return hosted.node();
  }

  @Override
  public void receive(int from, Message message) {
    payFor(message);
    hosted.receive(from, message);
  }

  @Override
  public void receive(Link client, Message message) {
    payFor(message);
    hosted.receive(client, message);
  }

  private void payFor(Message message) {
    switch (message) {
      case ShardRequest.Enqueue enqueue -> pay(Work.ENQUEUE, enqueue.jobs().size());
      case ConsensusMessage consensus -> pay(Work.FOLLOW, consensus.messages().size());
      case WorkerRequest.Report report -> pay(Work.TAKE_OUTCOME, report.outcomes().size());
      case WorkerRequest.Subscribe _ -> pay(Work.ADMIT_WORKER, 1);
      case RelayMessage.Feed feed -> {
        pay(Work.DELIVER, feed.fresh().size());
        pay(Work.NOTE_BACKLOG, feed.waiting().size());
        pay(Work.TAKE_PULL, feed.pulled().size());
        feed.pulled().forEach(pulled -> pay(Work.DELIVER, pulled.jobs().size()));
      }
      case RelayMessage.Demand demand -> {
        pay(Work.SETTLE, demand.reports().size());
        pay(Work.TAKE_BACK, demand.returned().length);
        pay(Work.SERVE_PULL, demand.pulls().size());
      }
      default -> {}
    }
  }

  private void pay(Work work, int items) {
    if (items > 0) {
      long count = done.merge(work, (long) items, Long::sum);
      double extra = startsCold ? COLD_FACTOR * WARM_ITEMS / (WARM_ITEMS + count) : 0;
      host.spendMicros(Math.round(items * work.micros * (1 + extra)));
    }
  }

  @Override
  public void closed(Link client) {
    hosted.closed(client);
  }

  @Override
  public void lagged(long nanos) {
    hosted.lagged(nanos);
  }

  @Override
  public void tick() {
    hosted.tick();
  }

  @Override
  public void flush() {
    hosted.flush();
  }
}
