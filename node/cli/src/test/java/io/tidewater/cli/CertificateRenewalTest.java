package io.tidewater.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.tidewater.server.security.Security;
import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CertificateRenewalTest {
  @TempDir Path folder;

  private Path issue(String authority, String host, int days) throws IOException {
    return Certificates.openOrCreate(folder.resolve(authority)).issue(host, Duration.ofDays(days));
  }

  private static void copy(String name, Path from, Path to) throws IOException {
    Files.copy(from.resolve(name), to.resolve(name), REPLACE_EXISTING);
  }

  /** The days that the certificate which a client is shown has left, and how much it was sent. */
  private record Handshake(long daysShown, int bytesFromNode) {}

  private static long daysShownBy(SslContext port, Path authority) throws IOException {
    return shakeHands(port, SslContextBuilder.forClient().trustManager(authority.toFile()).build())
        .daysShown();
  }

  private static Handshake shakeHands(SslContext port, SslContext clients) throws IOException {
    SslHandler dialling = clients.newHandler(ByteBufAllocator.DEFAULT, "localhost", 1);
    EmbeddedChannel server = new EmbeddedChannel(port.newHandler(ByteBufAllocator.DEFAULT));
    EmbeddedChannel client = new EmbeddedChannel(dialling);
    // A ticket for the next connection comes with the first reply.
    var _ = server.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
    int bytesFromNode = 0;
    while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
      boolean clientSpeaks = !client.outboundMessages().isEmpty();
      ByteBuf bytes = (clientSpeaks ? client : server).readOutbound();
      bytesFromNode += clientSpeaks ? 0 : bytes.readableBytes();
      (clientSpeaks ? server : client).writeInbound(bytes);
    }
    var shown = (X509Certificate) dialling.engine().getSession().getPeerCertificates()[0];
    return new Handshake(daysUntil(shown.getNotAfter().toInstant()), bytesFromNode);
  }

  private static long daysUntil(Instant time) {
    return Duration.between(Instant.now(), time).plusHours(12).toDays();
  }

  @ParameterizedTest
  @CsvSource({"old, new", "new, old"})
  void whileAnAuthorityIsReplacedANodeTrustsBothAndIsSignedByTheNewOne(String first, String second)
      throws IOException {
    issue("old", "a", 10);
    Path newAlone = issue("new", "a", 10).resolve(Tls.AUTHORITY);
    String both =
        Files.readString(folder.resolve(first).resolve(Tls.AUTHORITY))
            + Files.readString(folder.resolve(second).resolve(Tls.AUTHORITY));
    Files.writeString(folder.resolve("new").resolve(Tls.AUTHORITY), both);

    Path node = issue("new", "b", 100);

    assertThat(node.resolve(Tls.AUTHORITY)).hasContent(both);
    Tls tls = Objects.requireNonNull(new Security(node, null, "localhost").tls());
    assertThat(daysShownBy(tls.httpPort(), newAlone)).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void aClientResumesItsSessionUntilTheCertificateIsRenewed(String version) throws IOException {
    Path node = issue("ours", "localhost", 10);
    Security security = new Security(node, null, "localhost");
    SslContext port = Objects.requireNonNull(security.tls()).httpPort();
    SslContext client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .protocols(version)
            .trustManager(node.resolve(Tls.AUTHORITY).toFile())
            .build();

    int wholeBytes = shakeHands(port, client).bytesFromNode();
    assertThat(shakeHands(port, client).bytesFromNode())
        .as("no certificate is sent")
        .isLessThan(wholeBytes - 400);

    issue("ours", "localhost", 100);
    security.reload();
    assertThat(shakeHands(port, client).daysShown()).isEqualTo(100);
  }

  @ParameterizedTest
  @CsvSource({"Ed25519, 255, Ed25519", "EC, 521, SHA512withECDSA", "RSA, 2048, SHA256withRSA"})
  void nodesReachEachOtherWithAnyUsualKindOfKey(String kind, int bits, String signature)
      throws Exception {
    Path node = issue("ours", "localhost", 10);
    var generator = KeyPairGenerator.getInstance(kind);
    generator.initialize(bits);
    var keys = generator.generateKeyPair();
    var name = new X500Name("CN=localhost");
    var certificate =
        new JcaX509v3CertificateBuilder(
                name,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(7))),
                name,
                keys.getPublic())
            .build(new JcaContentSignerBuilder(signature).build(keys.getPrivate()));
    Certificates.write(node.resolve(Tls.KEY), new JcaPKCS8Generator(keys.getPrivate(), null));
    Certificates.write(node.resolve(Tls.CERTIFICATE), certificate);
    Certificates.write(node.resolve(Tls.AUTHORITY), certificate);
    Tls tls = Objects.requireNonNull(new Security(node, null, "localhost").tls());

    assertThat(shakeHands(tls.nativePort(), tls.dialling()).daysShown()).isEqualTo(7);
  }

  @Test
  void aRenewalKeepsWhoMayReadTheKey() throws IOException {
    Path key = issue("ours", "a", 10).resolve(Tls.KEY);
    var shared = PosixFilePermissions.fromString("rw-r-----");
    Files.setPosixFilePermissions(key, shared);

    issue("ours", "a", 100);
    assertThat(Files.getPosixFilePermissions(key)).isEqualTo(shared);
  }

  @Test
  void anAuthoritysKeyIsKeptThoughItsCertificateHasBeenMoved() throws IOException {
    issue("ours", "a", 10);
    Path key = folder.resolve("ours").resolve(Certificates.AUTHORITY_KEY);
    String before = Files.readString(key);
    Files.delete(key.resolveSibling(Tls.AUTHORITY));

    assertThatThrownBy(() -> issue("ours", "b", 10)).hasMessageContaining(Tls.AUTHORITY);
    assertThat(key).hasContent(before);
  }

  @Test
  void theKeyOfAnotherAuthorityIssuesNothing() throws IOException {
    issue("ours", "a", 10);
    issue("theirs", "a", 10);
    copy(Certificates.AUTHORITY_KEY, folder.resolve("theirs"), folder.resolve("ours"));

    assertThatThrownBy(() -> issue("ours", "a", 10)).hasMessageContaining("is not the key of");
  }

  @Test
  void theExpiryIsThatOfTheAuthorityThatSigned() throws Exception {
    Path node = issue("ours", "a", 30 * 365);
    var alone = Objects.requireNonNull(new Security(node, null, "localhost").tls()).expiry();
    // A certificate's times are in whole seconds.
    Thread.sleep(1_000);
    Path next = issue("next", "a", 10).resolve(Tls.AUTHORITY);
    Files.writeString(node.resolve(Tls.AUTHORITY), Files.readString(next), APPEND);

    assertThat(Objects.requireNonNull(new Security(node, null, "localhost").tls()).expiry())
        .isEqualTo(alone);
  }

  @Test
  void newFilesAreUsedOnlyOnceTheyFitTogether() throws IOException {
    Path node = issue("ours", "a", 10);
    Path renewed = issue("ours", "b", 100);
    Path foreign = issue("theirs", "a", 200);
    Path authority = node.resolve(Tls.AUTHORITY);
    Security security = new Security(node, null, "localhost");
    Tls tls = Objects.requireNonNull(security.tls());
    List<SslContext> ports = List.of(tls.nativePort(), tls.httpPort());

    for (Path source : List.of(foreign, renewed)) {
      for (String name : List.of(Tls.CERTIFICATE, Tls.KEY)) {
        copy(name, source, node);
        security.reload();

        long days = source.equals(renewed) && name.equals(Tls.KEY) ? 100 : 10;
        assertThat(daysUntil(tls.expiry())).isEqualTo(days);
        for (SslContext port : ports) {
          assertThat(daysShownBy(port, authority)).isEqualTo(days);
        }
      }
    }

    Files.writeString(node.resolve(Tls.CERTIFICATE), "");
    security.reload();
    assertThat(daysShownBy(ports.getFirst(), authority)).isEqualTo(100);
  }
}
