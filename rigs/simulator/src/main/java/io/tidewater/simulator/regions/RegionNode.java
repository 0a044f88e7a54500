package io.tidewater.simulator.regions;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Dialer;
import io.tidewater.log.mirror.Ask;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.server.net.PrimaryClient;
import io.tidewater.server.node.Node;
import io.tidewater.server.node.NodeSettings;
import io.tidewater.simulator.cluster.Cluster;
import io.tidewater.simulator.cluster.WatchedNode;
import io.tidewater.world.Host;
import io.tidewater.world.Program;
import io.tidewater.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** One life of a real node, with its client of the other region. */
final class RegionNode implements Program {
  private static final long ROUND_TRIP_MILLIS = 80;

  private final World world;
  private final Platform platform;
  private final Node node;
  private final List<ClientCore> clients = new ArrayList<>();
  private Predicate<Message> isIgnored = _ -> false;
  private long pulledBytes;

  RegionNode(World world, Platform platform, NodeSettings settings) throws IOException {
    this.world = world;
    this.platform = platform;
    node = WatchedNode.nodeOn(platform, settings);
    node.mirrorThrough(new PrimaryClient(this::open, task -> after(0, task)));
  }

  Node node() {
    return node;
  }

  long pulledBytes() {
    return pulledBytes;
  }

  /**
   * So that one of the standby's shards falls behind the others. It still hears that it is to
   * split.
   */
  void withholdPagesOfFirstShard() {
    ignore(message ->
        message instanceof ShardRequest.Pull pull && pull.firstHash() == 0 && !isTooWide(pull));
  }

  private boolean isTooWide(ShardRequest.Pull pull) {
    ClusterMap.Shard owner = node.topology().shardOf(pull.firstHash());
    return owner != null && Ask.CODEC.decode(pull.ask()).lastHash() > owner.lastHash();
  }

  /** In place of those that it ignored before. */
  void ignore(Predicate<Message> messages) {
    isIgnored = messages;
  }

  private PrimaryClient.Session open(List<String> servers) {
    var core =
        new ClientCore(
            platform.clock(), platform.random(), this::dial, servers, PrimaryClient.TIMEOUT_MILLIS);
    clients.add(core);
    return new PrimaryClient.Session() {
      @Override
      public <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
        return call.apply(core);
      }

      @Override
      public void abort() {
        core.close();
      }
    };
  }

  private Link dial(String address, long clusterId, int id, Dialer.Listener listener) {
    return host()
        .dial(
            Objects.requireNonNull(world.host(Cluster.hostAt(address))),
            listener::opened,
            message -> {
              pulledBytes +=
                  message instanceof ShardReply.Pulled ? Node.codec().encode(message).length : 0;
              after(ROUND_TRIP_MILLIS, () -> listener.received(message));
            },
            reason -> after(ROUND_TRIP_MILLIS, () -> listener.closed(reason)));
  }

  private void after(long millis, Runnable task) {
    world.afterMillis(
        millis,
        () ->
            host()
                .execute(life -> {
                  if (life.equals(this)) {
                    task.run();
                  }
                }));
  }

  private Host<?> host() {
    return Objects.requireNonNull(world.host(platform.self()));
  }

  @Override
  public void receive(int from, Message message) {
    if (!isIgnored.test(message)) {
      node.receive(from, message);
    }
  }

  @Override
  public void receive(Link client, Message message) {
    if (!isIgnored.test(message)) {
      node.receive(client, message);
    }
  }

  @Override
  public void closed(Link client) {
    node.closed(client);
  }

  @Override
  public void lagged(long nanos) {
    node.lagged(nanos);
  }

  @Override
  public void tick() {
    node.tick();
    clients.forEach(ClientCore::tick);
  }

  @Override
  public void flush() {
    node.flush();
    clients.forEach(ClientCore::flush);
  }
}
