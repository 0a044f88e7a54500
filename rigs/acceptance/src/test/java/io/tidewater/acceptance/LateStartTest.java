package io.tidewater.acceptance;

import static io.tidewater.acceptance.Client.Trait.HTTP;
import static io.tidewater.acceptance.Client.Trait.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.acceptance.FaultyProxy.Reply;
import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;

/** No client starts a job long after it was cancelled. {@link Conformance} has the drivers. */
@ExtendWith(SharedCluster.class)
@Timeout(120)
class LateStartTest {
  private final String queue = UUID.randomUUID().toString();
  private final LocalCluster cluster;
  private final Api api;
  @AutoClose private final FaultyProxy proxy;

  LateStartTest(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    api = new Api(cluster);
    proxy = new FaultyProxy(cluster.nodes().getFirst().http());
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  @ParameterizedTest
  @ClientsWith(WORKER)
  void aWorkerThatWasPausedSkipsWhatWasCancelledMeanwhile(Client client) throws Exception {
    try (Program worker = work(client)) {
      enqueue("first", "x");
      awaitFinished("first");
      awaitIdleWorker();
      signal(worker, "STOP");
      enqueue("cancelled", "x");
      // A lease shows once it has lasted a second.
      Api.eventually(() -> assertThat(stateOf("cancelled")).isEqualTo("leased"));
      // Any sooner it could overtake from another shard, and use up the worker's one poll.
      enqueue("kept", "x");
      cancel("cancelled");
      signal(worker, "CONT");
      awaitFinished("kept");
      assertThat(worker.said("start")).containsExactly("first 1", "kept 1");
    }
  }

  @Test
  void aNodeJobThatWasCancelledBehindABlockingHandlerNeverStarts() throws Exception {
    enqueue("blocks", "block 1200");
    String blocks = api.lease(queue, 1).getFirst().toString();
    enqueue("cancelled", "x");
    String both = "{\"jobs\":[" + blocks + "," + api.lease(queue, 1).getFirst() + "]}";
    cancel("cancelled");
    proxy.next(_ -> new Reply(200, both));
    try (Program worker = work(Client.NODE)) {
      enqueue("last", "x");
      awaitFinished("last");
      assertThat(worker.said("start")).containsExactly("blocks 1", "last 1");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aLinkThatIsAlwaysSlowStillGetsItsJobs(Client client) throws Exception {
    proxy.always(post -> {
      Reply reply = post.deliver();
      Thread.sleep(1_000);
      return reply;
    });
    enqueue("slow", "x");
    try (Program worker = work(client)) {
      awaitFinished("slow");
      assertThat(worker.said("start")).containsExactly("slow 1");
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void aLongPollIsNotCheckedForHavingWaited(Client client) throws Exception {
    List<String> sent = new CopyOnWriteArrayList<>();
    CountDownLatch polls = new CountDownLatch(1);
    proxy.always(post -> {
      sent.add(post.body());
      polls.countDown();
      return post.deliver();
    });
    try (var _ = work(client)) {
      polls.await();
      // On a busy machine a delivery may really be late, but not each time.
      for (int i = 0; i < 5 && (i == 0 || sent.toString().contains("extend")); i++) {
        Thread.sleep(1_200);
        sent.clear();
        enqueue("j" + i, "x");
        awaitFinished("j" + i);
      }
      assertThat(sent).noneMatch(body -> body.contains("extend"));
    }
  }

  @ParameterizedTest
  @ClientsWith({HTTP, WORKER})
  void anOlderNodesPollThatOutlastedTheLeaseStillGivesAWholeRun(Client client) throws Exception {
    proxy.next(post -> {
      Thread.sleep(3_100);
      enqueue("j", "sleep 200");
      return new Reply(200, post.deliver().body());
    });
    try (Program worker = work(client, 3_000)) {
      Api.eventually(() -> assertThat(worker.said("start")).isNotEmpty());
      awaitFinished("j");
      assertThat(worker.said("start")).containsExactly("j 1");
    }
  }

  private Program work(Client client) throws IOException {
    return work(client, 600_000);
  }

  private Program work(Client client, int leaseMillis) throws IOException {
    return client.drive(cluster, proxy.address(), "work", queue, 8, leaseMillis, 0);
  }

  private void enqueue(String id, String payload) {
    String job = "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s}]}";
    api.post("/v1/jobs", job, id, queue, payload).ok();
  }

  private void cancel(String id) {
    api.call("DELETE", pathOf(id), "").ok();
  }

  private String stateOf(String id) {
    return api.get(pathOf(id)).ok().get("state").asString();
  }

  private void awaitFinished(String id) throws InterruptedException {
    Api.eventually(() -> assertThat(api.get(pathOf(id)).status()).isEqualTo(404));
  }

  /** A poller that holds no job is listed only while its next poll waits at the dispatcher. */
  private void awaitIdleWorker() throws InterruptedException {
    Api.eventually(() ->
        assertThat(api.get("/v1/workers?queue=" + queue).ok().findValuesAsString("running"))
            .containsOnly("0"));
  }

  private String pathOf(String id) {
    return "/v1/jobs/" + id + "?queue=" + queue;
  }

  private static void signal(Program worker, String name) throws Exception {
    Program.run(Path.of("."), Map.of(), "sh", "-c", "kill -" + name + " " + worker.process().pid());
  }
}
