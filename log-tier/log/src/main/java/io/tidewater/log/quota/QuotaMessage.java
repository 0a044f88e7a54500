package io.tidewater.log.quota;

import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Tag;

/**
 * How a queue's quota is divided. The queue's home, the shard that owns the hash of its name,
 * counts what every shard holds and gives each an allowance. A request is repeated until it is
 * answered, and a node that does not lead the shard ignores it.
 */
public sealed interface QuotaMessage extends Message {
  long RESEND_MILLIS = 100;

  /** The shard that is to receive it. */
  int shard();

  String queue();

  /** To the home. Its answer is the next {@link Allowed}. */
  @Tag(540)
  record DivisionWanted(int shard, String queue) implements QuotaMessage {}

  /**
   * From the home: give up what the recall takes, and report once that has committed. A shard that
   * knows of another quota does not answer.
   */
  @Tag(541)
  record CountBytes(int shard, String queue, long quotaBytes, int home, long pass, Recall recall)
      implements QuotaMessage {}

  @Tag(542)
  record BytesCounted(int shard, String queue, long pass, int counted, long ticket, Holding holding)
      implements QuotaMessage {}

  /** It is void unless it has the ticket of the shard's latest report, and works only once. */
  @Tag(543)
  record Allowed(int shard, String queue, long ticket, Grant grant) implements QuotaMessage {}
}
