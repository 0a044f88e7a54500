package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

/** Shared limits and schedules. */
@ExtendWith(SharedCluster.class)
class HttpDefinitionsTest {
  private final Api api;
  private final String name = UUID.randomUUID().toString();
  private final String limit = "/v1/limits/" + name;
  private final String schedule = "/v1/schedules/" + name;
  private final String policy = "/v1/policies/" + name + "/*";

  HttpDefinitionsTest(LocalCluster cluster) {
    api = new Api(cluster);
  }

  @Test
  void typesThatNameALimitShareIt() throws InterruptedException {
    api.call("PUT", limit, "{'concurrency':3}").ok();
    assertThat(api.call("PUT", policy, "{'limit':%s}", name).ok().get("limit").asString())
        .isEqualTo(name);
    // A policy applies within a second.
    Thread.sleep(1_000);
    List.of("a", "b", "c", "d").forEach(type -> api.enqueue(name, type, 5));
    List<JsonNode> held = api.lease(name, 3);
    assertThat(leaseMore()).isEmpty();
    assertThat(api.report(held.getFirst(), "complete", "")).isEqualTo("ok");
    api.lease(name, 1);
    assertThat(leaseMore()).isEmpty();
  }

  @Test
  void aPolicyNamesOnlyALimitThatExists() {
    assertThat(api.call("PUT", policy, "{'limit':%s}", name).error(400)).contains("defined first");
    assertThat(api.call("PUT", limit, "{}").error(400)).contains("concurrency");
    JsonNode put = api.call("PUT", limit, "{'rate_per_s':2.5}").ok();
    assertThat(api.get(limit).ok()).isEqualTo(put);
    assertThat(api.get("/v1/limits").ok().get("limits")).contains(put);
    api.call("PUT", policy, "{'limit':%s}", name).ok();
    assertThat(api.call("DELETE", limit, "").error(409)).contains(name);
    api.call("PUT", policy, "{'limit':null}").ok();
    api.call("DELETE", limit, "").ok();
    api.get(limit).error(404);
  }

  @Test
  void aSecondQueueCannotNameALimit() {
    api.call("PUT", limit, "{'concurrency':3}").ok();
    api.call("PUT", policy, "{'limit':%s}", name).ok();
    api.call("PUT", "/v1/policies/" + name + "/t", "{'limit':%s}", name).ok();

    assertThat(api.call("PUT", "/v1/policies/" + name + "2/t", "{'limit':%s}", name).error(400))
        .as("the caller may have no right on the first queue")
        .startsWith("another queue already names the limit");
  }

  @Test
  void aScheduleMakesAJobForEachTick() {
    api.call("PUT", schedule, "{'every_ms':200,'job':{'queue':%s,'type':'t','payload':'p'}}", name)
        .ok();
    List<JsonNode> jobs = api.lease(name, 4);
    api.call("DELETE", schedule, "").ok();
    api.get(schedule).error(404);
    assertThat(jobs).extracting(job -> job.get("payload").asString()).containsOnly("p");
    assertThat(jobs)
        .extracting(job -> Instant.parse(job.get("id").asString().substring(name.length() + 1)))
        .doesNotHaveDuplicates()
        .allMatch(tick -> tick.toEpochMilli() % 200 == 0);
  }

  @Test
  void aScheduleSaysWhenItNextTicksOrWhatIsWrong() {
    JsonNode put =
        api.call("PUT", schedule, "{'cron':'15 4 29 2 *','zone':'Asia/Tokyo','job':{'type':'t'}}")
            .ok();
    assertThat(
            LocalTime.ofInstant(
                Instant.ofEpochMilli(put.get("next_at_ms").asLong()), ZoneId.of("Asia/Tokyo")))
        .isEqualTo("04:15");
    assertThat(api.get("/v1/schedules").ok().get("schedules")).contains(put);
    assertThat(refusalOf("'cron':'0 0 30 2 *','job':{'type':'t'}")).contains("never");
    assertThat(refusalOf("'cron':'soon','job':{'type':'t'}")).contains("cron");
    assertThat(refusalOf("'cron':'@daily','zone':'Mars','job':{'type':'t'}")).contains("zone");
    assertThat(refusalOf("'cron':'@daily','every_ms':500,'job':{'type':'t'}")).contains("either");
    assertThat(refusalOf("'every_ms':500,'job':{'type':'t','id':'x'}")).contains("id");
    assertThat(refusalOf("'every_ms':500,'job':{}")).contains("type");
    assertThat(api.get(schedule).ok()).isEqualTo(put);
  }

  private String refusalOf(String fields) {
    return api.call("PUT", schedule, "{" + fields + "}").error(400);
  }

  private JsonNode leaseMore() {
    return api.post("/v1/leases", "{'queue':%s,'max':10,'wait_ms':500}", name).ok().get("jobs");
  }
}
