package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Active Job's own features work through the Ruby client's adapter. */
@ExtendWith(SharedCluster.class)
class ActiveJobTest extends Conformance {
  private final String queue = UUID.randomUUID().toString();

  ActiveJobTest(LocalCluster cluster) {
    super(cluster);
  }

  @Test
  void aRetryIsNotTakenForADuplicateOfItsJob() throws Exception {
    assertThat(runsOf("recovers")).containsExactly("flaky 1", "flaky 2", "flaky 3");
    assertThat(deadLetters()).isEmpty();
  }

  @Test
  void norForThatOfAnEarlierJobWithItsId() throws Exception {
    runsOf("own-id");
    runsOf("own-id");
    assertThat(unfinishedIn(queue + "-other")).isEqualTo(2);
  }

  @Test
  void aFinalJobWaitsForAPartsRetries() throws Exception {
    assertThat(runsOf("part")).containsExactly("flaky 1", "flaky 2", "flaky 3", "final 1");
  }

  @Test
  void soDoesTheNextJobOfAnOrderKey() throws Exception {
    assertThat(runsOf("ordered")).containsExactly("flaky 1", "flaky 2", "flaky 3", "next 1");
  }

  @Test
  void evenIfTheRetryWritesItsArgumentsInAnotherForm() throws Exception {
    assertThat(runsOf("ordered-by-hand"))
        .containsExactly("flaky 1", "flaky 2", "flaky 3", "next 1");
  }

  @Test
  void aRetryKeepsItsTenant() throws Exception {
    runsOf("tenant");
    assertThat(api.get("/v1/waiting?queue=" + queue + "-other").ok().findValuesAsString("tenant"))
        .containsExactly("ann");
  }

  @Test
  void aWorkerInsideTheExecutorLetsItsJobsReloadTheCode() throws Exception {
    assertThat(runsOf("reloads")).containsExactly("reloaded 1");
  }

  @Test
  void aJobThatUsesUpItsAttemptsIsADeadLetterAtOnce() throws Exception {
    assertThat(runsOf("gives-up")).containsExactly("flaky 1", "flaky 2", "flaky 3");
    assertThat(deadLetters().findValuesAsString("error"))
        .singleElement()
        .asString()
        .startsWith("IOError: the line is down");
  }

  @Test
  void aDiscardedJobIsCompleted() throws Exception {
    assertThat(runsOf("discard")).containsExactly("discard 1");
    assertThat(deadLetters()).isEmpty();
  }

  @Test
  void anErrorThatNothingHandlesIsRetriedByThePolicy() throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/SampleJob", "{'retry_ms':[1]}").ok();
    assertThat(runsOf("unhandled")).hasSize(2);
    assertThat(deadLetters()).hasSize(1);
  }

  @Test
  void aJobKeepsItsRetriesWhenAJobThatItRunsInlineGivesUp() throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/SampleJob", "{'retry_ms':[1]}").ok();
    assertThat(runsOf("nested")).hasSize(2);
  }

  @Test
  void aJobThatResumesItselfWithoutCountingExecutionsRunsEachTime() throws Exception {
    assertThat(runsOf("resume")).hasSize(4);
  }

  @Test
  void aJobThatIsEnqueuedTwiceRunsTwice() throws Exception {
    assertThat(runsOf("twice")).hasSize(2);
  }

  @Test
  void aRetryTakesItsOwnWaitQueueAndPriority() throws Exception {
    runsOf("move");
    JsonNode retry = api.get("/v1/waiting?queue=" + queue + "-other").ok().get("jobs").get(0);
    assertThat(retry.get("state").asString()).isEqualTo("delayed");
    assertThat(retry.get("priority").asString()).isEqualTo("low");
  }

  @Test
  void aJobThatRunsAgainAfterACrashAddsNoSecondRetry() throws Exception {
    try (Program crashing = start("crash")) {
      assertThat(crashing.awaitExit()).as(crashing::text).isOne();
    }
    try (Program worker = start("only-work")) {
      Api.eventually(() -> assertThat(worker.said("run")).contains("crash 1"));
      Api.eventually(() -> assertThat(unfinishedIn(queue)).isOne());
    }
  }

  @Test
  void aWorkerRunsEachOfItsQueues() throws Exception {
    try (Program worker = start("queues")) {
      Api.eventually(() ->
          assertThat(worker.said("run"))
              .containsExactlyInAnyOrder(queue + " 1", queue + "-other 1"));
    }
  }

  @Test
  void aJobHasItsWaitAndASmallerPriorityGoesFirst() throws Exception {
    try (Program worker = start("options")) {
      Api.eventually(() -> assertThat(worker.said("id")).hasSize(4));
      List<JsonNode> jobs = worker.said("id").stream().map(id -> job(queue, id)).toList();
      assertThat(jobs).map(job -> job.get("state").asString()).containsOnly("delayed");
      assertThat(jobs)
          .map(job -> job.path("priority").asString("normal"))
          .containsExactly("high", "normal", "normal", "low");
    }
  }

  /** Works until the queue is empty, and then stops the worker as a deployment would. */
  private List<String> runsOf(String scenario) throws Exception {
    try (Program worker = start(scenario)) {
      Api.eventually(() -> assertThat(worker.said("run")).as(worker::text).isNotEmpty());
      // A count goes shard by shard, so it could miss both a job and its retry. No run began during
      // this one.
      Api.eventually(() -> {
        int runs = worker.said("run").size();
        assertThat(unfinishedIn(queue) + unfinishedIn(queue)).isZero();
        assertThat(worker.said("run")).hasSize(runs);
      });
      worker.process().toHandle().destroy();
      assertThat(worker.awaitExit()).as(worker::text).isZero();
      return worker.said("run");
    }
  }

  private Program start(String scenario) throws IOException {
    return Client.RUBY.start("active_job", scenario, cluster.nodes().getFirst().http(), queue);
  }

  private JsonNode deadLetters() {
    return api.get("/v1/dead?queue=" + queue).ok().get("jobs");
  }
}
