package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.client.JobRequest;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Schedules;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.mirror.MirrorStatus;
import io.tidewater.server.PrimaryAccess;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

@Timeout(180)
final class MirrorCommandTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path folder;

  private LocalCluster.Settings one(String name) {
    return new LocalCluster.Settings(folder.resolve(name)).nodes(1).quotaBytes(300 << 20);
  }

  private static Tidewater connect(LocalCluster cluster) throws Exception {
    return cluster.access().client(cluster.addresses()).connect();
  }

  private static void awaitCopy(Tidewater standby) throws InterruptedException {
    long now = standby.admin().stats(false).timeMillis();
    while (standby.admin().mirror().status().map(MirrorStatus::asOfMillis).orElse(0L) <= now) {
      Thread.sleep(100);
    }
  }

  @Test
  void aPlannedPromotionOverTlsClosesThePrimaryAndLosesNothing() throws Exception {
    Path token = Files.writeString(folder.resolve("token"), "wrong");
    try (LocalCluster primary = LocalCluster.start(one("primary").secure(true));
        LocalCluster standby =
            LocalCluster.start(
                one("standby").primary(new PrimaryAccess(token, primary.access().authority())));
        Tidewater old = connect(primary);
        Tidewater next = connect(standby)) {
      String from = primary.addresses().getFirst();
      old.admin().changePolicy("mail", "*", new PolicyEdit().lease(Duration.ofSeconds(7)));
      old.admin()
          .putSchedule(
              "yearly",
              Schedules.cron("0 0 1 1 *", ZoneId.of("UTC"), JobRequest.of("t", "secret")));
      old.enqueue(JobRequest.of("t", "first").id("first"));

      Run.on(standby, "", "mirror", "start", "--from", from).failedWith("token is not valid");
      assertThat(next.admin().mirror().status()).isEmpty();
      Files.writeString(token, primary.access().token(), StandardCharsets.UTF_16);
      Run.on(standby, "", "mirror", "start", "--from", from).failedWith(token + " is not text");
      Files.writeString(token, "\uFEFF" + primary.access().token() + "\r\n");
      Run.on(standby, "", "mirror", "start", "--from", from).ok();
      awaitCopy(next);
      assertThat(Run.on(standby, "", "status").ok()).contains("is a standby", "behind");
      assertThatThrownBy(() -> next.enqueue("t", "")).hasMessageContaining("is a standby");
      assertThatThrownBy(() -> next.admin().deletePolicy("mail", "*"))
          .hasMessageContaining("is a standby");
      Run.on(standby, "", "mirror", "promote").failedWith("--yes");

      old.enqueue(JobRequest.of("t", "last").id("last"));
      JsonNode outcome = Run.on(standby, "", "mirror", "promote", "--yes", "--json").json();

      assertThat(outcome.get("lag_ms").asLong()).isZero();
      assertThatThrownBy(() -> old.enqueue("t", "")).hasMessageContaining("has taken");
      assertThat(Stream.of("first", "last")).allMatch(id -> next.admin().lookUp(id).isPresent());
      assertThat(next.admin().policy("mail", "*").own().leaseMillis()).isEqualTo(7_000);
      assertThat(next.admin().schedules()).containsOnlyKeys("yearly");
      assertThat(next.enqueue("t", "").isSaved()).isTrue();
      Run.on(standby, "", "mirror", "abandon").failedWith("cannot be undone");
    }
  }

  @Test
  void aPrimaryThatReturnsIsClosedAndItsLastJobsAreMerged() throws Exception {
    try (LocalCluster standby = LocalCluster.start(one("standby"));
        Tidewater next = connect(standby)) {
      int port;
      try (LocalCluster primary = LocalCluster.start(one("primary"));
          Tidewater old = connect(primary)) {
        port = Integer.parseInt(primary.addresses().getFirst().replaceFirst(".*:", ""));
        old.enqueue(JobRequest.of("t", "").id("copied"));
        next.admin().mirror().start(primary.addresses(), PATIENCE);
        assertThatThrownBy(() -> next.admin().mirror().start(standby.addresses(), PATIENCE))
            .hasMessageContaining("keeps its earlier addresses");
        awaitCopy(next);
      }

      Run.on(standby, "", "mirror", "promote", "--yes").failedWith("promote --yes --force");
      assertThat(next.admin().mirror().status().orElseThrow().state())
          .isEqualTo(MirrorStatus.State.FOLLOWING);
      String printed = Run.on(standby, "", "mirror", "promote", "--yes", "--force").ok();
      assertThat(printed).contains("without the primary");

      try (LocalCluster primary = LocalCluster.start(one("primary").firstPort(port));
          Tidewater old = connect(primary)) {
        old.enqueue(JobRequest.of("t", "").id("stranded"));
        assertThatThrownBy(() -> next.admin().mirror().start(primary.addresses(), PATIENCE))
            .hasMessageContaining("never a standby again");
        List<String> words = List.of(printed.lines().toList().getLast().strip().split(" ", -1));
        Run.of(words.stream().skip(1).toArray(String[]::new)).ok();
        assertThatThrownBy(() -> old.enqueue("t", "")).hasMessageContaining("has taken");

        Path file = folder.resolve("backup");
        old.admin().backups().write(file, _ -> {});
        next.admin().backups().restore(file, /* merge= */ true, _ -> {});
      }
      assertThat(next.admin().stats(false).unfinished()).isOne();
      assertThat(next.admin().lookUp("stranded").orElseThrow().lastError()).contains("salvaged");
    }
  }

  @Test
  void onlyAnEmptyClusterStartsAndOnlyFromAnother() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(one("alone"));
        Tidewater client = connect(cluster)) {
      var mirror = client.admin().mirror();
      assertThatThrownBy(() -> mirror.start(cluster.addresses(), PATIENCE))
          .hasMessageContaining("this very cluster");
      assertThatThrownBy(() -> mirror.promote(true, PATIENCE)).hasMessageContaining("no standby");

      client.enqueue("t", "");
      assertThatThrownBy(() -> mirror.start(cluster.addresses(), PATIENCE))
          .hasMessageContaining("has jobs");
      assertThat(client.enqueue("t", "").isSaved()).isTrue();
    }
  }
}
