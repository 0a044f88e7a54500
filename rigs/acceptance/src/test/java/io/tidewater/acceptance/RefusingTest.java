package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What an operator is told agrees with what producers are told. */
class RefusingTest {
  private static final String PAYLOAD = Api.noise(1 << 20);

  @Test
  void aRefusalIsReportedWithWhatHoldsTheDiskUntilItEnds(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .nodes(1)
                .memoryBytes(512 << 20)
                .quotaBytes(300 << 20))) {
      Api api = new Api(cluster);
      api.call("PUT", "/v1/policies/small/*", "{'queue_quota_bytes':1000}").ok();
      Api.eventually(() -> {
        assertThat(send(api, "small", 1).status()).isEqualTo(507);
        assertRefusing(api, "their own quota: small");
      });
      api.remove("/v1/purge", "{'queue':'small'}").ok();
      Api.eventually(() -> assertThat(stats(api).get("refusing").asBoolean()).isFalse());

      long roomBytes = stats(api).at("/nodes/0/disk_room_bytes").asLong();
      long savedBytes = 0;
      for (Api.Reply reply = send(api, "big", 4);
          reply.status() == 200;
          reply = send(api, "big", 4)) {
        savedBytes += (long) PAYLOAD.length() * Collections.frequency(reply.statuses(), "saved");
      }
      assertThat(savedBytes).as("the forecast").isBetween(roomBytes * 9 / 10, roomBytes * 11 / 10);
      Api.eventually(() -> {
        assertRefusing(api, "Type t in queue big takes 100% of the bytes, mostly in waiting jobs");
        assertThat(stats(api).at("/nodes/0/disk_room_bytes").asLong(-1)).isZero();
      });
      api.remove("/v1/purge", "{'queue':'big'}").ok();
      Api.eventually(() -> assertThat(api.get("/metrics").text()).contains("tidewater_refusing 0"));
      send(api, "big", 1).ok();
    }
  }

  private static void assertRefusing(Api api, String cause) {
    JsonNode stats = stats(api);
    assertThat(stats.get("refusing").asBoolean()).isTrue();
    assertThat(stats.get("refusal").asString()).contains(cause);
    assertThat(api.get("/metrics").text()).contains("tidewater_refusing 1");
  }

  private static JsonNode stats(Api api) {
    return api.get("/v1/stats?types=true").ok();
  }

  private static Api.Reply send(Api api, String queue, int jobs) {
    return api.post(
        "/v1/jobs",
        "{'jobs':%s}",
        Collections.nCopies(jobs, Map.of("queue", queue, "type", "t", "payload", PAYLOAD)));
  }
}
