package io.tidewater.protocol.message;

import java.util.List;

/**
 * Anything that travels in a frame. Tags by family: 1 to 9 handshake, 10 to 29 {@link ShardRequest}
 * and replies, 30 to 49 {@link WorkerRequest} and replies, 50 to 99 control, 100 to 119 {@link
 * RelayMessage}, 120 to 159 consensus, 160 to 179 log, 180 to 189 between dispatchers, 190 to 199
 * and from 320 {@link LimitMessage}, 240 to 249 cluster time, from 540 queue quotas. A message is
 * never changed once sent, since another thread encodes it.
 */
public interface Message {
  /** Every message that a client sends or receives. */
  List<Class<? extends Message>> CLIENT_FAMILIES =
      List.of(
          Refusal.class,
          ShardRequest.class,
          ShardReply.class,
          Routing.class,
          WorkerRequest.class,
          WorkerReply.class,
          ControlRequest.class,
          ControlReply.class);

  /** A node hangs up on a client that sends a larger frame. */
  int REQUEST_BYTES_MAX = 4 << 20;

  /** Between two nodes each class has its own connection, so that none waits behind another. */
  enum Traffic {
    URGENT,
    REPLICATION,
    RELAY,
    BULK
  }

  default Traffic traffic() {
    return Traffic.URGENT;
  }

  /** Whether a program too old to know this message may skip it. Otherwise it declines it. */
  default boolean isAdvisory() {
    return false;
  }
}
