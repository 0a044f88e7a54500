package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Pulled;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private static final TypeName MAIL = new TypeName("q", "mail");

  @Test
  void aJobThatEndsWhileItWaitsInTheOutboxIsNotSent() {
    var outbox = new Outbox();
    outbox.add(job(1));
    outbox.add(job(2));
    outbox.add(
        new Pulled(MAIL, new ArrayList<>(List.of(job(3), job(4))), false, false, 0, 0, null));

    outbox.drop(1);
    outbox.drop(3);

    Feed feed = outbox.take(1, 1, 1, 0);
    assertThat(feed.fresh()).extracting(job -> job.key().sequence()).containsExactly(2L);
    assertThat(feed.pulled())
        .flatExtracting(Pulled::jobs)
        .extracting(job -> job.key().sequence())
        .containsExactly(4L);
  }

  private static Relayed job(long sequence) {
    var job = new Job("job" + sequence, MAIL.queue(), MAIL.type(), 0, 0, Map.of(), new byte[10]);
    return new Relayed(new JobKey(0, sequence), 0, 0, 0, job);
  }
}
