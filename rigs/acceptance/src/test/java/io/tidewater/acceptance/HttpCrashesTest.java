package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@ExtendWith(SharedCluster.class)
class HttpCrashesTest {
  @ParameterizedTest(name = "of {0}")
  @CsvSource({"1,2", "2,1"})
  void aThirdLoneExpiryIsChargedUnlessItsProcessWorksOnSeveralQueues(
      String queues, int nextAttempt, LocalCluster cluster) {
    Api api = new Api(cluster);
    String queue = UUID.randomUUID().toString();
    api.enqueue(queue, "t", 1);
    for (int losses = 0; losses < 3; losses++) {
      var lost =
          api.with("Tidewater-Queues", queues)
              .post("/v1/leases", "{'queue':%s,'worker':%s,'lease_ms':100}", queue, queue);
      assertThat(lost.ok().findValuesAsString("attempt")).containsExactly("1");
    }

    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isEqualTo(nextAttempt);
  }

  @Test
  void fromItsThirdLossASuspectComesWithItsTurn(LocalCluster cluster) {
    Api api = new Api(cluster).with("Tidewater-Queues", "2");
    String queue = UUID.randomUUID().toString();
    api.enqueue(queue, "t", 1);
    for (int losses = 0; losses <= 3; losses++) {
      var reply = api.post("/v1/leases", "{'queue':%s,'worker':%s,'lease_ms':100}", queue, queue);
      var job = reply.ok().get("jobs").get(0);
      assertThat(job.has("turn_ms") && job.has("dispatcher")).isEqualTo(losses == 3);
    }
  }
}
