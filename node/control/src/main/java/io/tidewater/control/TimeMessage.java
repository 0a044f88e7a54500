package io.tidewater.control;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;

/** How nodes compare their clocks. See {@link ClusterClock}. */
public sealed interface TimeMessage extends Message {
  /**
   * The answer repeats the question, so the asker keeps no record of it.
   *
   * @param round counts the asker's questions, since its clocks may stand still between two
   */
  record Question(long boot, long round, long askedAtMillis) {}

  /**
   * The sender's clocks.
   *
   * @param machineMillis what its own wall clock shows
   * @param gapMillis how far it last saw most machines' clocks ahead of cluster time
   * @param resets how often cluster time has been set: by an operator, a restore or a primary
   * @param kept false while {@code clusterMillis} is a guess, which no peer may follow
   */
  record Clocks(
      long machineMillis, long clusterMillis, long gapMillis, long resets, boolean kept) {}

  @Tag(240)
  record Ask(Question question, long clusterMillis, long resets) implements TimeMessage {}

  @Tag(241)
  record Answer(Question question, Clocks clocks) implements TimeMessage {}

  /** From a node's dispatcher to its own log side: have the machine's clocks just stood still? */
  @Tag(5700)
  record Confirm(long number) implements TimeMessage {}

  /** They have not, by the answers to a question that was asked after that one. */
  @Tag(5701)
  record Confirmed(long number) implements TimeMessage {}
}
