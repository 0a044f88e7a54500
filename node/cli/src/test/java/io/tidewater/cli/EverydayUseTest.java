package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The everyday commands, each in its own queue of one real node. */
@Timeout(180)
class EverydayUseTest {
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

  private static Run run(String... args) throws Exception {
    return Run.on(cluster, "", args);
  }

  @Test
  void aFileFromWindowsIsEnqueuedAndItsBadLinesAreNamed() throws Exception {
    String lines =
        """
        \uFEFF{"type":"t","id":"w1","payload":"café"}

        {"type":"t","payload":
        {"payload":"untyped"}
        {"type":"t","id":"w1"}\
        """
            .replace("\n", "\r\n");
    Run enqueue = Run.on(cluster, lines, "enqueue", "--queue", "windows");
    assertThat(enqueue.exitCode()).isEqualTo(1);
    assertThat(enqueue.out()).isEqualTo("1 saved, 1 duplicate, 2 invalid\n");
    assertThat(enqueue.err()).contains("line 3: ", "line 4: type is required");
    assertThat(run("job", "show", "w1", "--payload").ok()).isEqualTo("café");
  }

  @Test
  void aJsonArrayIsRefusedWhole() throws Exception {
    String array = "[\n{\"type\":\"t\"},\n{\"type\":\"t\",\"id\":\"last\"}\n]";
    Run.on(cluster, array, "enqueue", "--queue", "array").failedWith("one job a line");
    Run.on(cluster, "\n " + array, "enqueue", "--queue", "array").failedWith("one job a line");
    run("job", "show", "last").failedWith("no unfinished or dead job");
  }

  @Test
  void aLinesOwnDelayOfZeroStands() throws Exception {
    String lines = "{\"id\":\"now\",\"delay_ms\":0}\n{\"id\":\"later\"}";
    Run.on(cluster, lines, "enqueue", "-q", "delays", "-t", "t", "--delay", "1h").ok();
    assertThat(run("job", "show", "now", "--json").json().get("state").asString())
        .isNotEqualTo("delayed");
    assertThat(run("job", "show", "later", "--json").json().get("state").asString())
        .isEqualTo("delayed");
  }

  @Test
  void aCommandGetsThePayloadAsInputAndNoShellSeesIt() throws Exception {
    String payload = "$(echo no) `echo no`; * \n";
    run("enqueue", "-q", "shell", "-t", "t", "--id", "s1", "--payload", payload).ok();
    assertThat(run("work", "-q", "shell", "--count", "1", "--", "cat").ok()).isEqualTo(payload);
    run("job", "show", "s1").failedWith("no unfinished or dead job");
  }

  @Test
  void aCommandsOutputIsItsResultUnlessThatIsTooLong() throws Exception {
    run("policy", "set", "results", "--keep-finished", "1h").ok();
    Run.on(
            cluster,
            "{\"id\":\"r1\",\"payload\":\"65536\"}\n{\"id\":\"r2\",\"payload\":\"65537\"}",
            "enqueue",
            "-q",
            "results",
            "-t",
            "t")
        .ok();
    run(
            "work",
            "-q",
            "results",
            "--name",
            "w",
            "--count",
            "2",
            "--result",
            "--",
            "sh",
            "-c",
            "n=$(cat); yes | head -c $n")
        .ok();
    assertThat(run("job", "show", "r1", "--wait", "1m", "--result").ok())
        .isEqualTo("y\n".repeat(32_768));
    assertThat(run("job", "show", "r1").ok()).contains("completed", "see --result");
    run("job", "show", "r2", "--result").failedWith("the job is dead");
  }

  @Test
  void aCommandGetsItsJobsTraceAndNoPartOfTheWorkers() throws Exception {
    run("enqueue", "-q", "traced", "-t", "t", "-p", "x", "--header", "traceparent=own").ok();
    String script = "echo $TRACEPARENT,$TRACESTATE";
    var work =
        Run.command(cluster, "work", "-q", "traced", "--count", "1", "--", "sh", "-c", script);
    work.environment().put("TRACEPARENT", "deploy");
    work.environment().put("TRACESTATE", "deploy");
    assertThat(Run.of(work, "").ok()).isEqualTo("own,\n");
  }

