package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What becomes of the processes that `work` starts. Each job is named after its queue. */
@Timeout(180)
@EnabledOnOs(OS.LINUX)
class CommandProcessesTest {
  @TempDir static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(folder.resolve("cluster")).nodes(1).quotaBytes(300 << 20));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void ctrlCLetsACommandFinish() throws Exception {
    enqueue("terminal", "");
    Run work =
        work("terminal", "trap 'exit 0' INT; kill -s INT -- -${worker}; sleep 0.2; echo whole");
    assertThat(work.out()).isEqualTo("whole\n");
    assertThat(job("terminal").get("state").asString()).isEqualTo("completed");
  }

  /** As systemd does by default. */
  @Test
  void aSignalToEveryProcessCompletesNothing() throws Exception {
    enqueue("unit", "");
    work(
        "unit",
        "trap 'exit 0' TERM; kill ${worker} $$ $(grep -ls \"^PPid:.${worker}$\" /proc/*/status | tr -dc"
            + " '0-9\\n')");
    JsonNode job = job("unit");
    assertThat(job.get("state").asString()).isNotEqualTo("completed");
    assertThat(job.get("attempts").asInt()).isZero();
  }

  @Test
  void aCommandThatStartsItsOwnSessionKeepsItsExitCode() throws Exception {
    enqueue("session", "");
    work("session", "exec setsid sh -c 'exit 3'");
    assertThat(job("session").get("state").asString()).isNotEqualTo("completed");
    assertThat(job("session").get("attempts").asInt()).isOne();
  }

  @Test
  void soDoesOneThatSignalsItsOwnGroup() throws Exception {
    enqueue("group", "");
    work("group", "for s in USR1 USR2 ALRM PIPE; do trap '' $s; kill -s $s 0; done");
    assertThat(job("group").get("state").asString()).isEqualTo("completed");
  }

  @Test
  void aResultIsReadToItsEnd() throws Exception {
    enqueue("late", "");
    work("late", "printf first; (sleep 2; printf last) 2>&- &", "--result").ok();
    assertThat(job("late").get("result").asString()).isEqualTo("firstlast");
  }

  @Test
  void anOverrunEndsTheProcessesThatLeftTheirParent() throws Exception {
    Run.on(cluster, "", "policy", "set", "orphans", "--max-run", "1s").ok();
    enqueue("orphans", "");
    String script =
        "s='sleep 20; echo ran on'; (sh -c \"$s\" & timeout 30 sh -c \"$s\" &); sleep 60";
    assertThat(work("orphans", script).out()).isEmpty();
  }

  @Test
  void aKilledWorkerTakesItsCommandsAlong() throws Exception {
    enqueue("killed", "");
    assertThat(work("killed", "sleep 1; kill -9 ${worker}; sleep 20; echo ran on").out()).isEmpty();
  }

  @Test
  void evenThoseInAGroupOrSessionOfTheirOwn() throws Exception {
    enqueue("groups", "");
    String script =
        """
        s='sleep 10; echo ran on'; (timeout 30 sh -c "$s" &)
        setsid sh -c "sleep 1; kill -9 ${worker}; $s"; true
        """;
    assertThat(work("groups", script).out()).isEmpty();
  }

  @Test
  void aCommandGetsExactlyTheLaunchersEnvironment() throws Exception {
    enqueue("exact", "");
    ProcessBuilder work = Run.command(cluster);
    String launcher = Run.launcher(folder).toString();
    work.command(launcher, "work", "-q", "exact", "--count", "1", "--", "env", "-0");
    Map<String, String> given = work.environment();
    given.keySet().retainAll(List.of("PATH", "TIDEWATER_SERVERS"));
    given.put("JAVA_HOME", System.getProperty("java.home"));
    given.put("TIDEWATER_JAVA_OPTS", "-Xshare:off");
    given.put("SHELLOPTS", "allexport:pipefail");
    given.put("BASHOPTS", "nullglob");
    List.of("PS1", "PS4", "IFS", "OLDPWD", "RANDOM", "OPTIND", "BASH", "odd.name")
        .forEach(name -> given.put(name, "7"));
    assertThat(Run.of(work, "").ok().split("\0", -1))
        .filteredOn(entry -> !entry.matches("|TIDEWATER_JOB_.*|TRACE.*"))
        .containsExactlyInAnyOrderElementsOf(
            given.entrySet().stream().map(String::valueOf).toList());
  }

  @Test
  void aSitesOptionsForTheJvmStayOutOfACommandsOutput() throws Exception {
    ProcessBuilder status = Run.command(cluster);
    status.command(Run.launcher(folder).toString(), "status", "--json");
    status.environment().put("JAVA_HOME", System.getProperty("java.home"));
    status.environment().put("TIDEWATER_JAVA_OPTS", "-Xshare:off");
    status
        .environment()
        .put("JAVA_TOOL_OPTIONS", "-XX:+UseG1GC -Xlog:gc -XX:+PrintCommandLineFlags");

    assertThat(Run.of(status, "").ok()).startsWith("{").hasLineCount(1);
  }

  @Test
  void anEmptyFileIsNotTakenForTheDefaultSettings() throws Exception {
    Path file = Files.writeString(folder.resolve("empty.conf"), "# Nothing yet.\n");

    assertThat(Run.of("server", "--config", file.toString(), "--print-jvm-flags").err())
        .contains(file + " has no settings");
  }

  @Test
  void aWorkerWhoseOutputHasNoReaderGivesItsJobBackAndStops() throws Exception {
    enqueue("unread", "");
    ProcessBuilder work = Run.command(cluster, "work", "-q", "unread", "--count", "1", "--", "yes");
    work.command().addAll(0, List.of("bash", "-o", "pipefail", "-c", "\"$@\" | head -1", "bash"));
    Run.of(work, "").failedWith("cannot write to standard output");
    assertThat(job("unread").get("attempts").asInt()).isZero();
  }

  @Test
  void aProcessThatOutlivesAKilledWorkerReadsTheWholePayload() throws Exception {
    enqueue("cut", ",\"payload\":\"" + "x".repeat(1 << 20) + "\"");
    String script =
        "exec 3<&0; (setsid sh -c \"sleep 0.5; kill -9 ${worker}; sleep 0.2; wc -c\" <&3 &); sleep 20";
    assertThat(work("cut", script).out()).isEqualTo((1 << 20) + "\n");
  }

  @Test
  void aTraceThatNoEnvironmentHoldsIsLeftOut() throws Exception {
    String state = "é".repeat(70_000);
    enqueue("trace", ",\"headers\":{\"traceparent\":\"own\",\"tracestate\":\"" + state + "\"}");
    assertThat(work("trace", "echo $TRACEPARENT,$TRACESTATE").ok()).isEqualTo("own,\n");
  }

  @Test
  void aWorkerUnderLoadMeetsNoErrorAndLeaksNoDescriptor() throws Exception {
    String line = "{\"type\":\"t\",\"payload\":\"" + "x".repeat(5_000) + "\"}\n";
    Run.on(cluster, line.repeat(1_000), "enqueue", "-q", "load").ok();
    ProcessBuilder work =
        Run.command(cluster, "work", "-q", "load", "-j", "8", "--count", "1000", "--", "wc", "-c");
    work.command().addAll(0, List.of("sh", "-c", "ulimit -n 400; exec \"$@\"", "sh"));
    Run run = Run.of(work, "");
    assertThat(run.ok()).isEqualTo("5000\n".repeat(1_000));
    assertThat(run.err()).doesNotContainIgnoringCase("error", "exception", "tidewater:");
  }

  private static void enqueue(String queue, String fields) throws Exception {
    Run.on(cluster, "", "policy", "set", queue, "--keep-finished", "1h").ok();
    String line = "{\"type\":\"t\",\"id\":\"" + queue + "\"" + fields + "}";
    Run.on(cluster, line, "enqueue", "-q", queue).ok();
  }

  /** The worker leads a process group, as under a terminal's shell. */
  private static Run work(String queue, String script, String... options) throws Exception {
    ProcessBuilder work = Run.command(cluster, "work", "-q", queue, "--count", "1");
    work.command().addAll(0, List.of("setsid", "env", "--default-signal"));
    work.command().addAll(List.of(options));
    work.command().addAll(List.of("--", "sh", "-c", Run.FIND_WORKER + script));
    // Java would close its pipe when the worker exits, and miss what is written later.
    work.command().addAll(0, List.of("bash", "-o", "pipefail", "-c", "\"$@\" | cat", "bash"));
    return Run.of(work, "");
  }

  private static JsonNode job(String id) throws Exception {
    return Run.on(cluster, "", "job", "show", id, "--json").json();
  }
}
