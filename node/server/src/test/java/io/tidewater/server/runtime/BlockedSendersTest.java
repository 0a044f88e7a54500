package io.tidewater.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ShardRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockedSendersTest {
  @ParameterizedTest
  @CsvSource({
    "8, 0, true", // It waits a whole beat for each job.
    "8, 1, false", // As many jobs, sent without waiting.
    "100, 0, false" // It waits, but mostly does something else.
  })
  void onlySendersThatDoNothingButWaitShortenTheBeat(
      long millisApart, long othersOut, boolean shortens) {
    var senders = new BlockedSenders();
    BlockedSenders.Sender sender = senders.new Sender();
    var job = new NewJob("id", "queue", "type", 0, 0, Map.of(), new byte[0]);
    // This node is one of 15.
    for (long serial = 15; serial <= 1_500; serial += 15) {
      long[] serials = {serial};
      sender.heard(
          new ShardRequest.Enqueue(1, 1, 7, serial - othersOut, serials, List.of(job)),
          serial * millisApart * 1_000_000);
    }
    assertThat(senders.takeLongestBeatNanos() < 2_000_000).isEqualTo(shortens);
    assertThat(senders.takeLongestBeatNanos()).isEqualTo(Long.MAX_VALUE);
  }
}
