package io.tidewater.protocol;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an SQS send leaves to its queue's attributes. The shard applies them, since a confirmed
 * change is in force there, while a gateway's map may be of any age.
 *
 * @param isNamedByBody it has no deduplication ID of its own, and its queue is FIFO
 */
public record SqsMessage(boolean takesQueuesDelay, boolean isNamedByBody) {
  /** The header with a job's {@code MessageId}, unless that follows from its ID. */
  public static final String ID_HEADER = "sqs-system:MessageId";

  /** How often a moved message was received in its earlier queues. */
  public static final String RECEIVES_HEADER = "sqs-system:Receives";

  /**
   * When a moved message was first sent, unless it is FIFO and starts anew; a space; its source.
   */
  public static final String MOVED_HEADER = "sqs-system:Moved";

  public static final String NO_QUEUE = "the FIFO queue has been deleted, or was never created";
  public static final String NO_NAME =
      "the queue must have ContentBasedDeduplication, or the message a MessageDeduplicationId";

  /**
   * What a send is answered with.
   *
   * @param id null for the one that the send itself has, and empty if it follows from the job's ID
   * @param sequence see {@link Job#sequence}
   */
  public record Name(@Nullable String id, @Nullable Long sequence) {
    public static final Name AS_SENT = new Name(null, null);
    public static final Name BY_JOB_ID = new Name("", null);

    public static Name of(Job message) {
      return new Name(message.headers().getOrDefault(ID_HEADER, ""), message.sequence());
    }
  }

  /** Gives the record that holds a finished message's ID what a duplicate is answered with. */
  public static Job namedLike(Job finished, Job standIn) {
    String id = finished.headers().get(ID_HEADER);
    if (id == null) {
      return standIn;
    }
    Job named =
        new Job(
            standIn.id(),
            standIn.queue(),
            standIn.type(),
            standIn.enqueuedAtMillis(),
            standIn.dueAtMillis(),
            Map.of(ID_HEADER, id),
            standIn.payload());
    return finished.sequence() == null ? named : named.withSequence(finished.sequence());
  }

  /** Why a queue with this default policy refuses it, or null. */
  public @Nullable String objectionOf(String queue, Policy policy) {
    if (SqsLabels.isFifo(queue) && !SqsLabels.isCreated(policy)) {
      return NO_QUEUE;
    }
    return isNamedByBody && !SqsLabels.deduplicatesByContent(policy) ? NO_NAME : null;
  }
}
