package io.tidewater.consensus;

import io.tidewater.consensus.raft.RaftMessage;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;
import java.util.List;

/** What one node's replicas have to say to another's, merged across groups. */
public sealed interface ConsensusMessage extends Message {
  List<RaftMessage> messages();

  /** Whether it shows that its sender hears the receiver. */
  default boolean acknowledges() {
    return messages().stream().anyMatch(message -> message instanceof RaftMessage.Ack);
  }

  /** Just what lets a restarted replica settle: no votes, and no entries. */
  default ConsensusMessage recoveryOnly() {
    return new Urgent(
        messages().stream()
            .filter(each ->
                each instanceof RaftMessage.RecoveryRequest
                    || each instanceof RaftMessage.RecoveryResponse)
            .toList());
  }

  /** Everything small. It has its own connection, and so may overtake entries. */
  @Tag(120)
  record Urgent(List<RaftMessage> messages) implements ConsensusMessage {}

  /** Only {@link RaftMessage.Append}s. */
  @Tag(121)
  record Replication(List<RaftMessage> messages) implements ConsensusMessage {
    @Override
    public Traffic traffic() {
      return Traffic.REPLICATION;
    }
  }
}
