package io.tidewater.consensus;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;
import java.util.List;

/** What one node's replicas have to say to another's, merged across groups. */
public sealed interface ConsensusMessage extends Message {
  List<Signal> signals();

  /** Whether it shows that its sender hears the receiver. */
  default boolean acknowledges() {
    return signals().stream().anyMatch(signal -> signal instanceof Signal.Ack);
  }

  /** Everything small. It has its own connection, and so may overtake entries. */
  @Tag(120)
  record Urgent(List<Signal> signals) implements ConsensusMessage {}

  /** Only {@link Signal.Append}s. */
  @Tag(121)
  record Replication(List<Signal> signals) implements ConsensusMessage {
    @Override
    public Traffic traffic() {
      return Traffic.REPLICATION;
    }
  }
}
