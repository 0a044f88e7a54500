package io.tidewater.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.server.security.TokenFile;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The outbox while its token's rights change. */
class OutboxRightsTest {

  private static final String CLUSTER = TokenFile.newSecret();
  private static final String DEV = TokenFile.newSecret();
  private static final String RELAY = TokenFile.newSecret();

  @AutoClose private final Outbox outbox = new Outbox();

  OutboxRightsTest() throws Exception {}

  @Test
  void aRowThatIsSentAgainWhileTheRightIsMissingMakesOneJob(@TempDir Path directory)
      throws Exception {
    letRelayProduce("q", directory);
    try (LocalCluster cluster = startCluster(directory)) {
      Path authority = requireNonNull(cluster.access().authority());
      String[] access = {"--token", RELAY, "--tls-ca", authority.toString()};
      Api api = apiOf(cluster, authority, DEV);
      Api asRelay = apiOf(cluster, authority, RELAY);

      Program first = outbox.startRelay(cluster, access);
      try (Connection _ = outbox.holdDeletions()) {
        outbox.commit("{'queue':'q','type':'t'}");
        api.report(api.lease("q", 1).getFirst(), "complete", "");
        first.process().destroyForcibly().waitFor();
        outbox.postgres.crash();
      }
      outbox.postgres.start();

      letRelayProduce("other", directory);
      Api.eventually(() -> assertThat(asRelay.get("/v1/policies/q/t").status()).isEqualTo(403));
      Program second = outbox.startRelay(cluster, access);
      // The resent row gets its first answer, and so needs no right.
      outbox.awaitRows(0);
      outbox.commit("{'queue':'q','type':'later'}");
      Api.eventually(() -> assertThat(second.text()).contains("no produce right"));
      letRelayProduce("q", directory);
      outbox.awaitRows(0);

      assertThat(api.get("/v1/waiting?queue=q").ok().get("jobs").findValuesAsString("type"))
          .containsExactly("later");
    }
  }

  @Test
  void aRelayWithAnotherTokenMakesNoSecondJob(@TempDir Path directory) throws Exception {
    takeOverWithAnotherToken(directory);
  }

  @Test
  @ExpectedToFail(value = "outbox-claims-rest-on-marks", withExceptions = AssertionError.class)
  void norDoesItBeforeReceiptsAreInUse(@TempDir Path directory) throws Exception {
    outbox.keepToClaims();
    takeOverWithAnotherToken(directory);
  }

  @Test
  void aRelayThatLacksARightGivesWayToOneThatHasIt(@TempDir Path directory) throws Exception {
    letRelayProduce("other", directory);
    try (LocalCluster cluster = startCluster(directory)) {
      Program lacking = startRelay(cluster, RELAY);
      outbox.commit("{'queue':'q','type':'t'}");
      Api.eventually(() -> assertThat(lacking.text()).contains("no produce right"));
      startRelay(cluster, DEV);
      outbox.awaitRows(0);
    }
  }

  private void takeOverWithAnotherToken(Path directory) throws Exception {
    letRelayProduce("q", directory);
    try (LocalCluster cluster = startCluster(directory)) {
      Api api = apiOf(cluster, requireNonNull(cluster.access().authority()), DEV);
      Program first = startRelay(cluster, RELAY);
      try (Connection _ = outbox.holdDeletions()) {
        outbox.commit("{'queue':'q','type':'t'}");
        api.report(api.lease("q", 1).getFirst(), "complete", "");
        first.process().destroyForcibly().waitFor();
        outbox.postgres.crash();
      }
      outbox.postgres.start();
      startRelay(cluster, DEV);
      outbox.awaitRows(0);
      assertThat(api.get("/v1/waiting?queue=q").ok().get("jobs")).isEmpty();
    }
  }

  private Program startRelay(LocalCluster cluster, String token) throws Exception {
    Path authority = requireNonNull(cluster.access().authority());
    return outbox.startRelay(cluster, "--token", token, "--tls-ca", authority.toString());
  }

  private static LocalCluster startCluster(Path directory) throws Exception {
    return LocalCluster.start(
        new LocalCluster.Settings(directory)
            .nodes(1)
            .secure(true)
            .memoryBytes(512 << 20)
            .quotaBytes(300 << 20));
  }

  private static void letRelayProduce(String queue, Path directory) throws Exception {
    List<String> all = List.of("*");
    List<String> none = List.of();
    new TokenFile(
            CLUSTER,
            List.of(
                new TokenFile.Entry("dev", DEV, all, all, all, all, none),
                new TokenFile.Entry("relay", RELAY, List.of(queue), none, none, none, none)))
        .write(directory.resolve("tokens.json"));
  }

  private static Api apiOf(LocalCluster cluster, Path authority, String token) throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, Api.trustIn(authority), null);
    return new Api(
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tls).build(),
        List.of(cluster.nodes().getFirst().http()),
        List.of("Authorization", "Bearer " + token));
  }
}
