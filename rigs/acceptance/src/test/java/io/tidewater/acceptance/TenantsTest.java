package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Tenants and priorities over HTTP. {@code TurnsTest} has the order in which jobs start. */
@ExtendWith(SharedCluster.class)
class TenantsTest {
  private final Api api;
  private final String queue = UUID.randomUUID().toString();

  TenantsTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void aJobShowsBothAndCanBeListedAndPurgedByItsTenant() {
    for (String tenant : List.of("é".repeat(64), "acme", "acme")) {
      api.post(
              "/v1/jobs",
              "{'jobs':[{'queue':%s,'type':'t','tenant':%s,'priority':'low'}]}",
              queue,
              tenant)
          .ok();
    }
    assertThat(api.get("/v1/waiting?tenant=acme&queue=" + queue).ok().get("jobs")).hasSize(2);
    assertThat(
            api.remove("/v1/purge", "{'queue':%s,'tenant':'acme'}", queue)
                .ok()
                .get("purged")
                .asInt())
        .isEqualTo(2);

    JsonNode left = api.lease(queue, 1).getFirst();
    assertThat(left.get("tenant").asString()).isEqualTo("é".repeat(64));
    assertThat(left.get("priority").asString()).isEqualTo("low");
  }

  @Test
  void aBadValueIsNamedAndSavesNothing() {
    for (var field :
        List.of(
            Map.entry("tenant", ""),
            Map.entry("tenant", "t".repeat(129)),
            Map.entry("priority", "urgent"))) {
      var job =
          HttpCalls.object()
              .put("queue", queue)
              .put("type", "t")
              .put(field.getKey(), field.getValue());
      assertThat(api.post("/v1/jobs", "{'jobs':[%s]}", job).error(400)).contains(field.getKey());
    }
    assertThat(api.get("/v1/waiting?queue=" + queue).ok().get("jobs")).isEmpty();
  }

  @Test
  void theLargestTenantIsFoundAndLimitedAndIsNoPolicyOfAType() {
    for (String tenant : List.of("a/b", "small", "a/b")) {
      api.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t','tenant':%s}]}", queue, tenant).ok();
    }
    String path = "/v1/tenants/" + queue + "/a%2Fb";
    api.call("PUT", path, "{'rate_per_s':2.5,'concurrency':4}").ok();
    JsonNode limits = api.call("PUT", path, "{'paused':true,'concurrency':null}").ok();
    assertThat(api.call("PUT", path, "%s", limits).ok()).isEqualTo(api.get(path).ok());

    assertThat(api.get("/v1/tenants?type=t&queue=" + queue).ok().at("/tenants/0").toString())
        .contains(
            "\"tenant\":\"a/b\",\"paused\":true,\"rate_per_s\":2.5,\"concurrency\":null,\"waiting\":2,\"failing\":0,\"estimated\":false");
    assertThat(api.get("/v1/tenant-limits?queue=" + queue).ok().get("tenants"))
        .containsExactly(limits);
    assertThat(api.get("/v1/policies").ok().toString()).doesNotContain(queue);
    assertThat(api.lease(queue, 1).getFirst().get("tenant").asString()).isEqualTo("small");

    api.call("DELETE", path, "").ok();
    assertThat(api.lease(queue, 2)).hasSize(2);
    assertThat(api.get("/v1/tenant-limits?queue=" + queue).ok().get("tenants")).isEmpty();
  }

  @Test
  void aBadLimitOrQueryIsNamed() {
    String path = "/v1/tenants/" + queue + "/acme";
    assertThat(api.call("PUT", path, "{'weight':2}").error(400)).contains("weight");
    assertThat(api.call("PUT", path, "{'rate_per_s':0}").error(400)).contains("rate_per_s");
    assertThat(api.call("PUT", path + "x".repeat(125), "{'paused':true}").error(400))
        .contains("tenant");
    assertThat(api.call("PUT", "/v1/tenants/*/acme", "{'paused':true}").error(400))
        .contains("queue");
    assertThat(api.get("/v1/tenants?limit=101").error(400)).contains("limit");
    assertThat(api.get("/v1/tenants?by=size").error(400)).contains("by");
  }

  @Test
  void aPurgeSaysIfItsQueueIsUnknownButNotIfItIsOnlyEmpty() {
    assertThat(api.remove("/v1/purge", "{'queue':%s}", queue).ok().has("unknown_queue")).isTrue();
    api.post("/v1/jobs", "{'jobs':[{'queue':%s,'type':'t'}]}", queue).ok();
    for (int purges = 0; purges < 2; purges++) {
      assertThat(api.remove("/v1/purge", "{'queue':%s}", queue).ok().has("unknown_queue"))
          .isFalse();
    }
  }

  @Test
  void soDoesAPauseWhichTakesEffectAllTheSame() {
    for (String kind : List.of("tenants", "policies")) {
      String path = "/v1/%s/%s-%s/acme".formatted(kind, queue, kind);
      assertThat(api.call("PUT", path, "{'paused':true}").ok().has("unknown_queue")).isTrue();
      assertThat(api.call("PUT", path, "{'paused':true}").ok().has("unknown_queue")).isFalse();
    }
  }

  @Test
  void anEmptyTenantDoesNotPurgeThemAll() {
    assertThat(api.post("/v1/purge", "{'queue':%s,'tenant':'','to_ms':1}", queue).error(400))
        .contains("tenant");
  }
}
