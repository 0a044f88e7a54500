package io.tidewater.gateway.sqs;

import io.tidewater.protocol.OrderedId;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What FIFO queues do differently: a message's group is its order key, and it always has an ID. */
final class Fifo {
  /** How long a deleted message's ID is remembered. */
  static final long DEDUPLICATION_MILLIS = 300_000;

  private Fifo() {}

  static boolean is(String queue) {
    return queue.endsWith(".fifo");
  }

  /** The job's whole ID. */
  static String idOf(
      SqsInput message,
      String queue,
      byte[] body,
      @Nullable String group,
      @Nullable String deduplicationId,
      QueueSettings settings) {
    if (group == null) {
      throw SqsError.missing("MessageGroupId");
    }
    if (message.number("DelaySeconds", 0, Messages.DELAY_SECONDS_MAX, 0) > 0) {
      throw SqsError.invalid("a FIFO queue takes DelaySeconds only as an attribute of the queue");
    }
    if (deduplicationId == null && !settings.deduplicatesByContent()) {
      throw SqsError.invalid(
          "the queue must have ContentBasedDeduplication, or the message a MessageDeduplicationId");
    }
    String name =
        deduplicationId != null ? deduplicationId : Digests.sha256Of(ByteBuffer.wrap(body));
    // The IDs of a deleted queue are still remembered. No deduplication ID has a space.
    String generation = settings.generation();
    String suffix = generation == null ? "" : " " + generation;
    return new OrderedId(group, queue + ":" + name + suffix).toString();
  }

  static String withoutGeneration(String name) {
    int space = name.indexOf(' ');
    return space < 0 ? name : name.substring(0, space);
  }
}
