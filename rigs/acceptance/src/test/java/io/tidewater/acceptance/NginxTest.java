package io.tidewater.acceptance;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import io.tidewater.cli.Main;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.services.sqs.SqsClient;

/** A real nginx with {@code deploy/nginx.conf}, before a cluster with TLS and tokens. */
class NginxTest {
  private static LocalCluster cluster;
  private static Program nginx;
  private static Path accessLog;
  private static String inClear;
  private static String secure;
  private static String token;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    ClientPackages.install();
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory)
                .secure(true)
                .memoryBytes(512 << 20)
                .quotaBytes(1 << 30));
    token = cluster.access().token();
    int port = LocalCluster.findFreePorts(2);
    inClear = "127.0.0.1:" + port;
    secure = "https://127.0.0.1:" + (port + 1);
    Path authority = requireNonNull(cluster.access().authority());
    // The nodes get a name that nginx can check, as the manual says, and load it by themselves.
    Path certificates = authority.resolveSibling("127.0.0.1");
    assertThat(
            Main.commandLine()
                .execute(
                    "certs",
                    "--dir",
                    authority.getParent().toString(),
                    "127.0.0.1,tidewater.internal"))
        .isZero();
    String site =
        Files.readString(Path.of("../../deploy/nginx.conf"))
            .replace("127.0.0.1:7480", inClear)
            .replace("7443", "127.0.0.1:" + (port + 1))
            .replace("/etc/tidewater/proxy", certificates.resolve("node").toString())
            .replace("/etc/tidewater/ca.pem", authority.toString());
    for (int i = 0; i < 3; i++) {
      site =
          site.replace(
              "10.0.0." + (i + 1) + ":7401",
              "127.0.0.1:" + URI.create(cluster.nodes().get(i).http()).getPort());
    }
    accessLog = directory.resolve("access.log");
    Files.writeString(
        directory.resolve("nginx.conf"),
        """
        daemon off; master_process off; pid nginx.pid; events {}
        http {
          client_body_temp_path t; proxy_temp_path t; fastcgi_temp_path t; uwsgi_temp_path t; scgi_temp_path t;
          log_format handshakes '$request_uri $upstream_connect_time';
          access_log access.log handshakes;
          %s
        }
        """
            .formatted(site));
    // Debian keeps it off a user's PATH, and scripts/set-up only unpacks it.
    String path =
        System.getenv("PATH") + ":/usr/sbin:" + Path.of("../../build/tools").toAbsolutePath();
    String command = "exec nginx -p \"$PWD\" -c nginx.conf -e stderr";
    nginx = Program.start(directory, Map.of("PATH", path), List.of("sh", "-c", command));
    Api.eventually(() -> assertThat(directory.resolve("nginx.pid")).as(nginx::text).exists());
    for (LocalCluster.Node node : cluster.nodes()) {
      HttpRequest probe = HttpRequest.newBuilder(URI.create(node.http() + "/healthz")).build();
      Api.eventually(() -> assertThat(certificateShownTo(probe)).contains("tidewater.internal"));
    }
  }

  @AfterAll
  static void stop() throws IOException {
    nginx.close();
    cluster.close();
  }

  @Test
  void phpRequestsShareConnectionsAndAreSavedThoughANodeDies() throws Exception {
    for (int request = 0; request < 30; request++) {
      if (request == 20) {
        cluster.kill(cluster.nodes().getFirst().id());
      }
      try (Program php =
          Client.PHP.start(Map.of("TIDEWATER_TOKEN", token), "request", inClear, "php", request)) {
        assertThat(php.awaitExit()).as(php::text).isZero();
      }
    }
    cluster.restart(cluster.nodes().getFirst().id());
    cluster.awaitReady(cluster.nodes().getFirst().id());
    assertThat(browser().get("/v1/waiting?queue=php").ok().get("jobs")).hasSize(30);
    // A handshake takes milliseconds, and a kept connection none.
    assertThat(Files.readAllLines(accessLog))
        .filteredOn(line -> line.equals("/v1/jobs 0.000"))
        .hasSizeGreaterThan(15);
  }

  @Test
  void theDashboardsOwnRequestsPassAndOtherSitesAreRefused() throws Exception {
    assertThat(browser().get("/").text()).contains("<html");
    assertThat(browser().call("PUT", "/v1/policies/mail/send", "{'paused':true}").status())
        .isEqualTo(200);
    Api elsewhere =
        browser()
            .with(
                "Authorization",
                "Bearer " + token,
                "Origin",
                "https://other.example",
                "Sec-Fetch-Site",
                "cross-site");
    assertThat(elsewhere.call("PUT", "/v1/policies/mail/send", "{'paused':false}").status())
        .isEqualTo(403);
  }

  @Test
  void aLargeJobAndAnIdWithSlashesArriveUnchanged() throws Exception {
    String payload = Api.noise(1 << 20);
    browser()
        .post(
            "/v1/jobs",
            "{'jobs':[{'id':'a//../b','queue':'big','type':'t','payload':%s}]}",
            payload)
        .ok();
    assertThat(browser().get("/v1/jobs/a%2F%2F..%2Fb?queue=big").ok().get("payload").asString())
        .isEqualTo(payload);
  }

  @Test
  void signedSqsCallsPassAndAQueuesUrlIsTheProxys() throws Exception {
    var trust = Api.trustIn(requireNonNull(cluster.access().authority()));
    try (SqsClient sqs =
        SqsClients.of(
            secure,
            "dev",
            token,
            UrlConnectionHttpClient.builder().tlsTrustManagersProvider(() -> trust))) {
      String url = sqs.createQueue(queue -> queue.queueName("proxied")).queueUrl();
      assertThat(url).startsWith(secure + "/");
      sqs.sendMessage(message -> message.queueUrl(url).messageBody("hello"));
      assertThat(sqs.receiveMessage(call -> call.queueUrl(url).waitTimeSeconds(20)).messages())
          .singleElement()
          .satisfies(message -> assertThat(message.body()).isEqualTo("hello"));
    }
  }

  @Test
  void aQueuesUrlAtTheClearPortIsInClear() {
    String proxy = "http://" + inClear;
    try (SqsClient sqs = SqsClients.of(proxy, "dev", token, UrlConnectionHttpClient.builder())) {
      assertThat(sqs.createQueue(queue -> queue.queueName("local")).queueUrl())
          .startsWith(proxy + "/");
    }
  }

  @Test
  void aPollsEndReachesItsNode() throws Exception {
    try (HttpClient http = newHttpClient()) {
      for (int i = 0; i < 6; i++) {
        String name = "poll-" + i;
        var poll = send(http, "/v1/leases", name, "{\"queue\":\"idle\"}");
        Api.eventually(
            () -> assertThat(send(http, "/v1/leases/end", name, "").join()).contains("true"));
        assertThat(poll.join()).isEqualToIgnoringWhitespace("{\"jobs\":[]}");
      }
    }
  }

  @Test
  void aLongPollRepliesBeforeNginxTakesItsNodeToHang() throws Exception {
    assertThat(browser().post("/v1/leases", "{'queue':'idle','wait_ms':300000}").ok().get("jobs"))
        .isEmpty();
  }

  private static CompletableFuture<String> send(
      HttpClient http, String path, String poll, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(secure + path))
            .headers(
                "Authorization",
                "Bearer " + token,
                "Tidewater-Poll",
                poll,
                "Content-Type",
                "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.sendAsync(request, BodyHandlers.ofString()).thenApply(reply -> reply.body());
  }

  private static String certificateShownTo(HttpRequest request) {
    try (HttpClient http = newHttpClient()) {
      var session = http.send(request, BodyHandlers.discarding()).sslSession().orElseThrow();
      return session.getPeerCertificates()[0].toString();
    } catch (Exception e) {
      throw new AssertionError(e);
    }
  }

  private static HttpClient newHttpClient() throws Exception {
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, Api.trustIn(requireNonNull(cluster.access().authority())), null);
    return HttpClient.newBuilder().sslContext(tls).build();
  }

  private static Api browser() throws Exception {
    return new Api(
        newHttpClient(),
        List.of(secure),
        List.of(
            "Authorization", "Bearer " + token, "Origin", secure, "Sec-Fetch-Site", "same-origin"));
  }
}
