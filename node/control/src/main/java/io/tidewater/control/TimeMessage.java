package io.tidewater.control;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;

/** How nodes compare their clocks. See {@link ClusterClock}. */
public sealed interface TimeMessage extends Message {
  /** The answer repeats the first two fields, so the asker keeps no record of its questions. */
  @Tag(240)
  record Ask(long boot, long askedAtMillis, long clusterMillis) implements TimeMessage {}

  /**
   * The sender's clocks.
   *
   * @param machineMillis what the sender's own wall clock shows
   * @param agreed whether {@code clusterMillis} has been compared with other nodes yet
   */
  @Tag(241)
  record Answer(
      long boot, long askedAtMillis, long machineMillis, long clusterMillis, boolean agreed)
      implements TimeMessage {}
}
