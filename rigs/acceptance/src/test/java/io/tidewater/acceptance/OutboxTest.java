package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * {@code tidewater outbox}, on a real PostgreSQL. {@link OutboxFaultsTest} adds faults under load.
 */
@ExtendWith(SharedCluster.class)
class OutboxTest {
  @AutoClose private final Outbox outbox = new Outbox();
  private final String queue = UUID.randomUUID().toString();
  private final LocalCluster cluster;
  private final Api api;

  OutboxTest(LocalCluster cluster) throws Exception {
    this.cluster = cluster;
    api = new Api(cluster);
  }

  @Test
  void aLateCommitIsRelayedARollbackIsNotAndInvalidRowsAreSetAside() throws Exception {
    String metrics = "127.0.0.1:" + LocalCluster.findFreePorts(1);
    outbox.startRelay(cluster, "--metrics", metrics);
    try (Connection late = outbox.postgres.connect();
        Connection undone = outbox.postgres.connect()) {
      late.setAutoCommit(false);
      undone.setAutoCommit(false);
      Outbox.enqueue(late, job("'id':'late'"));
      Outbox.enqueue(undone, job("'id':'undone'"));
      outbox.commit(
          "{'queue':'q'}",
          job("'colour':1"),
          "7",
          job("'due_at_ms':9000000000000"),
          job("'payload':'" + "x".repeat(17 << 20) + "'"),
          job(
              "'id':'a','order_key':'k','tenant':'ann','priority':'low','headers':{'h':'é'},'delay_ms':600000"));
      outbox.awaitRows(0);
      undone.rollback();
      late.commit();
    }
    outbox.awaitRows(0);

    assertThat(waiting()).hasSize(2).anyMatch(job -> job.get("id").asString().equals("late"));
    JsonNode full = api.get("/v1/jobs/a?order_key=k&queue=" + queue).ok();
    assertThat(List.of("/tenant", "/priority", "/headers/h", "/state"))
        .map(field -> full.at(field).asString())
        .containsExactly("ann", "low", "é", "delayed");
    assertThat(outbox.postgres.query("SELECT reason FROM tidewater_outbox_invalid ORDER BY place"))
        .zipSatisfy(
            List.of("type is required", "colour", "object", "ten years", "at most"),
            (reason, part) -> assertThat(reason).contains(part));
    assertThat(scrape(metrics))
        .contains(
            "outbox_active 1",
            "relayed_total 2",
            "invalid_rows 5",
            "waiting_rows 0",
            "lag_seconds 0.0");
  }

  @Test
  void aClaimThatIsSentAgainAfterItsJobsHaveFinishedMakesNoMore() throws Exception {
    Program first = outbox.startRelay(cluster);
    try (Connection _ = outbox.holdDeletions()) {
      outbox.commit(
          job("'payload':'1'"), job("'id':'own'"), job("'id':'edit','if_running':'run_again'"));
      api.lease(queue, 3).forEach(job -> api.report(job, "complete", ""));
      first.process().destroyForcibly().waitFor();
      outbox.postgres.crash();
    }
    outbox.postgres.start();
    outbox.awaitRows(3);
    assertThat(outbox.command("init", "--postgres", outbox.postgres.url()).awaitExit()).isZero();
    outbox.startRelay(cluster);
    outbox.awaitRows(0);
    assertThat(waiting()).isEmpty();
    assertThat(outbox.postgres.query("SELECT reason FROM tidewater_outbox_invalid")).isEmpty();
  }