  @Test
  void aRedriveOfABatchReachesThePartsOfItsInnerBatches() throws Exception {
    run("policy", "set", "nested", "--retry", "10ms").ok();
    String outer =
        run("enqueue", "-q", "nested", "-t", "outer", "-p", "", "--parts", "1").ok().strip();
    String inner =
        run(
                "enqueue", "-q", "nested", "-t", "inner", "-p", "", "--parts", "1", "--batch",
                outer, "--part", "0")
            .ok()
            .strip();
    run("enqueue", "-q", "nested", "-t", "page", "-p", "", "--batch", inner, "--part", "0").ok();
    assertThat(run("job", "list", "-q", "nested").ok()).contains("after its parts");
    run("work", "-q", "nested", "--count", "2", "--", "false").ok();
    while (!run("batch", "show", outer).ok().contains("1 of 1 parts failed")) {
      Thread.sleep(50);
    }

    assertThat(run("dead", "redrive", "-q", "nested", "--type", "outer").ok())
        .contains("1 redriven");
    assertThat(run("dead", "redrive", "--batch", outer).ok()).contains("2 redriven");

    assertThat(run("work", "-q", "nested", "--count", "3", "--json", "--", "true").ok())
        .containsSubsequence("page", "inner", "outer");
  }

  @Test
  void aFailingCommandEndsInADeadLetterThatCanBeRedriven() throws Exception {
    run("policy", "set", "failing", "--retry", "10ms").ok();
    run("enqueue", "-q", "failing", "-t", "t", "--id", "f1", "-p", "x").ok();
    run(
            "work",
            "-q",
            "failing",
            "--count",
            "2",
            "--",
            "sh",
            "-c",
            "echo broke at $TIDEWATER_JOB_ATTEMPT >&2; exit 3")
        .ok();
    assertThat(run("dead", "list", "-q", "failing", "--json").json().get("error").asString())
        .isEqualTo("exit code 3: broke at 2");
    assertThat(run("dead", "redrive", "-q", "failing", "--json").json().get("redriven").asInt())
        .isEqualTo(1);
    assertThat(
            run("work", "-q", "failing", "--count", "1", "--json", "--", "true")
                .json()
                .get("attempt")
                .asInt())
        .isEqualTo(1);
  }

  @Test
  void jobsWithAnOrderKeyShowWhatTheyWaitBehindAndRunInOrder() throws Exception {
    List<String> enqueue = List.of("enqueue", "-q", "ordered", "-t", "t", "--order-key", "doc");
    String first = run(with(enqueue, "-p", "one")).ok().strip();
    run(with(enqueue, "-p", "two", "--id", "e2")).ok();
    assertThat(run("job", "show", "e2", "--order-key", "doc").ok()).contains("blocked", first);
    String script = "echo $(cat) $TIDEWATER_JOB_ORDER_KEY";
    assertThat(run("work", "-q", "ordered", "--count", "2", "--", "sh", "-c", script).ok())
        .isEqualTo("one doc\ntwo doc\n");
    assertThat(run("policy", "set", "ordered", "--key-concurrency", "3").ok())
        .containsPattern("key-concurrency +3");
  }

  private static String[] with(List<String> words, String... more) {
    return Stream.concat(words.stream(), Stream.of(more)).toArray(String[]::new);
  }

  @Test
  void aCommandSnoozesItsJobWithAnExitCode() throws Exception {
    run("enqueue", "-q", "naps", "-t", "t", "--id", "n1", "-p", "x").ok();
    run("work", "-q", "naps", "--count", "1", "--snooze-exit", "75=1h", "--", "sh", "-c", "exit 75")
        .ok();
    var job = run("job", "show", "n1", "--json").json();
    assertThat(job.get("state").asString()).isEqualTo("delayed");
    assertThat(job.get("attempts").asInt()).isZero();
  }

  @Test
  void aLongErrorOfACommandKeepsBothEnds() throws Exception {
    run("enqueue", "-q", "wordy", "-t", "t", "-p", "x").ok();
    String script = "(echo first; seq 10000; echo last) >&2; exit 9";
    run("work", "-q", "wordy", "--count", "1", "--permanent-exit", "9", "--", "sh", "-c", script)
        .ok();
    assertThat(run("dead", "list", "-q", "wordy", "--json").json().get("error").asString())
        .startsWith("exit code 9: first\n1\n")
        .endsWith("\n10000\nlast");
  }

