package io.tidewater.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A Python worker whose handler holds the interpreter's lock, under leases of 4 s. The node has a
 * token file and a private authority, which only the program's own TLS context trusts.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class PythonStandbyTest {
  private LocalCluster cluster;
  private Path authority;
  private String token;
  private Api api;
  private String queue;

  @BeforeAll
  void install(@TempDir Path directory) throws Exception {
    ClientPackages.install();
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory.resolve("cluster"))
                .nodes(1)
                .secure(true)
                .memoryBytes(512 << 20)
                .quotaBytes(300 << 20));
    authority = requireNonNull(cluster.access().authority());
    token = requireNonNull(cluster.access().token());
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, Api.trustIn(authority), null);
    HttpClient http = HttpClient.newBuilder().sslContext(tls).build();
    api = new Api(http, List.of(url()), List.of("Authorization", "Bearer " + token));
  }

  @BeforeEach
  void nameQueue() {
    queue = UUID.randomUUID().toString();
  }

  @AfterAll
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aBlockedWorkerKeepsItsLeaseAndIsNotToldToStop() throws Exception {
    try (Program worker = startWorker()) {
      block(worker, 9);
      assertThat(attemptsOfferedWithin(7_000)).isEmpty();
      Api.eventually(() -> assertThat(worker.said("cancelled")).containsExactly("False"));
      Api.eventually(
          () -> assertThat(api.get("/v1/jobs/j9?queue=" + queue).status()).isEqualTo(404));
      assertThat(worker.text()).isEqualTo("start 1\ncancelled False\n");
    }
  }

  @Test
  void aPausedWorkerLosesItsLease() throws Exception {
    try (Program worker = startWorker()) {
      block(worker, 600);
      signal("STOP", worker.process().pid());
      assertThat(attemptsOfferedWithin(15_000)).containsExactly("1");
    }
  }

  @Test
  void aWorkerThatIsBlockedPastItsLongestRunLosesItsLease() throws Exception {
    api.call("PUT", "/v1/policies/" + queue + "/t", "{'lease_ms':4000,'max_run_ms':4000}").ok();
    try (Program worker = startWorker()) {
      block(worker, 600);
      assertThat(attemptsOfferedWithin(15_000)).containsExactly("1");
    }
  }

  @Test
  void aKilledWorkerTakesItsStandbyWithIt() throws Exception {
    try (Program worker = startWorker()) {
      block(worker, 600);
      ProcessHandle standby = standbyOf(worker);
      worker.process().destroyForcibly();
      assertThat(attemptsOfferedWithin(15_000)).containsExactly("1");
      // An orphan that nobody has reaped counts as alive, but has no command.
      Api.eventually(() -> assertThat(standby.info().command()).isEmpty());
    }
  }

  @Test
  void aWorkerThatBecomesAnotherProgramLosesItsLeaseThoughItsForkLivesOn() throws Exception {
    try (Program worker = startWorker(Map.of("TOKEN", token, "EXEC", "yes"))) {
      block(worker, 600);
      assertThat(attemptsOfferedWithin(15_000)).containsExactly("1");
    }
  }

  @Test
  void aBlockedWorkerWithNoStandardInputKeepsItsLease() throws Exception {
    try (Program worker = startWorker(Map.of("TOKEN", token, "NO_INPUT", "yes"))) {
      block(worker, 600);
      assertThat(attemptsOfferedWithin(7_000)).isEmpty();
    }
  }

  @Test
  void aKilledStandbyIsReplaced() throws Exception {
    try (Program worker = startWorker()) {
      block(worker, 0);
      ProcessHandle first = standbyOf(worker);
      first.destroyForcibly();
      Api.eventually(() -> assertThat(standbysOf(worker)).hasSize(1).doesNotContain(first));
      block(worker, 600);
      assertThat(attemptsOfferedWithin(7_000)).isEmpty();
    }
  }

  @Test
  void aStopSignalToTheWholeGroupLeavesTheStandbyForTheGrace() throws Exception {
    try (Program worker = startWorker()) {
      block(worker, 9);
      assertThat(attemptsOfferedWithin(3_000)).isEmpty();
      ProcessHandle standby = standbyOf(worker);
      signal("TERM", standby.pid());
      assertThat(attemptsOfferedWithin(5_000)).isEmpty();
      signal("TERM", worker.process().pid());
      assertThat(worker.awaitExit()).isZero();
      Api.eventually(() -> assertThat(standby.info().command()).isEmpty());
    }
  }

  @Test
  void theStandbySendsNothingToACertificateThatTheWorkerHasNotAccepted() throws Exception {
    enqueue(0);
    String lease = api.lease(queue, 1).getFirst().get("lease").asString();
    String script =
        """
        import sys, time
        from tidewater._nodes import url_of
        from tidewater._standby import Standby
        url, token, lease = sys.argv[1:]
        standby = Standby([url_of(url, secure=True)], token)
        standby.start(greet_nodes=lambda: None)
        standby.cover(lease, 4000, ends_at=0, renew_until=float("inf"))
        time.sleep(600)
        """;
    List<String> command = List.of("python3", "-c", script, url(), token, lease);
    try (Program program = Program.start(ClientPackages.DIRECTORY, Map.of(), command)) {
      Api.eventually(() ->
          assertThat(program.text()).contains("the worker has not accepted this certificate"));
    }
  }

  @Test
  void aProgramThatWaitsForAllItsChildrenWaitsForNoStandbyAndAClosedOneEnds() throws Exception {
    String script =
        """
        import os, signal, sys, time
        from tidewater._nodes import url_of
        from tidewater._standby import Standby
        signals = {signal.SIGUSR1}
        signal.pthread_sigmask(signal.SIG_BLOCK, signals)
        standby = Standby([url_of(sys.argv[1], secure=True)], None)
        standby.start(greet_nodes=lambda: None)
        try:
            os.wait()
        except ChildProcessError:
            print("no children", flush=True)
        signal.sigwait(signals)
        standby.close()
        time.sleep(600)
        """;
    List<String> command = List.of("python3", "-c", script, url());
    try (Program program = Program.start(ClientPackages.DIRECTORY, Map.of(), command)) {
      Api.eventually(() -> assertThat(program.text()).contains("no children"));
      assertThat(standbysOf(program)).hasSize(1);
      signal("USR1", program.process().pid());
      Api.eventually(() -> assertThat(standbysOf(program)).isEmpty());
      assertThat(program.text()).doesNotContain("standby");
    }
  }

  @Test
  void aFrozenProgramStartsNoCopyOfItselfAndStillRunsJobs() throws Exception {
    try (Program worker = startWorker(Map.of("TOKEN", token, "FROZEN", "yes"))) {
      block(worker, 0);
      Api.eventually(
          () -> assertThat(api.get("/v1/jobs/j0?queue=" + queue).status()).isEqualTo(404));
      assertThat(worker.process().children()).isEmpty();
      assertThat(standbysOf(worker)).isEmpty();
      assertThat(worker.text()).contains("leases will not be renewed");
    }
  }

  @Test
  @ExpectedToFail(value = "busy-interpreter-loses-leases", withExceptions = AssertionError.class)
  void aFrozenProgramKeepsItsLeaseWhileBlocked() throws Exception {
    try (Program worker = startWorker(Map.of("TOKEN", token, "FROZEN", "yes"))) {
      block(worker, 600);
      assertThat(attemptsOfferedWithin(7_000)).isEmpty();
    }
  }

  private String url() {
    return cluster.nodes().getFirst().http();
  }

  private Program startWorker() throws IOException {
    return startWorker(Map.of("TOKEN", token));
  }

  private Program startWorker(Map<String, String> environment) throws IOException {
    return Program.start(
        ClientPackages.DIRECTORY,
        environment,
        List.of("python3", "blocker.py", url(), queue, authority.toString()));
  }

  private void block(Program worker, int seconds) throws InterruptedException {
    int before = worker.said("start").size();
    enqueue(seconds);
    Api.eventually(() -> assertThat(worker.said("start")).hasSize(before + 1));
  }

  private void enqueue(int seconds) {
    String job = "{'jobs':[{'queue':%s,'type':'t','id':%s,'payload':%s}]}";
    assertThat(api.post("/v1/jobs", job, queue, "j" + seconds, "" + seconds).statuses())
        .containsExactly("saved");
  }

  private List<String> attemptsOfferedWithin(int millis) {
    return api.post("/v1/leases", "{'queue':%s,'wait_ms':%s}", queue, millis)
        .ok()
        .findValuesAsString("attempt");
  }

  private static ProcessHandle standbyOf(Program worker) {
    return standbysOf(worker).getFirst();
  }

  private static List<ProcessHandle> standbysOf(Program worker) {
    String mark = " standby-of-" + worker.process().pid();
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().orElse("").endsWith(mark))
        .toList();
  }

  private void signal(String name, long process) throws Exception {
    Program.run(ClientPackages.DIRECTORY, Map.of(), "sh", "-c", "kill -" + name + " " + process);
  }
}
