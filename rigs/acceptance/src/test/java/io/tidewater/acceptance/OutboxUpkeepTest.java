package io.tidewater.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.cli.LocalCluster;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outbox through what operators do to its database, its relays and their surroundings. */
@ExtendWith(SharedCluster.class)
class OutboxUpkeepTest {
  @AutoClose private final Outbox outbox = new Outbox();
  private final Postgres postgres = outbox.postgres;
  private final String queue = UUID.randomUUID().toString();
  private final LocalCluster cluster;
  private final Api api;

  OutboxUpkeepTest(LocalCluster cluster) throws Exception {
    this.cluster = cluster;
    api = new Api(cluster);
  }

  @ParameterizedTest(name = "by claims: {0}")
  @ValueSource(booleans = {false, true})
  void aNewRowAtThePlaceOfOneThatWasSavedMakesItsOwnJob(boolean byClaims) throws Exception {
    if (byClaims) {
      outbox.keepToClaims();
    }
    loseRelayBeforeDeletion();
    postgres.execute("TRUNCATE tidewater_outbox RESTART IDENTITY");
    outbox.commit(job("new"));
    outbox.startRelay(cluster);
    outbox.awaitRows(0);
    assertThat(waiting()).containsExactly("new");
  }

  @Test
  void anOpenClaimIsSettledBeforeReceiptsBeginAndNoneIsOpenedAfterwards() throws Exception {
    outbox.keepToClaims();
    loseRelayBeforeDeletion();
    assertThat(outbox.command("init", "--postgres", postgres.url()).awaitExit()).isZero();
    outbox.startRelay(cluster);
    Api.eventually(() ->
        assertThat(postgres.query("SELECT uses_receipts FROM tidewater_outbox_claim"))
            .containsExactly("t"));
    outbox.commit(job("new"));
    outbox.awaitRows(0);

    assertThat(waiting()).containsExactly("new");
    Api.eventually(
        () -> assertThat(postgres.query("SELECT 1 FROM tidewater_outbox_receipts")).isEmpty());
    assertThatThrownBy(() -> postgres.execute("UPDATE tidewater_outbox_claim SET places = '{9}'"))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).startsWith("42"));
  }

  @Test
  void rowsFlowAfterASchemaDumpANewTableAndASequenceThatIsSetBack() throws Exception {
    postgres.execute("TRUNCATE tidewater_outbox_claim");
    outbox.startRelay(cluster);
    outbox.startRelay(cluster);
    relay("dumped");
    postgres.execute(
        """
        ALTER TABLE tidewater_outbox RENAME TO old;
        CREATE TABLE tidewater_outbox (LIKE old INCLUDING ALL);
        DROP TABLE old;
        ALTER TABLE tidewater_outbox ALTER place RESTART WITH 1000
        """);
    relay("anew");
    Thread.sleep(2_000);
    Api.eventually(() ->
        assertThat(postgres.query("SELECT pid FROM pg_locks WHERE locktype = 'advisory'"))
            .hasSize(1));
    relay("later");
    Thread.sleep(1_000);
    postgres.execute("ALTER TABLE tidewater_outbox ALTER place RESTART WITH 1");
    relay("back");
    assertThat(waiting()).containsExactlyInAnyOrder("dumped", "anew", "later", "back");
  }

  @Test
  void aLateCommitStaysAheadOfItsKeysNextRow() throws Exception {
    outbox.startRelay(cluster);
    try (Connection late = postgres.connect()) {
      late.setAutoCommit(false);
      Outbox.enqueue(late, job("first").replace("{", "{'order_key':'k',"));
      for (int i = 0; i < 5; i++) {
        outbox.commit("{'queue':'other-" + queue + "','type':'t'}");
        outbox.awaitRows(0);
        Thread.sleep(300);
      }
      Outbox.enqueue(late, job("second").replace("{", "{'order_key':'k',"));
      late.commit();
    }
    outbox.awaitRows(0);
    assertThat(api.lease(queue, 1).getFirst().get("payload").asString()).isEqualTo("first");
  }

  @Test
  void searchesPassTheRowsThatAnOldSnapshotKeeps() throws Exception {
    try (Connection dump = postgres.connect()) {
      dump.createStatement().execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      postgres.execute(
          """
          INSERT INTO tidewater_outbox (queue, bytes, job) SELECT 'q', 2, '{}' FROM generate_series(1, 5000);
          DELETE FROM tidewater_outbox
          """);
      outbox.startRelay(cluster);
      relay("past them");
      Thread.sleep(2_000);
      postgres.execute("SELECT pg_stat_reset()");
      String visits =
          "SELECT idx_tup_read / idx_scan FROM pg_stat_user_indexes"
              + " WHERE relname = 'tidewater_outbox' AND idx_scan > 200";
      Api.eventually(() -> assertThat(postgres.query(visits)).isNotEmpty());
      assertThat(Long.parseLong(postgres.query(visits).getFirst())).isLessThan(2_500);
    }
  }

  @Test
  void invalidRowsCanBeMendedUnderAPublication() throws Exception {
    postgres.execute("CREATE PUBLICATION everything FOR ALL TABLES");
    outbox.startRelay(cluster);
    outbox.commit("{'payload':'no type'}");
    outbox.awaitRows(0);
    postgres.execute("UPDATE tidewater_outbox_invalid SET job = '{}'");
    assertThat(postgres.query("DELETE FROM tidewater_outbox_invalid RETURNING job")).hasSize(1);
  }

  @Test
  void aRelayThatLosesItsClusterGivesWay(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory).nodes(1).memoryBytes(512 << 20).quotaBytes(300 << 20);
    try (LocalCluster lost = LocalCluster.start(settings)) {
      Program first = outbox.startRelay(lost);
      Api.eventually(() -> assertThat(first.text()).contains("Relaying"));
      Program second = outbox.startRelay(cluster);
      Api.eventually(() -> assertThat(second.text()).contains("stands by"));
      lost.kill(lost.nodes().getFirst().id());
      Api.eventually(() -> assertThat(first.text()).contains("out of reach"));
      relay("by the second");
      assertThat(waiting()).containsExactly("by the second");
      assertThat(first.text()).contains("gives way");
    }
  }

  @Test
  void aPoolerThatSharesConnectionsOrLacksTheDatabaseEndsTheRelay() throws Exception {
    try (var pooler = new SharingPooler(postgres.askForNoPassword())) {
      String url = pooler.url("postgres") + "&currentSchema=public";
      Program shared = outbox.command("run", "--postgres", url);
      Program misspelt = outbox.command("run", "--postgres", pooler.url("psotgres"));
      Api.eventually(() ->
          assertThat(List.of(shared, misspelt)).noneMatch(relay -> relay.process().isAlive()));
      assertThat(shared.text()).contains("session mode");
      assertThat(misspelt.text()).contains("no such database");
    }
  }

  @Test
  void metricsAnswerWhileTheDatabaseDoesNot() throws Exception {
    String address = "127.0.0.1:" + LocalCluster.findFreePorts(1);
    outbox.startRelay(cluster, "--metrics", address);
    relay("started");
    Api metrics = new Api(HttpClient.newHttpClient(), List.of("http://" + address), List.of());
    assertThat(metrics.get("/metrics").text()).contains(Outbox.metricsOfAlerts());
    try (Connection blocker = postgres.connect()) {
      // The lock outlasts any scrape that waits for it, but not the relay's own timeout.
      blocker
          .createStatement()
          .execute(
              "SET idle_in_transaction_session_timeout = '30s'; BEGIN; LOCK tidewater_outbox_invalid");
      assertThat(metrics.get("/metrics").text()).contains("database_up 0");
    }
  }

  /** Its one row is saved, and that job has finished. */
  private void loseRelayBeforeDeletion() throws Exception {
    Program first = outbox.startRelay(cluster);
    try (Connection _ = outbox.holdDeletions()) {
      outbox.commit(job("old"));
      api.report(api.lease(queue, 1).getFirst(), "complete", "");
      first.process().destroyForcibly().waitFor();
      postgres.crash();
    }
    postgres.start();
  }

  private void relay(String payload) throws Exception {
    outbox.commit(job(payload));
    outbox.awaitRows(0);
  }

  private String job(String payload) {
    return "{'queue':'" + queue + "','type':'t','payload':'" + payload + "'}";
  }

  private List<String> waiting() {
    return api.get("/v1/waiting?queue=" + queue).ok().get("jobs").findValuesAsString("payload");
  }
}
