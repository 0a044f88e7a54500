package io.tidewater.cli;

import static org.assertj.core.api.Assertions.*;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.tidewater.client.JobRequest;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.Outcome;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Routing;
import io.tidewater.server.node.Node;
import io.tidewater.server.security.TokenFile;
import io.tidewater.transport.Handshake;
import io.tidewater.transport.ProtocolVersions;
import io.tidewater.transport.Settings;
import io.tidewater.transport.Transport;
import io.tidewater.transport.TransportException;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** TLS and tokens on two real nodes, so that peers have to admit each other too. */
@Timeout(180)
class SecureClusterTest {
  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static String mail;
  private static String leaver;

  @BeforeAll
  static void start() throws Exception {
    token("add", "root", "--produce", "*", "--work", "*", "--admin", "*");
    mail = token("add", "mail", "--produce", "mail", "--work", "mail", "--admin", "mail");
    leaver = token("add", "leaver", "--produce", "other");
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(folder)
                .nodes(2)
                .dispatchNodes(1)
                .quotaBytes(300 << 20)
                .secure(true));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    assertThat(cluster.logOf(1)).content().doesNotContain(mail, cluster.access().token());
  }

  private static String token(String... args) throws Exception {
    return Run.of(
            Stream.concat(
                    Stream.of("token", "--file", folder.resolve("tokens.json").toString()),
                    Stream.of(args))
                .toArray(String[]::new))
        .ok()
        .strip();
  }

  private static Tidewater connect(String token) throws IOException {
    return new Access(token, cluster.access().authority()).client(cluster.addresses()).connect();
  }

  @Test
  void aClientNeedsTlsTheRightAuthorityAndAValidToken() throws Exception {
    Path stranger = folder.resolve("stranger");
    Run.of("certs", "--dir", stranger.toString(), "127.0.0.1").ok();
    assertThatThrownBy(() -> connect("")).hasMessageContaining("needs a token");
    assertThatThrownBy(() -> connect(mail + "0")).hasMessageContaining("not valid");
    assertThatThrownBy(() -> new Access(mail, null).client(cluster.addresses()).connect())
        .hasMessageContaining("TLS");
    assertThatThrownBy(() ->
            new Access(mail, stranger.resolve("ca.pem")).client(cluster.addresses()).connect())
        .hasMessageContaining("TLS");
  }

  @Test
  void aRunningClientTakesUpAnAuthorityThatIsAddedToItsFile() throws Exception {
    Path own =
        Certificates.openOrCreate(folder.resolve("earlier"))
            .issue("a", Duration.ofDays(1))
            .resolve("ca.pem");
    String added = Files.readString(Objects.requireNonNull(cluster.access().authority()));
    try (Tidewater client = new Access(mail, own).client(cluster.addresses()).build()) {
      Files.writeString(own, Files.readString(own) + added);
      assertThat(client.admin().lookUp("mail", "none")).isEmpty();
    }
  }

  @Test
  void aTokenReachesItsOwnQueueAndNoOther() throws Exception {
    try (Tidewater root = connect(cluster.access().token());
        Tidewater own = connect(mail)) {
      root.enqueue(JobRequest.of("t", "secret").queue("pay").id("p1"));
      own.enqueue(JobRequest.of("t", "").queue("mail").id("m1"));
      own.enqueue(JobRequest.of("t", "").queue("mail").id("m2"));
      assertThatThrownBy(() -> own.enqueue(JobRequest.of("t", "").queue("pay")))
          .hasMessageContaining("no produce right on queue pay");
      assertThatThrownBy(() -> own.worker("pay").onAny(_ -> {}).start().join())
          .hasMessageContaining("no work right");
      assertThat(own.admin().lookUp("p1")).isEmpty();
      assertThat(own.admin().cancel("p1")).isEmpty();
      assertThat(own.admin().cancel("m2")).isPresent();
      assertThatThrownBy(() -> own.admin().cancel("pay", "p1"))
          .hasMessageContaining("no admin right");

      own.enqueue(JobRequest.of("t", "").queue("mail").id("p1"));
      assertThatThrownBy(() -> root.admin().cancel("p1")).hasMessageEndingWith(": mail, pay");
      assertThat(own.admin().cancel("p1").orElseThrow().job().queue()).isEqualTo("mail");

      LeaseToken foreign = lease(root, "pay");
      assertThatThrownBy(() -> complete(own, foreign)).hasMessageContaining("no work right");
      var byKey = new Selection("mail", "", 0, Long.MAX_VALUE, List.of(foreign.key()));
      assertThat(own.admin().purge(byKey).run()).isZero();
      assertThat(root.admin().lookUp("p1")).isPresent();

      assertThat(complete(own, lease(own, "mail"))).containsExactly(Outcome.Status.OK);
      assertThat(root.admin().lookUp("m1")).isEmpty();
    }
  }

  @Test
  void aConnectionThroughAnotherNodeHasItsOwnTokensRightsAndGoesNoFurther() throws Exception {
    try (Transport transport = new Transport(1)) {
      Settings settings = Settings.of(Node.codec()).withTls(cluster.access().tls());
      var hello = Handshake.Hello.ofClient(0, 1, mail);
      Probe probe = new Probe(transport, cluster.addresses().getFirst(), hello, settings);
      probe.connection.send(new Routing.Proxy(2));

      probe.connection.send(new ControlRequest.FetchMap(1, 0, 0));
      assertThat(((ControlReply.MapUpdate) probe.next()).node()).isEqualTo(2);
      probe.connection.send(new ControlRequest.ListNodes(2));
      assertThat(((Refusal.Rejected) probe.next()).code()).isEqualTo("forbidden");
      probe.connection.send(new Routing.Proxy(1));
      probe.ended.get();
    }
  }

  private static LeaseToken lease(Tidewater client, String queue) {
    return client.leases().lease(queue, List.of(), 1, 30_000, 0).jobs().join().getFirst().lease();
  }

  private static List<Outcome.Status> complete(Tidewater client, LeaseToken lease) {
    return client.leases().report(List.of(Outcome.of(lease, Outcome.Action.COMPLETE))).join();
  }

  @Test
  void httpHasTheSameRights() throws Exception {
    var tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(Objects.requireNonNull(cluster.access().authority()).toFile())
                .build();
    try (HttpClient http = HttpClient.newBuilder().sslContext(tls.context()).build()) {
      assertThat(post(http, "wrong", "mail")).isEqualTo(401);
      assertThat(post(http, mail, "pay")).isEqualTo(403);
      assertThat(post(http, mail, "mail")).isEqualTo(200);
    }
  }

  private static int post(HttpClient http, String token, String queue) throws Exception {
    String body = "{\"jobs\":[{\"queue\":\"" + queue + "\",\"type\":\"t\",\"delay_ms\":3600000}]}";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.nodes().getFirst().http() + "/v1/jobs"))
            .header("Authorization", "Bearer " + token)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }

  @Test
  void aRemovedTokenLosesItsOpenConnections() throws Exception {
    try (Transport transport = new Transport(1)) {
      // Each node reads the token file on its own timer.
      var ends = new ArrayList<CompletableFuture<TransportException>>();
      for (String node : cluster.addresses()) {
        ends.add(dial(transport, node, Handshake.Hello.ofClient(0, 0, leaver)));
      }
      assertThat(ends).noneMatch(CompletableFuture::isDone);
      token("remove", "leaver");
      for (var ended : ends) {
        ended.get(60, TimeUnit.SECONDS);
      }
    }
    assertThatThrownBy(() -> connect(leaver)).hasMessageContaining("not valid");
  }

  @Test
  void aPeerNeedsBothTheClustersSecretAndACertificate() throws Exception {
    String secret = TokenFile.read(folder.resolve("tokens.json")).clusterSecret();
    try (Transport transport = new Transport(1)) {
      assertThat(dial(transport, cluster.addresses().getFirst(), asPeer(mail)).join())
          .hasMessageContaining("cluster_secret");
      assertThat(dial(transport, cluster.addresses().getFirst(), asPeer(secret)).join())
          .hasMessageContaining("certificate");
    }
  }

  @Test
  void aCertificateThatTheAuthorityGaveAnotherServiceWillNotDo() throws Exception {
    String secret = TokenFile.read(folder.resolve("tokens.json")).clusterSecret();
    Settings settings = Settings.of(Node.codec()).withTls(asAnotherService());
    try (Transport transport = new Transport(1)) {
      Probe probe = new Probe(transport, cluster.addresses().getFirst(), asPeer(secret), settings);
      CompletableFuture.anyOf(probe.opened, probe.ended).join();

      assertThat(probe.opened).as("its welcome as a peer").isNotDone();
    }
  }

  /** Its certificate names no node and no host. */
  private static SslContext asAnotherService() throws Exception {
    Path authority = Objects.requireNonNull(cluster.access().authority());
    var issuer = (X509CertificateHolder) pemIn(authority);
    var issuersKey = (PrivateKeyInfo) pemIn(authority.resolveSibling(Certificates.AUTHORITY_KEY));
    var keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var signer =
        new JcaContentSignerBuilder("SHA256withECDSA")
            .build(new JcaPEMKeyConverter().getPrivateKey(issuersKey));
    var draft =
        new JcaX509v3CertificateBuilder(
            issuer.getSubject(),
            BigInteger.ONE,
            issuer.getNotBefore(),
            issuer.getNotAfter(),
            new X500Name("CN=billing"),
            keys.getPublic());
    return SslContextBuilder.forClient()
        .keyManager(
            keys.getPrivate(),
            new JcaX509CertificateConverter().getCertificate(draft.build(signer)))
        .trustManager(authority.toFile())
        .build();
  }

  private static Object pemIn(Path file) throws IOException {
    try (var parser = new PEMParser(Files.newBufferedReader(file))) {
      return parser.readObject();
    }
  }

  private static Handshake.Hello asPeer(String token) {
    return new Handshake.Hello(ProtocolVersions.CURRENT, 0, 9, 0, Message.Traffic.URGENT, token);
  }

  /** Returns, once the handshake is over, a future of why the connection ends. */
  private static CompletableFuture<TransportException> dial(
      Transport transport, String node, Handshake.Hello hello) throws IOException {
    Probe probe =
        new Probe(
            transport, node, hello, Settings.of(Node.codec()).withTls(cluster.access().tls()));
    CompletableFuture.anyOf(probe.opened, probe.ended).join();
    return probe.ended;
  }
}
