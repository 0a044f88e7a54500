package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;

/**
 * The HTTP clients on a cluster with TLS and tokens. The drivers that {@link Conformance} describes
 * take these from {@code TIDEWATER_TLS_CA} and {@code TIDEWATER_TOKEN}. With {@code REREADS_CA}
 * they give the client the file's path, and not its contents.
 */
class ConformanceSecurityTest {
  private static final int JOBS = 3_000;

  /** It has signed no node's certificate. */
  private static final String OTHER_AUTHORITY =
"""
-----BEGIN CERTIFICATE-----
MIIBdjCCAR2gAwIBAgIUJ2WZI2CfHxNo+yecHJgmVDKRBh4wCgYIKoZIzj0EAwIw
EDEOMAwGA1UEAwwFb3RoZXIwIBcNMjcwMTEwMDgyMDI3WhgPMjEyNjEyMTcwODIw
MjdaMBAxDjAMBgNVBAMMBW90aGVyMFkwEwYHKoZIzj0CAQYIKoZIzj0DAQcDQgAE
a1vEeIaDrItZc+6nDy9MQp61+MK/KOI0NaRB9ZUWYK7ZLvw6kPzTRUiY9CHhG8X+
BDMj6goFIsHw38Q1S/DPQKNTMFEwHQYDVR0OBBYEFAbjpkopudlMDRa4eJeMuHyx
MKQFMB8GA1UdIwQYMBaAFAbjpkopudlMDRa4eJeMuHyxMKQFMA8GA1UdEwEB/wQF
MAMBAf8wCgYIKoZIzj0EAwIDRwAwRAIgQlMLKYzgfLnWvv2/bIdif+yD4jnS/WeU
dmEny5uxGa8CICD1nXX2szLsr2rI5xLkVFFv4RrAVFGTH1kY8NkDq7M1
-----END CERTIFICATE-----
""";

  private static LocalCluster cluster;

  private final String token = requireNonNull(cluster.access().token());
  private final List<Program> programs = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    ClientPackages.install();
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .secure(true)
                .memoryBytes(512 << 20)
                .quotaBytes(1 << 30));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void stopPrograms() {
    programs.forEach(Program::close);
  }

  @Test
  void everySavedJobRunsThoughEachNodeDiesInTurn() throws Exception {
    Map<Client, Program> producers = new EnumMap<>(Client.class);
    Map<Client, Program> workers = new EnumMap<>(Client.class);
    for (Client client : Client.with(HTTP)) {
      Client working = Client.with(WORKER).contains(client) ? client : Client.NODE;
      workers.put(client, start(working, token, "work", client, 16, 5_000, 0));
      producers.put(client, start(client, token, "produce", client, JOBS, 160));
    }
    for (LocalCluster.Node node : cluster.nodes()) {
      for (Program worker : workers.values()) {
        int wanted = Math.min(JOBS - 1, worker.said("bytes").size() + 100);
        Api.eventually(
            () -> assertThat(worker.said("bytes").size()).isGreaterThanOrEqualTo(wanted));
      }
      cluster.kill(node.id());
      cluster.restart(node.id());
      cluster.awaitReady(node.id());
    }
    for (Client client : Client.with(HTTP)) {
      Program producer = requireNonNull(producers.get(client));
      Program worker = requireNonNull(workers.get(client));
      assertThat(producer.awaitExit()).as(producer::text).isZero();
      assertThat(producer.said("saved")).hasSize(JOBS - 1);
      Api.eventually(
          () -> assertThat(idsIn(worker.said("bytes"))).isEqualTo(idsIn(producer.said("saved"))));
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aRunningClientTakesUpAnAuthorityThatIsAddedToItsFile(Client client, @TempDir Path folder)
      throws Exception {
    Path stranger = folder.resolve("ca.pem");
    Files.writeString(stranger, OTHER_AUTHORITY);
    var rereading =
        Map.of(
            "TIDEWATER_TOKEN", token, "TIDEWATER_TLS_CA", stranger.toString(), "REREADS_CA", "1");
    Program producer = start(client, rereading, "produce", "renewed" + client, 5, 0);
    Thread.sleep(2_000);
    assertThat(producer.said("saved")).isEmpty();

    Files.write(stranger, Files.readAllBytes(requireNonNull(cluster.access().authority())), APPEND);

    assertThat(producer.awaitExit()).as(producer::text).isZero();
    assertThat(producer.said("saved")).as(producer::text).hasSize(4);
    if (Client.with(WORKER).contains(client)) {
      Program worker = start(client, rereading, "work", "renewed" + client, 4, 5_000, 0);
      Api.eventually(
          () -> assertThat(idsIn(worker.said("bytes"))).isEqualTo(idsIn(producer.said("saved"))));
    }
  }

  @ParameterizedTest
  @ClientsWith(HTTP)
  void aJobWithAWrongTokenIsNotDone(Client client) throws Exception {
    Program producer = start(client, "wrong", "produce", "refused", 1, 0);
    assertThat(producer.awaitExit()).as(producer::text).isZero();
    assertThat(producer.said("NotDone")).containsExactly("unauthenticated 0");
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aWorkerWithAWrongTokenEndsWithAnError(Client client) throws Exception {
    Program worker = start(client, "wrong", "work", "refused", 1, 5_000, 0);
    assertThat(worker.awaitExit()).isNotZero();
    assertThat(worker.text()).contains("token");
  }

  private static List<String> idsIn(List<String> lines) {
    return lines.stream().map(line -> line.split(" ", -1)[0]).distinct().sorted().toList();
  }

  private Program start(Client client, String secret, String command, Object... rest)
      throws IOException {
    String authority = requireNonNull(cluster.access().authority()).toString();
    return start(
        client, Map.of("TIDEWATER_TOKEN", secret, "TIDEWATER_TLS_CA", authority), command, rest);
  }

  private Program start(
      Client client, Map<String, String> environment, String command, Object... rest)
      throws IOException {
    String urls =
        cluster.nodes().stream().map(LocalCluster.Node::http).collect(Collectors.joining(","));

    programs.add(
        client.start(
            environment,
            "driver",
            Stream.concat(Stream.of(command, urls), Stream.of(rest)).toArray()));
    return programs.getLast();
  }
}
