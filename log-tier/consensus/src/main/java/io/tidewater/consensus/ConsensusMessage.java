package io.tidewater.consensus;

import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node's replicas have to say to another's, merged across groups. */
public sealed interface ConsensusMessage extends Message {
  List<RaftMessage> messages();

  /** The sender's own, and then the latest that it knows of some others. */
  @Nullable List<Run> runs();

  /** Whether it shows that its sender hears the receiver. */
  default boolean acknowledges() {
    return messages().stream().anyMatch(message -> message instanceof RaftMessage.Ack);
  }

  /**
   * Everything small. It has its own connection, and so may overtake entries.
   *
   * @param sentAtMillis the sender's cluster time, if it acknowledges anything. That shows a leader
   *     whose clocks have stood still before it commits what it dated by them
   */
  @Tag(120)
  record Urgent(
      List<RaftMessage> messages,
      @Extension(value = 1110, advisory = true) @Nullable List<Run> runs,
      @Extension(value = 7000, advisory = true) @Nullable Long sentAtMillis)
      implements ConsensusMessage {
    public Urgent(List<RaftMessage> messages, @Nullable List<Run> runs) {
      this(messages, runs, null);
    }

    public Urgent sentAt(long millis) {
      return new Urgent(messages, runs, millis);
    }
  }

  /** Only {@link RaftMessage.Append}s. */
  @Tag(121)
  record Replication(
      List<RaftMessage> messages,
      @Extension(value = 1111, advisory = true) @Nullable List<Run> runs)
      implements ConsensusMessage {
    @Override
    public Traffic traffic() {
      return Traffic.REPLICATION;
    }
  }
}
