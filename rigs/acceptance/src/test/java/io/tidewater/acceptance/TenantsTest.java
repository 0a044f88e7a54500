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
  void anEmptyTenantDoesNotPurgeThemAll() {
    assertThat(api.post("/v1/purge", "{'queue':%s,'tenant':'','to_ms':1}", queue).error(400))
        .contains("tenant");
  }
}