  @Test
  void atAQueuesQuotaItsRowsWaitInOrderAndOthersGoOn() throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/*", "{'queue_quota_bytes':1048576}").ok();
    String metrics = "127.0.0.1:" + LocalCluster.findFreePorts(1);
    // Each small job would fit where the large one before it is refused.
    String large = Api.noise(300_000);
    outbox.commit(
        IntStream.range(0, 40)
            .mapToObj(i ->
                job(
                    "'order_key':'k','headers':{'n':'%d'},'payload':'%s'"
                        .formatted(i, i % 2 == 0 ? large : "")))
            .toArray(String[]::new));
    outbox.commit("{'queue':'other-" + queue + "','type':'t'}");
    outbox.startRelay(cluster, "--metrics", metrics);
    api.lease("other-" + queue, 1);
    Thread.sleep(1_500);
    assertThat(scrape(metrics))
        .doesNotContain("waiting_rows 0", "lag_seconds 0.")
        .contains("invalid_rows 0");

    api.call("PUT", "/v1/policies/" + queue + "/*", "{'queue_quota_bytes':null}").ok();
    for (int i = 0; i < 40; i++) {
      JsonNode job = api.lease(queue, 1).getFirst();
      assertThat(job.at("/headers/n").asString()).isEqualTo("" + i);
      api.report(job, "complete", "");
    }
    outbox.awaitRows(0);
    assertThat(waiting()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SQL_ASCII", "WIN1252"})
  void textThatNoRelayCouldReadIsRefusedAtTheCall(String encoding) throws Exception {
    try (Connection first = outbox.postgres.connect()) {
      first
          .createStatement()
          .execute("CREATE DATABASE legacy TEMPLATE template0 ENCODING '" + encoding + "'");
    }
    String url = outbox.postgres.url().replaceAll("postgres$", "legacy");
    assertThat(outbox.command("init", "--postgres", url).awaitExit()).isZero();
    try (Connection legacy = outbox.postgres.connect("legacy")) {
      Outbox.enqueue(legacy, job("'payload':'café'"));
      String call =
          "SELECT tidewater_enqueue(jsonb_build_object('type', 't', 'payload', E'\\x81'))";
      assertThatThrownBy(() -> legacy.createStatement().execute(call))
          .hasMessageContainingAll("0x81", "UTF8");
    }
    outbox.command("run", "--postgres", url, "--servers", cluster.addresses().getFirst());
    assertThat(api.lease(queue, 1).getFirst().get("payload").asString()).isEqualTo("café");
  }

  @Test
  void aWrongDatabaseEndsTheRelayWithAMessageThatHasNoPassword() throws Exception {
    String url = outbox.postgres.url();
    List<String> urls =
        List.of(url.replaceAll("postgres$", "template1"), url.replace("se+", "ts"), "se+cr");
    List<Program> relays = new ArrayList<>();
    for (String each : urls) {
      relays.add(outbox.command("run", "--postgres", each));
    }
    for (Program relay : relays) {
      assertThat(relay.awaitExit()).as(relay::text).isPositive();
    }
    assertThat(relays)
        .zipSatisfy(
            List.of("tidewater outbox init", "password authentication failed", "must look like"),
            (relay, words) ->
                assertThat(relay.text()).contains(words).doesNotContain("se+cr", "tscr"));
  }

  @Test
  void noMistakeInAUrlOrItsOptionPrintsThePassword() throws Exception {
    for (Program init :
        List.of(
            outbox.command("init", "--postgres", "postgres://app:k3Jq/9xTz@127.0.0.1/app"),
            outbox.command("init", "--postgres", "postgres://app@h/a/b?password=k3Jq"),
            outbox.command("init", "postgres://app:k3Jq@127.0.0.1/app"))) {
      assertThat(init.awaitExit()).isEqualTo(2);
      assertThat(init.text()).doesNotContain("k3Jq");
    }
  }

  @Test
  void aDemandForTlsInLibpqsWordsIsNotMetInClear() throws Exception {
    String url = outbox.postgres.url() + "?channel_binding=require";
    Program init = outbox.command("init", "--postgres", url);
    assertThat(init.awaitExit()).as(init::text).isPositive();
    assertThat(init.text()).containsIgnoringCase("channel binding");
  }

  private String job(String fields) {
    return "{'queue':'" + queue + "','type':'t'," + fields + "}";
  }

  private JsonNode waiting() {
    return api.get("/v1/waiting?queue=" + queue).ok().get("jobs");
  }

  private static String scrape(String address) {
    return new Api(HttpClient.newHttpClient(), List.of("http://" + address), List.of())
        .get("/metrics")
        .text();
  }
}