  @Test
  void aScheduledJobRunsUnderASharedLimit() throws Exception {
    run("limit", "set", "db", "--concurrency", "2").ok();
    assertThat(run("policy", "set", "timed", "--limit", "db").ok()).containsPattern("limit +db");
    run("limit", "delete", "db").failedWith("names this limit");
    run("schedule", "set", "tick", "--cron", "* * * * * *", "-q", "timed", "-t", "t", "-p", "tock")
        .ok();
    assertThat(run("work", "-q", "timed", "--count", "1", "--", "cat").ok()).isEqualTo("tock");
    assertThat(run("schedule", "list").ok()).contains("* * * * * * in UTC");
    assertThat(run("schedule", "delete", "tock").ok()).contains("Nothing has the name tock");
    assertThat(run("schedule", "delete", "tick").ok()).contains("Deleted.");
  }

  @Test
  void aTenantIsFoundPausedAndResumed() throws Exception {
    run("enqueue", "-q", "shared", "-t", "t", "--tenant", "acme", "-p", "held").ok();
    run("tenant", "set", "shared", "acme", "--rate", "5").ok();
    assertThat(run("tenant", "pause", "shared", "acme").ok()).contains("paused, 5.0 a second");
    assertThat(run("tenant", "top", "-q", "shared").ok()).containsPattern("acme +1 +0 +paused");
    assertThat(run("status", "-q", "shared").ok()).containsPattern("acme +1 +0 +paused");
    assertThat(run("job", "list", "--failed", "-q", "shared", "--json").ok()).isEmpty();

    run("tenant", "resume", "shared", "acme").ok();
    assertThat(run("work", "-q", "shared", "--count", "1", "--", "cat").ok()).isEqualTo("held");
    run("tenant", "set", "shared", "acme", "--clear", "rate").ok();
    assertThat(run("tenant", "list").ok()).doesNotContain("acme");
  }

  @Test
  void aPurgeOfAMisspeltQueueFails() throws Exception {
    run("purge", "-q", "never-used").failedWith("check its name");
  }

  @Test
  void aPolicyShowsItsTimesExactly() throws Exception {
    assertThat(run("policy", "set", "exact", "--retry", "1h30m20s", "--lease", "90500ms").ok())
        .contains("1h30m20s", "1m30s500ms");
  }

  @Test
  void aJobIsReplacedAndListed() throws Exception {
    run("enqueue", "-q", "edits", "-t", "t", "--id", "e1", "-p", "old").ok();
    run(
            "enqueue",
            "-q",
            "edits",
            "-t",
            "t",
            "--id",
            "e1",
            "-p",
            "new",
            "--run-again",
            "--expires-in",
            "1h")
        .ok();
    var job = run("job", "list", "-q", "edits", "--json").json();
    assertThat(job.get("payload").asString()).isEqualTo("new");
    assertThat(job.get("expires_in_ms").asLong()).isEqualTo(3_600_000);
  }

  @Test
  void aReportThatCannotBeWrittenStopsTheWorkerAndFailsNoJob() throws Exception {
    run("enqueue", "-q", "mute", "-t", "t", "--id", "m1", "-p", "x").ok();
    ProcessBuilder work =
        Run.command(cluster, "work", "-q", "mute", "--count", "1", "--json", "--", "true");
    Run.of(work.redirectOutput(new File("/dev/full")), "").failedWith("cannot write");
    run("job", "show", "m1").failedWith("no unfinished or dead job");
  }

  @Test
  void aCommandsChildrenAreKilledThoughItsPayloadIsUnread() throws Exception {
    run("policy", "set", "unread", "--max-run", "2s").ok();
    Run.on(cluster, "x".repeat(200_000), "enqueue", "-q", "unread", "-t", "t", "--payload-file=-")
        .ok();
    String script = "exec 3<&0; sleep 60 <&3 >/dev/null 2>&1 & echo $!; wait";
    String child = run("work", "-q", "unread", "--count", "1", "--", "sh", "-c", script).ok();
    // A zombie that nobody has reaped has no command.
    assertThat(ProcessHandle.of(Long.parseLong(child.strip())).flatMap(p -> p.info().command()))
        .isEmpty();
  }

