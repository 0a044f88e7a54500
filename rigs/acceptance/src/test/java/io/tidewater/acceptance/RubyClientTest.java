package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** What is peculiar to the Ruby client. */
@ExtendWith(SharedCluster.class)
class RubyClientTest extends Conformance {
  RubyClientTest(LocalCluster cluster) {
    super(cluster);
  }

  @Test
  void everyOptionReachesTheHandlerAndEveryCallMatchesItsSignature() throws Exception {
    String node = cluster.nodes().getFirst().http();
    try (Program program = Client.RUBY.start("typed", node, UUID.randomUUID())) {
      assertThat(program.awaitExit()).as(program::text).isZero();
      assertThat(program.said("job"))
          .containsExactly("true t é v 1 ann high k Integer String false false done");
      assertThat(program.said("receipt")).containsExactly("saved", "duplicate");
      assertThat(program.said("checked")).containsExactly("a wrong type");
    }
  }

  @Test
  void aHandlerThatEndsItsThreadFailsItsJobAndFreesItsSlot() throws Exception {
    String queue = queueOf(Map.of("j", "thread-exit"));
    try (Program worker = start(Client.RUBY, "work", queue, 1, 600_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("start")).containsExactly("j 1", "j 2"));
    }
  }

  @Test
  void aHandlerThatRunsForTooLongFailsItsJob() throws Exception {
    String queue = queueOf(Map.of("j", "watch"));
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'retry_ms':[],'max_run_ms':50}").ok();
    try (Program worker = start(Client.RUBY, "work", queue, 1, 600_000, 0)) {
      Api.eventually(() -> {
        assertThat(job(queue, "j").path("error").asString("")).contains("max_run_ms");
        assertThat(worker.said("gave-up")).containsExactly("j");
      });
    }
  }
}
