package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpBackupTest {
  /** Together they are more than any other request may be, and than sockets hold. */
  private static final int JOBS = 60;

  private static final String PAYLOAD = Api.noise(500_000);

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @TempDir Path directory;

  @Test
  void aBackupOfAnySizeGoesOutOfOneClusterAndIntoAnother() throws Exception {
    try (LocalCluster old = start("old");
        LocalCluster fresh = start("fresh")) {
      Api before = new Api(old);
      Api after = new Api(fresh);
      before.call("PUT", "/v1/policies/q/t", "{'lease_ms':1234}").ok();
      before.bury("graves", "t", 2);
      for (int id = 0; id < JOBS; id++) {
        before
            .post("/v1/jobs", "{'jobs':[{'id':%s,'type':'t','payload':%s}]}", "j" + id, PAYLOAD)
            .ok();
      }

      try (Socket stalled = begin(old, "GET /v1/backup HTTP/1.1\r\nHost: localhost\r\n\r\n")) {
        assertThat(stalled.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
        assertThat(before.get("/v1/backup").error(503)).contains("already");
      }
      byte[] whole = downloadOnceFree(old);
      assertThat(restore(old, "", BodyPublishers.ofByteArray(whole)).error(400))
          .contains("very cluster");

      byte[] cut = Arrays.copyOf(whole, whole.length / 2);
      assertThat(restore(fresh, "?dry_run=true", BodyPublishers.ofByteArray(cut)).error(400))
          .endsWith("cut short");
      assertThat(restore(fresh, "?dry_run=true", BodyPublishers.ofByteArray(whole)).ok())
          .isEqualTo(Api.json("{'restored':62,'dry_run':true}"));
      assertThat(after.get("/v1/stats").ok().get("unfinished").asInt()).isZero();

      try (Socket quitter =
          begin(
              fresh,
              "POST /v1/restore HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n"
                  .formatted(whole.length))) {
        quitter.getOutputStream().write(cut);
        quitter.shutdownOutput();
        assertThat(quitter.getInputStream().readAllBytes())
            .asString()
            .startsWith("HTTP/1.1 400")
            .contains("send the backup again");
      }
      assertThat(after.get("/v1/stats").ok().get("restoring").asBoolean()).isTrue();
      assertThat(after.post("/v1/jobs", "{'jobs':[{'type':'t'}]}").error(503)).contains("restore");
      assertThat(after.get("/v1/backup").error(503)).contains("restore");
      BodyPublisher chunked = BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(whole));
      assertThat(restore(fresh, "", chunked).ok()).isEqualTo(Api.json("{'restored':62}"));
      assertThat(restore(fresh, "", chunked).error(409)).contains("has finished");
      assertThat(after.call("DELETE", "/v1/restore", "").ok())
          .isEqualTo(Api.json("{'abandoned':false}"));
      assertThat(restore(fresh, "?merge=true", chunked).ok())
          .isEqualTo(Api.json("{'restored':62}"));

      assertThat(after.get("/v1/stats").ok().get("unfinished").asInt()).isEqualTo(JOBS);
      assertThat(after.get("/v1/dead").ok().get("jobs")).hasSize(2);
      assertThat(after.get("/v1/policies/q/t").ok().get("lease_ms").asInt()).isEqualTo(1234);
      assertThat(IntStream.range(0, JOBS))
          .allMatch(
              id -> after.get("/v1/jobs/j" + id).ok().get("payload").asString().equals(PAYLOAD));
    }
  }

  private LocalCluster start(String name) throws Exception {
    return LocalCluster.start(
        new LocalCluster.Settings(directory.resolve(name))
            .nodes(1)
            .memoryBytes(512 << 20)
            .quotaBytes(400 << 20));
  }

  /** The node takes a moment to notice that the last caller has gone. */
  private byte[] downloadOnceFree(LocalCluster cluster) throws Exception {
    var request = HttpRequest.newBuilder(uriOf(cluster, "/v1/backup")).build();
    for (int tries = 0; ; tries++) {
      var reply = http.send(request, BodyHandlers.ofByteArray());
      if (reply.statusCode() != 503 || tries == 100) {
        assertThat(reply.statusCode()).isEqualTo(200);
        return reply.body();
      }
      Thread.sleep(100);
    }
  }

  private Api.Reply restore(LocalCluster cluster, String query, BodyPublisher body)
      throws Exception {
    var request = HttpRequest.newBuilder(uriOf(cluster, "/v1/restore" + query)).POST(body).build();
    var reply = http.send(request, BodyHandlers.ofString());
    return new Api.Reply(reply.statusCode(), reply.body());
  }

  private static Socket begin(LocalCluster cluster, String head) throws IOException {
    URI uri = uriOf(cluster, "/");
    Socket socket = new Socket(uri.getHost(), uri.getPort());
    socket.getOutputStream().write(head.getBytes(US_ASCII));
    return socket;
  }

  private static URI uriOf(LocalCluster cluster, String path) {
    return URI.create(cluster.nodes().getFirst().http() + path);
  }
}
