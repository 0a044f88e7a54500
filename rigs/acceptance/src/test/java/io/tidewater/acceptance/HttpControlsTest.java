package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@ExtendWith(SharedCluster.class)
class HttpControlsTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();
  private final String policies = "/v1/policies/" + queue;

  HttpControlsTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void aPolicyIsTakenBackAsItWasReadAndPinsNothing() {
    api.call("PUT", policies + "/*", "{'lease_ms':5000,'queue_quota_bytes':9000000}").ok();
    api.call("PUT", policies + "/t", "{'rate_per_s':0.1,'weight':2,'labels':{'b':'','a':''}}").ok();
    for (String type : new String[] {"/*", "/t", "/unset"}) {
      Api.Reply read = api.get(policies + type);
      assertThat(api.send("PUT", policies + type, read.text()).ok()).isEqualTo(read.ok());
    }

    Api.Reply old = api.get(policies + "/t");
    api.call("PUT", policies + "/*", "{'lease_ms':6000}").ok();
    api.call("PUT", policies + "/t", "{'paused':true}").ok();
    JsonNode now = api.send("PUT", policies + "/t", old.text()).ok();
    assertThat(now.get("lease_ms").asInt()).isEqualTo(6000);
    assertThat(now.get("paused").asBoolean()).isTrue();

    api.call("DELETE", policies + "/t", "").ok();
    assertThat(api.send("PUT", policies + "/t", old.text()).ok().get("own"))
        .isEqualTo(old.ok().get("own"));
  }

  @Test
  void everyEditOfAPolicyThatWasReadAppliesOrIsRefused() {
    String path = policies + "/t";
    String set = "{'lease_ms':1,'max_run_ms':2,'weight':3,'concurrency':4,'remember_ms':5}";
    ObjectNode read = (ObjectNode) api.call("PUT", path, set).ok();
    read.put("lease_ms", 10).put("paused", true).putNull("concurrency");
    read.withObjectProperty("own")
        .put("max_run_ms", 20)
        .put("keep_finished_ms", 0)
        .remove("weight");
    for (int sends = 0; sends < 2; sends++) {
      assertThat(api.send("PUT", path, read.toString()).ok().get("own"))
          .isEqualTo(
              Api.json(
                  "{'lease_ms':10,'paused':true,'max_run_ms':20,'keep_finished_ms':0,"
                      + "'remember_ms':5}"));
    }

    assertThat(api.send("PUT", policies + "/u", read.toString()).error(400)).contains("type");
    read.withObjectProperty("own").put("lease_ms", 11);
    assertThat(api.send("PUT", path, read.toString()).error(400)).contains("own.lease_ms");
    assertThat(api.send("PUT", path, read.put("as_read", "?").toString()).error(400))
        .contains("as_read");
    read.remove("as_read");
    assertThat(api.send("PUT", path, read.toString()).error(400)).contains("as_read");
  }

  @Test
  void aPolicyMergesAndNullClears() {
    api.call("PUT", policies + "/*", "{'lease_ms':5000,'weight':2.5}").ok();
    api.call(
            "PUT",
            policies + "/a%2Fb",
            "{'lease_ms':7000,'retry_ms':[1,2],'rate_per_s':10,'max_run_ms':9000}")
        .ok();
    JsonNode policy =
        api.call("PUT", policies + "/a%2Fb", "{'lease_ms':null,'concurrency':3}").ok();
    assertThat(policy.get("own"))
        .isEqualTo(
            Api.json("{'retry_ms':[1,2],'max_run_ms':9000,'rate_per_s':10,'concurrency':3}"));
    assertThat(policy.get("type").asString()).isEqualTo("a/b");
    assertThat(policy.get("lease_ms").asInt()).isEqualTo(5000);
    assertThat(policy.get("weight").asDouble()).isEqualTo(2.5);
    assertThat(api.get(policies + "/a%2Fb").ok()).isEqualTo(policy);
    assertThat(api.get("/v1/policies").ok().findValuesAsString("queue")).contains(queue);
    assertThat(api.call("DELETE", policies + "/a%2Fb", "").ok().get("own")).isEmpty();
    assertThat(api.call("PUT", policies + "/t", "{'lease_ms':0}").error(400)).contains("lease_ms");
    assertThat(api.call("PUT", policies + "/t", "{'pause':null}").error(400)).contains("pause");
  }

  @Test
  void aQueueAtItsQuotaIsRefusedWith507() throws InterruptedException {
    api.call("PUT", policies + "/*", "{'queue_quota_bytes':100000}").ok();
    Api.eventually(() -> {
      Api.Reply reply =
          api.post(
              "/v1/jobs",
              "{'jobs':[{'queue':%s,'type':'t','payload':%s}]}",
              queue,
              Api.noise(60_000));
      reply.error(507);
      assertThat(reply.statuses()).containsExactly("quota_exhausted");
    });
    api.enqueue(queue + "-other", "t", 1);
  }

  @Test
  void anIdIsRememberedAfterItsJobFinishes() throws InterruptedException {
    api.call("PUT", policies + "/t", "{'remember_ms':600000}").ok();
    Thread.sleep(1_000);
    String request = "{'jobs':[{'id':%s,'queue':%1$s,'type':'t'}]}";
    api.post("/v1/jobs", request, queue).ok();
    api.report(api.lease(queue, 1).getFirst(), "complete", "");
    assertThat(api.post("/v1/jobs", request, queue).statuses()).containsExactly("duplicate");
  }

  @Test
  void aCancelledJobIsGone() {
    api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%1$s,'type':'t','delay_ms':600000}]}", queue)
        .ok();
    assertThat(api.get("/v1/jobs/" + queue).ok().get("state").asString()).isEqualTo("delayed");
    assertThat(api.call("DELETE", "/v1/jobs/" + queue, "").ok().get("state").asString())
        .isEqualTo("cancelled");
    api.call("DELETE", "/v1/jobs/" + queue, "").error(404);
    api.get("/v1/jobs/" + queue).error(404);
  }

  @Test
  void anIdOfSeveralQueuesNeedsItsQueue() throws Exception {
    String path = "/v1/jobs/" + queue;
    for (String each : List.of(queue + "-a", queue + "-b")) {
      api.post("/v1/jobs", "{'jobs':[{'id':%s,'queue':%s,'type':'t'}]}", queue, each).ok();
    }
    assertThat(api.get(path).error(409)).contains(queue + "-a, " + queue + "-b");
    api.call("DELETE", path, "").error(409);
    api.call("DELETE", path + "?queue=" + queue + "-a", "").ok();
    api.get(path + "?queue=" + queue + "-a").error(404);
    assertThat(api.get(path).ok().get("queue").asString()).isEqualTo(queue + "-b");
  }

  @Test
  void deadLettersArePagedRedrivenAndDeleted() {
    api.bury(queue, "t", 25);
    List<JsonNode> dead = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page = api.get("/v1/dead?type=&limit=10&queue=" + queue + "&cursor=" + cursor).ok();
      page.get("jobs").forEach(dead::add);
      cursor = page.path("cursor").asString("");
    } while (!cursor.isEmpty());
    assertThat(dead)
        .hasSize(25)
        .doesNotHaveDuplicates()
        .allMatch(job -> job.get("error").asString().equals("boom"));

    assertThat(api.post("/v1/dead/redrive", "{'keys':[]}").ok())
        .isEqualTo(Api.json("{'redriven':0}"));
    assertThat(api.post("/v1/dead/redrive", "{'keys':[%s]}", dead.getFirst().get("key")).ok())
        .isEqualTo(Api.json("{'redriven':1}"));
    JsonNode again = api.lease(queue, 1).getFirst();
    assertThat(again.get("id")).isEqualTo(dead.getFirst().get("id"));
    assertThat(again.get("attempt").asInt()).isEqualTo(1);

    assertThat(
            api.post("/v1/dead/delete", "{'queue':%s,'to_ms':1000}", queue)
                .ok()
                .get("deleted")
                .asInt())
        .isZero();
    assertThat(
            api.post("/v1/dead/delete", "{'queue':%s,'dry_run':true}", queue)
                .ok()
                .get("deleted")
                .asInt())
        .isEqualTo(24);
    assertThat(
            api.remove("/v1/dead/delete", "{'queue':%s,'type':'t'}", queue)
                .ok()
                .get("deleted")
                .asInt())
        .isEqualTo(24);
    assertThat(api.get("/v1/dead?queue=" + queue).ok()).isEqualTo(Api.json("{'jobs':[]}"));
  }

  @Test
  void aPacedRedriveStopsAndGoesOnAtAnotherNode() {
    api.bury(queue, "t", 40);
    JsonNode first =
        api.post("/v1/dead/redrive", "{'queue':%s,'rate_per_s':50,'run_ms':1}", queue).ok();
    assertThat(first.get("redriven").asInt()).isBetween(1, 5);
    JsonNode rest =
        api.post("/v1/dead/redrive", "{'queue':%s,'cursor':%s}", queue, first.get("cursor")).ok();
    assertThat(rest.has("cursor")).isFalse();
    assertThat(first.get("redriven").asInt() + rest.get("redriven").asInt()).isEqualTo(40);
    assertThat(api.lease(queue, 40)).hasSize(40);
  }

  @Test
  void aPurgeRemovesOnlyWhatItNames() {
    api.enqueue(queue, "doomed", 30);
    api.enqueue(queue, "kept", 2);
    assertThat(api.post("/v1/purge", "{}").error(400)).contains("queue");
    assertThat(api.post("/v1/purge", "{'queue':'','type':'doomed'}").error(400)).contains("queue");
    assertThat(
            api.post("/v1/purge", "{'queue':%s,'dry_run':true}", queue).ok().get("purged").asInt())
        .isEqualTo(32);
    assertThat(
            api.remove("/v1/purge", "{'queue':%s,'type':'doomed'}", queue)
                .ok()
                .get("purged")
                .asInt())
        .isEqualTo(30);
    assertThat(
            api.post("/v1/purge", "{'queue':%s,'dry_run':true}", queue).ok().get("purged").asInt())
        .isEqualTo(2);
  }

  @Test
  void retryNowEndsABackoff() {
    api.enqueue(queue, "t", 1);
    api.report(
        api.lease(queue, 1).getFirst(), "fail", ",'error':'bad deploy','retry_in_ms':3600000");
    assertThat(api.post("/v1/retry-now", "{'queue':%s}", queue).ok().get("retried").asInt())
        .isEqualTo(1);
    assertThat(api.lease(queue, 1).getFirst().get("attempt").asInt()).isEqualTo(2);
  }
}
