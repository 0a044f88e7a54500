package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.client.JobRequest;
import io.tidewater.client.Selections;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.ClosedForRestore;
import io.tidewater.protocol.PolicyChange;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
final class RestoreCommandTest {
  @TempDir Path folder;

  private LocalCluster start() throws Exception {
    return LocalCluster.start(
        new LocalCluster.Settings(folder.resolve("data")).nodes(1).quotaBytes(300 << 20));
  }

  @Test
  void theCommandThatAMergePrintsRunsItsJobs() throws Exception {
    try (LocalCluster cluster = start();
        Tidewater client = Tidewater.connect(cluster.addresses().getFirst())) {
      String file = folder.resolve("backup").toString();
      client.enqueue(JobRequest.of("t", "").queue("one"));
      client.enqueue(JobRequest.of("t", "").queue("another"));
      assertThat(Run.on(cluster, "", "backup", file).ok()).contains("2 jobs");
      client.admin().purge(Selections.all()).run();

      String printed = Run.on(cluster, "", "restore", file, "--merge").ok();
      assertThat(client.admin().stats(false).unfinished()).isZero();
      String[] words = printed.lines().toList().getLast().strip().split(" ", -1);
      Run.of(Arrays.copyOfRange(words, 1, words.length)).ok();

      assertThat(client.admin().stats(false).unfinished()).isEqualTo(2);
    }
  }

  private static void close(Tidewater client) {
    var closing = PolicyChange.restoring(ClosedForRestore.policyFor("lost"));
    client
        .admin()
        .changePolicy(ClosedForRestore.POLICY.queue(), ClosedForRestore.POLICY.type(), closing);
  }

  @Test
  void aWorkerDoesNotTakeAClosedClusterForAnIdleOne() throws Exception {
    try (LocalCluster cluster = start();
        Tidewater client = Tidewater.connect(cluster.addresses().getFirst())) {
      close(client);

      Run.on(cluster, "", "work", "--until-idle", "1s", "--timeout", "5s", "--", "true")
          .failedWith("closed");
    }
  }

  @Test
  void statusFailsAndSaysHowToOpenAClosedCluster() throws Exception {
    try (LocalCluster cluster = start();
        Tidewater client = Tidewater.connect(cluster.addresses().getFirst())) {
      close(client);

      Run status = Run.on(cluster, "", "status");
      assertThat(status.exitCode()).isOne();
      assertThat(status.out()).contains("closed", "restore --abandon");
      Run.on(cluster, "", "enqueue", "--type", "t", "--payload", "x").failedWith("closed");

      assertThat(Run.on(cluster, "", "restore", "--abandon").ok()).contains("open");
      assertThat(Run.on(cluster, "", "status").ok()).doesNotContain("closed");
      assertThat(client.enqueue("t", "").isSaved()).isTrue();
    }
  }
}
