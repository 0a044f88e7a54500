package io.tidewater.server.security;

import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Delivery;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.NodeStats;
import io.tidewater.protocol.access.Token;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.WorkerReply;
import java.util.List;

/** Turns a node's reply into what one token may see of it. */
final class Screen {
  private Screen() {}

  static Reply apply(Token token, LeaseSeals seals, MapScreen map, Reply reply) {
    return switch (reply) {
      case WorkerReply.Deliveries deliveries ->
          new WorkerReply.Deliveries(
              reply.requestId(),
              deliveries.jobs().stream().map(d -> sealed(seals, d)).toList(),
              deliveries.slackMillis(),
              deliveries.clockMillis());
      case ShardReply.Page page -> page(token, page);
      case ControlReply.MapUpdate update -> map.screen(update);
      case ControlReply.Stats stats -> stats(token, stats);
      case ControlReply.Past past ->
          new ControlReply.Past(past.requestId(), past.history().within(token::allowsAnything));
      default -> reply;
    };
  }

  private static Delivery sealed(LeaseSeals seals, Delivery delivery) {
    return delivery.with(seals.seal(delivery.lease(), delivery.job().queue()), delivery.job());
  }

  private static ShardReply.Page page(Token token, ShardReply.Page page) {
    List<JobView> visible =
        page.jobs().stream().filter(view -> token.seesJobsOf(view.job().queue())).toList();
    int hidden = page.jobs().size() - visible.size();
    return new ShardReply.Page(
        page.requestId(), page.count() - hidden, visible, page.cursor(), page.skipped());
  }

  private static NodeStats node(Token token, NodeStats node) {
    NodeStats.Space space = node.space();
    return node.summary(
        new NodeStats.Space(
            space.roomBytes(),
            space.exhausted(),
            space.fullQueues().stream().filter(token::allowsAnything).toList()));
  }

  private static ControlReply.Stats stats(Token token, ControlReply.Stats reply) {
    ClusterStats stats = reply.stats();
    return new ControlReply.Stats(
        reply.requestId(),
        new ClusterStats(
            stats.nodes().stream().map(node -> node(token, node)).toList(),
            stats.silent(),
            stats.shardsMissing(),
            stats.unfinished(),
            stats.dead(),
            stats.logTypes().stream().filter(t -> token.allowsAnything(t.name().queue())).toList(),
            stats.dispatchTypes().stream()
                .filter(t -> token.allowsAnything(t.name().queue()))
                .toList(),
            stats.salvaged(),
            stats.countsLag()));
  }
}
