package io.tidewater.transport;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import io.tidewater.protocol.wire.Tag;
import io.tidewater.transport.TransportException.Kind;
import java.util.List;
import java.util.Set;

/**
 * Says who may talk to whom. Programs of different protocol versions would misread each other's
 * messages, so their handshake fails. The one exception is a client of version 2, which may
 * enqueue: those messages are the same in both.
 */
public final class ProtocolVersions {
  public static final int CURRENT = 3;

  /** That of releases 0.2.0 to 0.4.0. */
  public static final int ENQUEUE_ONLY = 2;

  /** All that a producer sends after its hello. */
  public static final List<Class<? extends Message>> PRODUCER_MESSAGES =
      List.of(
          ControlRequest.FetchMap.class,
          ShardRequest.Enqueue.class,
          Routing.PassOn.class,
          Routing.Proxy.class,
          Routing.CheckNode.class);

  static final String ONLY_ENQUEUES =
      "this cluster runs Tidewater 0.5.0 or later, and an earlier Java client or command can only"
          + " enqueue: upgrade this program, as the changelog describes";

  private static final Set<Long> PRODUCER_TAGS =
      PRODUCER_MESSAGES.stream()
          .map(type -> (long) type.getAnnotation(Tag.class).value())
          .collect(toUnmodifiableSet());

  private ProtocolVersions() {}

  static void check(Handshake.Hello hello) throws TransportException {
    boolean isNode = hello.fromNode() != 0;
    if (hello.version() == CURRENT || (hello.version() == ENQUEUE_ONLY && !isNode)) {
      return;
    }
    String remedy;
    if (isNode) {
      remedy = "to upgrade, stop every node and start them all on the newer release";
    } else {
      remedy = hello.version() < CURRENT ? "upgrade the client" : "upgrade the node";
    }
    throw new TransportException(
        Kind.VERSION,
        "this node speaks protocol version %d, not %d: %s, as the changelog describes"
            .formatted(CURRENT, hello.version(), remedy));
  }

  static boolean isFromProducer(long tag) {
    return PRODUCER_TAGS.contains(tag);
  }
}