  @Test
  void aChildThatHoldsTheCommandsPipesIsNoPartOfItsRun() throws Exception {
    run("policy", "set", "held", "--max-run", "2900ms").ok();
    Run.on(
            cluster,
            "x".repeat(200_000),
            "enqueue",
            "-q",
            "held",
            "-t",
            "t",
            "--id=h1",
            "--payload-file=-")
        .ok();
    String script = "exec 3<&0; sleep 10 <&3 & sleep 0.2; echo last words";
    Run work = run("work", "-q", "held", "--count", "1", "--json", "--", "sh", "-c", script);
    assertThat(work.err()).contains("last words");
    run("job", "show", "h1").failedWith("no unfinished or dead job");
  }

  @Test
  void theNextCommandWaitsUntilASlowReaderHasTheLastOnesOutput() throws Exception {
    Run.on(cluster, "{\"type\":\"t\"}\n".repeat(30), "enqueue", "-q", "loud").ok();
    String script =
        """
        "$@" work -q loud --count 30 -- sh -c 'seq -f "~%014g" 2000 >&2' 2>&1 | python3 -c '
        import os, time
        while part := os.read(0, 8192):
            os.write(1, part)
            time.sleep(0.02)' | tr -cd '~' | wc -c
        """;
    ProcessBuilder shell = Run.command(cluster);
    shell.command("sh", "-c", script, "sh", Run.launcher(folder).toString());
    assertThat(Run.of(shell, "").ok()).isEqualTo("60000\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"LC_ALL=C", "LANG=kl_XX.UTF-8"})
  void argumentsAndIdsKeepTheirBytesUnderAnyLocale(String locale) throws Exception {
    String script =
        """
        unset LC_ALL; export %s; queue=$$; word=$(printf 'caf\\303\\251')
        "$@" enqueue -q $queue -t t --id $word -p $word >/dev/null
        "$@" work -q $queue --count 1 -- sh -c 'cat; echo " $TIDEWATER_JOB_ID $0 $LC_ALL"' $word
        "$@" enqueue -q $queue -t t -p "$(printf 'caf\\351')"
        """
            .formatted(locale);
    ProcessBuilder shell = Run.command(cluster);
    shell.command("sh", "-c", script, "sh", Run.launcher(folder).toString());
    // Java cannot archive classes from the folders that tests use, and would say so.
    shell.environment().put("TIDEWATER_JAVA_OPTS", "-Xshare:off");
    Run run = Run.of(shell, "");
    assertThat(run.out()).isEqualTo("café café café " + (locale.endsWith("=C") ? "C\n" : "\n"));
    run.failedWith("is not UTF-8");
  }

  @Test
  void aCommandGetsItsCallersVariablesWhateverTheirNames() throws Exception {
    run("enqueue", "-q", "variables", "-t", "t", "-p", "x").ok();
    ProcessBuilder work = Run.command(cluster);
    String script = "\"$0\" work -q variables --count 1 -- printenv home lib jdk classpath main";
    work.command("sh", "-c", script, Run.launcher(folder).toString());
    work.environment().put("TIDEWATER_JAVA_OPTS", "-Xshare:off");
    List.of("home", "lib", "jdk", "classpath", "main")
        .forEach(it -> work.environment().put(it, "x"));
    assertThat(Run.of(work, "").out()).isEqualTo("x\n".repeat(5));
  }

  /** A terminal signals both. The command stands in for it, whatever signals this test ignores. */
  @ParameterizedTest
  @ValueSource(strings = {"HUP", "INT", "TERM"})
  void aSignalThatEndsTheWorkerAndItsCommandCostsNoAttempt(String signal) throws Exception {
    run("enqueue", "-q", signal, "-t", "t", "--id", signal, "-p", "x").ok();
    String script = Run.FIND_WORKER + "kill -$0 $worker; sleep 2; kill -$0 $$";
    ProcessBuilder work =
        Run.command(cluster, "work", "-q", signal, "--", "sh", "-c", script, signal);
    work.command().addAll(0, List.of("env", "--default-signal"));
    Run.of(work, "");

    assertThat(run("job", "show", signal, "--json").json().get("attempts").asInt()).isZero();
  }

  @Test
  void aCommandThatCannotStartCostsNoAttempt() throws Exception {
    run("enqueue", "-q", "typo", "-t", "t", "--id", "t1", "-p", "x").ok();
    run("work", "-q", "typo", "--", "./no-such-program").failedWith("no-such-program");
    assertThat(run("job", "show", "t1", "--json").json().get("attempts").asInt()).isZero();
  }

  @Test
  void aCancelByKeySparesALaterJobWithItsId() throws Exception {
    run("enqueue", "-q", "keys", "-t", "t", "--id", "k1", "-p", "old").ok();
    String key = run("job", "show", "k1", "--json").json().get("key").asString();
    run("job", "cancel", "k1", "--key", key).ok();
    run("enqueue", "-q", "keys", "-t", "t", "--id", "k1", "-p", "new").ok();
    run("job", "cancel", "k1", "--key", key).failedWith("k1 and that key");
  }

  @Test
  void aPurgeTakesOnlyWhatItNamesAndADryRunNothing() throws Exception {
    Run.on(
            cluster,
            "{\"type\":\"a\"}\n".repeat(3_000) + "{\"type\":\"b\"}\n",
            "enqueue",
            "-q",
            "purge")
        .ok();
    run("purge").failedWith("say which jobs");
    run("purge", "-t", "a").failedWith("--all for every queue");
    run("purge", "-q", "").failedWith("--queue must be");
    assertThat(run("purge", "-q", "purge", "--dry-run").ok()).isEqualTo("3,001 would be purged\n");
    assertThat(run("purge", "-q", "purge", "-t", "a").ok()).isEqualTo("3,000 purged\n");
    assertThat(
            run("status", "-q", "purge", "--json")
                .json()
                .get("types")
                .valueStream()
                .mapToInt(type -> type.get("unfinished").asInt())
                .sum())
        .isEqualTo(1);
  }

  @Test
  void aMisspeltQueueIsRefusedOrPointedOut() throws Exception {
    for (String command :
        List.of("tenant pause mial acme", "tenant delete mial acme", "resume mial")) {
      var refused = run(command.split(" "));
      assertThat(refused.exitCode()).as(command).isOne();
      assertThat(refused.err()).contains("mial has never had a job or a policy");
    }

    var ahead = run("tenant", "set", "mial", "acme", "--rate", "5");
    assertThat(ahead.ok()).contains("5.0 a second").doesNotContain("paused");
    assertThat(ahead.err()).contains("mial has never had a job or a policy");
    assertThat(run("tenant", "delete", "mial", "acme").ok()).contains("none");
  }

  @Test
  void pausingOrResumingAQueueNamesTheTypesThatItPassesBy() throws Exception {
    run("pause", "held", "--new-queue").ok();
    run("resume", "held", "urgent").ok();
    run("pause", "held", "broken").ok();
    assertThat(run("resume", "held").err())
        .contains("broken has its own setting, and stays paused");
    assertThat(run("pause", "held").err())
        .contains("urgent has its own setting, and is not paused");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "work --slots 0 -- true",
        "work --count 0 -- true",
        "enqueue --payload x",
        "dead list --limit 0",
        "policy set q t --retry soon"
      })
  void aWrongCommandLineExitsWithTwo(String line) throws Exception {
    Run wrong = run(line.split(" ", -1));
    assertThat(wrong.exitCode()).as(wrong.err()).isEqualTo(2);
  }

  @Test
  void mistakesAtStartAreNamed() throws Exception {
    LocalCluster.Node node = cluster.nodes().getFirst();
    String fresh = folder.resolve("fresh").toString();
    Path config =
        Files.writeString(folder.resolve("node.conf"), "# A node\r\nlisten = 0.0.0.0:0\r\n");
    Run.of("server", "--dta", fresh).failedWith("--dta");
    Run.of("server", "--data", fresh, "--listen", node.address()).failedWith("already in use");
    Run.of("server", "--data", node.data()).failedWith("is locked");
    Run mistaken = Run.of("server", "--data", fresh, "--config", config.toString());
    mistaken.failedWith("beyond loopback");
    assertThat(mistaken.exitCode()).as("the code that no supervisor retries").isEqualTo(2);
    Run.of("dev", "--dir", folder.resolve("cluster").toString()).failedWith("is locked");
    run("init", "--copies", "1").failedWith("belongs to a cluster already");
  }
}
