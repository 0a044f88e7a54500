package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;

/** Each way that a handler or its worker ends has the same effect in every client. */
@ExtendWith(SharedCluster.class)
class ConformanceHandlersTest extends Conformance {
  ConformanceHandlersTest(LocalCluster cluster) {
    super(cluster);
  }

  /** Jobs of every kind come in bursts, so that each worker is by turns full and idle. */
  @Test
  void workersUnderLoadMeetNoErrorAndRunNoJobAgain() throws Exception {
    String queue = UUID.randomUUID().toString();
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    List<String> starts = new ArrayList<>();
    Random random = new Random(1);
    try {
      for (Client client : Client.with(WORKER)) {
        api.call("PUT", "/v1/policies/" + queue + client + "/t", "{'retry_ms':[1]}").ok();
        workers.put(client, start(client, "work", queue + client, 16, 3_000, 60_000));
      }
      for (int burst = 0; burst < 40; burst++) {
        List<Map<String, Object>> jobs = new ArrayList<>();
        for (int i = random.nextInt(80); i >= 0; i--) {
          String id = burst + "-" + i;
          String usual = random.nextInt(50) == 0 ? "throw" : "sleep " + random.nextInt(20);
          String payload = burst == 39 && i == 0 ? "sleep 4000" : usual;
          jobs.add(new HashMap<>(Map.of("id", id, "type", "t", "payload", payload)));
          if (random.nextBoolean()) {
            jobs.getLast().put("expires_in_ms", 3_600_000);
          }
          starts.addAll(
              payload.equals("throw") ? List.of(id + " 1", id + " 2") : List.of(id + " 1"));
        }
        for (Client client : Client.with(WORKER)) {
          jobs.forEach(job -> job.put("queue", queue + client));
          api.post("/v1/jobs", "{'jobs':%s}", jobs).ok();
        }
        Thread.sleep(random.nextInt(300));
      }
      for (Client client : Client.with(WORKER)) {
        Api.eventually(() -> assertThat(unfinishedIn(queue + client)).isZero());
      }
      for (Program worker : workers.values()) {
        worker.process().toHandle().destroy();
        assertThat(worker.awaitExit()).isIn(0, 143);
        assertThat(worker.text().lines())
            .noneMatch(
                line -> line.matches("(?i).*(error|exception|traceback|tidewater:|confirmed).*"));
        assertThat(worker.said("start")).containsExactlyInAnyOrderElementsOf(starts);
      }
    } finally {
      workers.values().forEach(Program::close);
    }
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void eachWayThatAHandlerEndsHasItsEffect(Client client) throws Exception {
    String queue =
        queueOf(
            Map.of(
                "long",
                "sleep 5000",
                "throws",
                "throw",
                "dies",
                "permanent",
                "snoozes",
                "snooze 600000",
                "text",
                "é😀"));
    try (Program worker = start(client, "work", queue, 8, 2_000, 0)) {
      Api.eventually(() -> {
        assertThat(unfinishedIn(queue)).isOne();
        assertThat(job(queue, "snoozes").get("state").asString()).isEqualTo("delayed");
      });
      assertThat(worker.said("start"))
          .containsExactlyInAnyOrder(
              "long 1", "throws 1", "throws 2", "dies 1", "snoozes 1", "text 1");
      assertThat(worker.said("bytes")).containsExactly("text c3a9f09f9880");
      assertThat(job(queue, "dies").get("error").asString()).isEqualTo("no such user");
      assertThat(job(queue, "snoozes").get("attempts").asInt()).isZero();
    }
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aHandlerSeesItsJobsOrderKeyAndSequence(Client client) throws Exception {
    String queue = queueOf(Map.of("other", "text"));
    String job = "{'jobs':[{'id':'a','queue':%s,'type':'t','payload':'order','order_key':'k'}]}";
    api.post("/v1/jobs", job, queue).ok();
    long sequence = api.get("/v1/jobs/a?order_key=k&queue=" + queue).ok().get("sequence").asLong();
    try (Program worker = start(client, "work", queue, 8, 600_000, 0)) {
      Api.eventually(() -> assertThat(worker.said("order")).containsExactly("k " + sequence));
    }
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aShutdownFinishesShortJobsAndGivesLongOnesBackUncharged(Client client) throws Exception {
    String queue = queueOf(Map.of("short", "sleep 1500", "endless", "sleep 600000"));
    try (Program worker = start(client, "work", queue, 8, 600_000, 3_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).hasSize(2));
      worker.process().toHandle().destroy();
      assertThat(worker.awaitExit()).as(worker::text).isIn(0, 143);
    }
    api.get("/v1/jobs/short?queue=" + queue).error(404);
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isOne();
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aHandlerThatGivesUpOnALostLeaseDoesNotCompleteItsJob(Client client) throws Exception {
    String queue = queueOf(Map.of("gives-up", "watch", "runs-on", "blind 4000"));
    try (Program worker = start(client, "work", queue, 2, 2_000, 3_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).hasSize(2));
      signal(worker.process().pid(), "STOP");
      Thread.sleep(3_000);
      signal(worker.process().pid(), "CONT");
      Api.eventually(() -> assertThat(worker.said("gave-up")).contains("gives-up"));
      worker.process().toHandle().destroy();
      worker.awaitExit();
    }
    assertThat(job(queue, "gives-up").get("state").asString()).isNotEqualTo("dead");
    api.get("/v1/jobs/runs-on?queue=" + queue).error(404);
  }
}
