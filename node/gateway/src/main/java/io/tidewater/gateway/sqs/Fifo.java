package io.tidewater.gateway.sqs;

import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.SqsLabels;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What FIFO queues do differently: a message's group is its order key, and it always has an ID. */
final class Fifo {
  /** How long a deleted message's ID is remembered. */
  static final long DEDUPLICATION_MILLIS = 300_000;

  private Fifo() {}

  static boolean is(String queue) {
    return SqsLabels.isFifo(queue);
  }

  /** The job's whole ID. */
  static String idOf(
      SqsInput message,
      String queue,
      byte[] body,
      @Nullable String group,
      @Nullable String deduplicationId) {
    if (group == null) {
      throw SqsError.missing("MessageGroupId");
    }
    if (message.number("DelaySeconds", 0, Messages.DELAY_SECONDS_MAX, 0) > 0) {
      throw SqsError.invalid("a FIFO queue takes DelaySeconds only as an attribute of the queue");
    }
    String name =
        deduplicationId != null ? deduplicationId : Digests.sha256Of(ByteBuffer.wrap(body));
    return new OrderedId(group, queue + ":" + name).toString();
  }
}
