package io.tidewater.acceptance;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import tools.jackson.databind.JsonNode;

/**
 * What the tests share that hold every {@link Client} to the same behaviour, each through its
 * driver in {@code conformance/}.
 *
 * <p>{@code produce SERVERS QUEUE COUNT PAUSE_MS} enqueues jobs, of which the second is invalid,
 * and pauses after each twenty. {@code work SERVERS QUEUE SLOTS LEASE_MS GRACE_MS} does what each
 * payload says, until SIGTERM. Both print what happens.
 */
abstract class Conformance {
  final LocalCluster cluster;
  final Api api;

  Conformance(LocalCluster cluster) {
    this.cluster = cluster;
    api = new Api(cluster);
  }

  @BeforeAll
  static void install() throws Exception {
    ClientPackages.install();
  }

  Program start(Client client, String command, String queue, Object... numbers) throws IOException {
    String urls =
        cluster.nodes().stream().map(LocalCluster.Node::http).collect(Collectors.joining(","));
    return startAt(urls, client, command, queue, numbers);
  }

  Program startAt(String urls, Client client, String command, String queue, Object... numbers)
      throws IOException {
    return client.drive(cluster, urls, command, queue, numbers);
  }

  String queueOf(Map<String, String> payloads) {
    String queue = UUID.randomUUID().toString();
    payloads.forEach((id, payload) ->
        api.post(
                "/v1/jobs",
                "{'jobs':[{'id':%s,'queue':%s,'type':'t','payload':%s}]}",
                id,
                queue,
                payload)
            .ok());
    return queue;
  }

  JsonNode job(String queue, String id) {
    return api.get("/v1/jobs/" + id + "?queue=" + queue).ok();
  }

  long unfinishedIn(String queue) {
    return api.post("/v1/purge", "{'queue':%s,'dry_run':true}", queue).ok().get("purged").asLong();
  }

  static FaultyProxy.Reply madeUpJobs(
      int count, String payload, long leaseMillis, boolean canExpire) {
    String job =
        """
        {"id":"#","lease":"#","queue":"q","type":"t","payload":"%s",
         "attempt":1,"lease_ms":%d,"max_run_ms":600000,"expires":%b}\
        """
            .formatted(payload, leaseMillis, canExpire);
    var jobs = IntStream.range(0, count).mapToObj(n -> job.replace("#", "j" + n)).toList();
    return new FaultyProxy.Reply(200, "{\"jobs\":" + jobs + "}");
  }

  static FaultyProxy.Reply allOk(FaultyProxy.Post report) {
    int count = Api.json(report.body()).get("outcomes").size();
    var results = Collections.nCopies(count, "{\"status\":\"ok\"}");
    return new FaultyProxy.Reply(200, "{\"results\":" + results + "}");
  }

  static void signal(long process, String name) throws Exception {
    Program.run(Path.of("."), Map.of(), "sh", "-c", "kill -" + name + " " + process);
  }
}
