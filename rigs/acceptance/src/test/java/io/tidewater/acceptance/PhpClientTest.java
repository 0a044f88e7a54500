package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tidewater.acceptance.FaultyProxy.Post;
import io.tidewater.acceptance.FaultyProxy.Reply;
import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What is peculiar to the PHP client. */
@ExtendWith(SharedCluster.class)
class PhpClientTest extends Conformance {
  private final String queue = UUID.randomUUID().toString();
  private final String node;

  PhpClientTest(LocalCluster cluster) {
    super(cluster);
    node = cluster.nodes().getFirst().http();
  }

  @Test
  void aRequestsClientResendsUnderOneIdAndSaysThatItIsShortLived() throws Exception {
    List<Post> tries = new CopyOnWriteArrayList<>();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        tries.add(post);
        Reply reply = post.deliver();
        return switch (tries.size()) {
          case 1 -> new Reply(200, reply.body().replace("saved", "unknown"));
          case 2 -> null;
          default -> reply;
        };
      });
      try (Program producer = enqueueAt(proxy.address())) {
        assertThat(producer.awaitExit()).as(producer::text).isZero();
        assertThat(api.get("/v1/waiting?queue=" + queue).ok().findValuesAsString("id"))
            .map(id -> "saved " + id)
            .hasSize(1)
            .isEqualTo(producer.said("result"));
      }
    }
    assertThat(tries)
        .allMatch(post -> post.headers().firstValue("Tidewater-Short-Lived").isPresent());
  }

  /**
   * A node that hung had saved the job and not yet answered, or reads the request when it wakes.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRequestsCopyThatArrivesAfterItsJobHasFinishedMakesNoSecondJob(boolean firstIsSaved)
      throws Exception {
    List<Post> tries = new CopyOnWriteArrayList<>();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        tries.add(post);
        if (tries.size() > 1) {
          return post.deliver();
        }
        if (firstIsSaved) {
          post.deliver();
          api.report(api.lease(queue, 1).getFirst(), "complete", "");
        }
        return null;
      });
      try (Program producer = enqueueAt(proxy.address())) {
        assertThat(producer.awaitExit()).as(producer::text).isZero();
        assertThat(producer.said("result")).singleElement().asString().startsWith("saved");
      }
      if (!firstIsSaved) {
        api.report(api.lease(queue, 1).getFirst(), "complete", "");
        assertThat(tries.getFirst().deliver().status()).isEqualTo(200);
      }
    }
    assertThat(unfinishedIn(queue)).isZero();
  }

  @Test
  void aCopyThatWasGivenUpDoesNotFollowALaterJobOfItsOrderKey() throws Exception {
    List<Post> held = new CopyOnWriteArrayList<>();
    try (var proxy = new FaultyProxy(node)) {
      proxy.always(post -> {
        if (post.body().contains("later")) {
          return post.deliver();
        }
        held.add(post);
        return null;
      });
      try (Program producer = Client.PHP.start("late", proxy.address(), queue)) {
        assertThat(producer.awaitExit()).as(producer::text).isZero();
      }
      for (String payload : List.of("earlier", "later")) {
        var job = api.lease(queue, 1).getFirst();
        assertThat(job.get("payload").asString()).isEqualTo(payload);
        api.report(job, "complete", "");
      }
      assertThat(held.getFirst().deliver().status()).isEqualTo(200);
    }
    assertThat(unfinishedIn(queue)).isZero();
  }

  @Test
  void aShortLivedSendersResendIsToldAgainThatItsJobWasADuplicate() {
    String job = "{'jobs':[{'id':'a','queue':%s,'type':'t'}]}";
    api.post("/v1/jobs", job, queue).ok();
    String sender = queue.replace("-", "").substring(0, 16);
    Api request =
        api.with(
            "Tidewater-Sender", sender, "Tidewater-Serials", "1", "Tidewater-Short-Lived", "true");
    assertThat(request.post("/v1/jobs", job, queue).text()).contains("duplicate");
    api.report(api.lease(queue, 1).getFirst(), "complete", "");
    assertThat(request.post("/v1/jobs", job, queue).text()).contains("duplicate");
    assertThat(unfinishedIn(queue)).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Transfer-Encoding: chunked\r\n\r\nb\r\n{\"results\":\r\n1e\r\n[{\"id\":\"a\",\"status\":\"saved\"}]}\r\n0\r\n\r\n",
        "Connection: close\r\n\r\n{\"results\":[{\"id\":\"a\",\"status\":\"saved\"}]}"
      })
  void aProxysReplyNeedsNoLength(String rest) throws Exception {
    try (var listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        Program producer = enqueueAt("127.0.0.1:" + listener.getLocalPort())) {
      listener.setSoTimeout(60_000);
      try (Socket caller = listener.accept()) {
        caller.getOutputStream().write(("HTTP/1.1 200 OK\r\n" + rest).getBytes(UTF_8));
        caller.shutdownOutput();
        assertThat(producer.awaitExit()).as(producer::text).isZero();
      }
      assertThat(producer.said("result")).containsExactly("saved a");
    }
  }

  @Test
  void anIpv6AddressMatchesItsCertificate(@TempDir Path folder) throws Exception {
    assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
    Path certificate = folder.resolve("node.pem");
    try (Program server = Client.PHP.start("ipv6", certificate)) {
      Api.eventually(() -> assertThat(server.said("listening")).as(server::text).isNotEmpty());
      try (Program producer =
          Client.PHP.start("ipv6", certificate, server.said("listening").getFirst())) {
        assertThat(producer.awaitExit()).as(producer::text).isZero();
      }
    }
  }

  @Test
  void everyOptionIsSavedAndAJobThatCannotBeSentIsNotDone() throws Exception {
    try (Program program = Client.PHP.start("options", node, queue)) {
      assertThat(program.awaitExit()).as(program::text).isZero();
      assertThat(program.said("refused")).containsExactly("invalid", "invalid", "too_large");
      JsonNode job = api.get("/v1/jobs/a?order_key=k&queue=" + queue).ok();
      assertThat(List.of("payload", "priority", "tenant", "due_at_ms"))
          .map(name -> job.get(name).asString())
          .containsExactly("é", "high", "ann", program.said("due").getFirst());
      assertThat(job.get("headers")).isEqualTo(Api.json("{'0':'v'}"));
    }
  }

  private Program enqueueAt(String server) throws IOException {
    Program producer = Client.PHP.start("producer", server, queue, 60_000, "request");
    try (var input = producer.process().getOutputStream()) {
      input.write("- x\n".getBytes(UTF_8));
    }
    return producer;
  }
}
