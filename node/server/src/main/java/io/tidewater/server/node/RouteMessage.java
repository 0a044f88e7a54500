package io.tidewater.server.node;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Reply;
import io.tidewater.protocol.message.ShardReply;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Between a node that passes clients' requests on and the shards' leaders. Each life of that node
 * has a random {@code boot}, and numbers its requests upward.
 *
 * <p>A request must take effect once, even if the network repeats it. A leader's node knows a
 * repeat by its number, and draws a new {@code epoch} whenever it forgets those, as in a restart.
 */
public sealed interface RouteMessage extends Message {
  @Override
  default Traffic traffic() {
    return Traffic.RELAY;
  }

  @Tag(23)
  record Ask(long boot, long number, long epoch, ShardRequest request) implements RouteMessage {}

  /** The request named another epoch than this one, and this copy of it had no effect. */
  @Tag(27)
  record WrongEpoch(long boot, long number, long epoch) implements RouteMessage {}

  /** Has exactly one of its three kinds of reply. */
  @Tag(24)
  record Answer(
      long boot,
      long number,
      @Nullable ShardReply shardReply,
      @Nullable WorkerReply workerReply,
      @Nullable Refusal refusal)
      implements RouteMessage {
    static Answer of(long boot, long number, Message reply) {
      return new Answer(
          boot,
          number,
          reply instanceof ShardReply shardReply ? shardReply : null,
          reply instanceof WorkerReply workerReply ? workerReply : null,
          reply instanceof Refusal refusal ? refusal : null);
    }

    public Reply reply() {
      return shardReply != null ? shardReply : Objects.requireNonNullElse(workerReply, refusal);
    }
  }

  /** Asks after requests that are slow, since a message may be lost. */
  @Tag(25)
  record Check(long boot, List<Long> numbers) implements RouteMessage {}

  /** Those of the requests asked after that will yet be answered. */
  @Tag(26)
  record Holding(long boot, List<Long> numbers) implements RouteMessage {}

  /** Asks for a {@link Pong}, on behalf of clients that do not hear the receiver. */
  @Tag(28)
  record Ping() implements RouteMessage {
    @Override
    public Traffic traffic() {
      return Traffic.URGENT;
    }
  }

  /** Fills the largest packet, so that a link which drops those is as silent as a cut one. */
  @Tag(1110)
  record Padding(byte[] bytes) implements RouteMessage {
    @Override
    public boolean isAdvisory() {
      return true;
    }
  }

  /** The sender hands out jobs, and lacks the CPU for that. It repeats this while it lasts. */
  @Tag(110)
  record ShortOfCpu() implements RouteMessage {
    @Override
    public Traffic traffic() {
      return Traffic.URGENT;
    }
  }

  /**
   * A copy of a message, on its way through a third node. See {@link Detours}.
   *
   * @param address the origin's
   * @param unheard the origin does not hear the destination, whose answers should go round too
   */
  @Tag(111)
  record Detour(
      int origin,
      String address,
      int destination,
      boolean unheard,
      boolean forDispatcher,
      Traffic traffic,
      byte[] message)
      implements RouteMessage {}

  @Tag(29)
  record Pong() implements RouteMessage {
    @Override
    public Traffic traffic() {
      return Traffic.URGENT;
    }
  }
}
