package io.tidewater.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.server.security.Tls;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Every secret is replaced as the manual says, on three real nodes that take jobs all the while.
 */
@Timeout(240)
class RotationTest {
  /** Nodes read their files every two seconds. */
  private static final long RELOAD_MILLIS = 2_500;

  @TempDir Path folder;

  @Test
  void noEnqueueFailsAndTheOldSecretsAreRefused() throws Exception {
    token("add", "root", "--admin", "*");
    String first = token("add", "app", "--produce", "q", "--work", "q");
    var settings =
        new LocalCluster.Settings(folder).memoryBytes(512 << 20).quotaBytes(300 << 20).secure(true);
    try (LocalCluster cluster = LocalCluster.start(settings);
        Tidewater before = connect(cluster, first)) {
      var producer = new AtomicReference<>(before);
      var isDone = new AtomicBoolean();
      var load =
          CompletableFuture.runAsync(() -> {
            while (!isDone.get()) {
              requireNonNull(producer.get()).enqueue(JobRequest.of("t", "").queue("q"));
            }
          });
      LeaseToken lease =
          before
              .leases()
              .lease("q", List.of(), 1, 30_000, 200_000)
              .jobs()
              .join()
              .getFirst()
              .lease();

      String second = token("rotate", "app", "--overlap", "1h");
      token("rotate-cluster");
      certs("--new-authority");
      Thread.sleep(RELOAD_MILLIS);
      try (Tidewater after = connect(cluster, second)) {
        producer.set(after);
        Path node = folder.resolve("certs").resolve(LocalLayout.HOST);
        Path old = Files.copy(node.resolve(Tls.CERTIFICATE), folder.resolve("old.pem"));
        token("rotate-cluster");
        certs(LocalLayout.HOST);
        Thread.sleep(RELOAD_MILLIS);
        // It was sealed with the secret before.
        assertThat(
                after.leases().report(List.of(Outcome.of(lease, Outcome.Action.COMPLETE))).join())
            .containsExactly(Outcome.Status.OK);

        certs("--revoke", old.toString());
        awaitInAnyLog(cluster, "the certificate is revoked");
        token("retire", "app");
        token("rotate-cluster");
        certs("--drop-old-authorities");
        Thread.sleep(RELOAD_MILLIS);
        assertThat(cluster.stop(3)).isZero();
        cluster.restart(3);
        cluster.awaitReady(3);

        isDone.set(true);
        load.join();
        assertThatThrownBy(() -> connect(cluster, first)).hasMessageContaining("not valid");
      }
    }
  }

  /** Whichever end of a connection reads the file first closes it. */
  private static void awaitInAnyLog(LocalCluster cluster, String text) throws Exception {
    for (int node = 0; !Files.readString(cluster.logOf(node % 3 + 1)).contains(text); node++) {
      Thread.sleep(50);
    }
  }

  private static Tidewater connect(LocalCluster cluster, String token) throws Exception {
    return new Access(token, cluster.access().authority()).client(cluster.addresses()).connect();
  }

  private String token(String... args) throws Exception {
    return run(Stream.of("token", "--file", folder.resolve("tokens.json").toString()), args);
  }

  private void certs(String... args) throws Exception {
    run(Stream.of("certs", "--dir", folder.resolve("certs").toString()), args);
  }

  private static String run(Stream<String> command, String... args) throws Exception {
    return Run.of(Stream.concat(command, Stream.of(args)).toArray(String[]::new)).ok().strip();
  }
}
