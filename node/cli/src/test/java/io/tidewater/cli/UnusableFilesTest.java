package io.tidewater.cli;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.server.security.Security;
import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that cannot work with its files says which one is at fault, and why. */
class UnusableFilesTest {
  private static final String HOST = "a.example.com";
  private static final Duration LIFE = Duration.ofDays(10);

  private final Path folder;
  private final Certificates ours;
  private final Path node;

  UnusableFilesTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    ours = Certificates.openOrCreate(folder.resolve("ours"));
    node = ours.issue(HOST, LIFE);
  }

  private void assertRefused(String cause) {
    assertThatThrownBy(() -> new Security(node, null, HOST))
        .hasMessageContainingAll(node.toString(), cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {Tls.AUTHORITY, Tls.CERTIFICATE, Tls.KEY})
  void anEmptyFile(String name) throws IOException {
    Files.writeString(node.resolve(name), "");
    assertRefused(name + " must hold");
  }

  @ParameterizedTest
  @CsvSource({
    "ca.pem, node.pem must be signed by a valid authority in ca.pem",
    "node-key.pem, node-key.pem is not the key of node.pem"
  })
  void aFileOfAnotherCluster(String name, String cause) throws IOException {
    Path other = Certificates.openOrCreate(folder.resolve("theirs")).issue(HOST, LIFE);
    Files.copy(other.resolve(name), node.resolve(name), REPLACE_EXISTING);
    assertRefused(cause);
  }

  @Test
  void anExpiredCertificate() throws IOException {
    ours.issue(HOST, Duration.ofHours(-1));
    assertRefused("node.pem is valid only from");
  }

  @Test
  void theFolderOfAnotherNode() {
    assertThatThrownBy(() -> new Security(node, null, "b.example.com"))
        .hasMessageContaining("node.pem does not name b.example.com");
  }

  @Test
  void aWildcardNamesItsHosts() throws IOException {
    assertThat(new Security(ours.issue("*.example.com", LIFE), null, HOST).tls()).isNotNull();
  }

  @Test
  void aRenewalThatLeavesOutTheAdvertisedNameIsNotTakenUp() throws IOException {
    Security security = new Security(ours.issue(HOST + ",10.0.0.1", LIFE), null, "10.0.0.1");
    Tls tls = Objects.requireNonNull(security.tls());
    Instant before = tls.expiry();

    ours.issue(HOST, LIFE.multipliedBy(2));
    security.reload();
    assertThat(tls.expiry()).isEqualTo(before);

    ours.issue(HOST + ",10.0.0.1", LIFE.multipliedBy(2));
    security.reload();
    assertThat(tls.expiry()).isAfter(before);
  }

  @Test
  void aRevokedCertificate() throws IOException {
    ours.revoke(node.resolve(Tls.CERTIFICATE));
    ours.spreadTrust();
    assertRefused("node.pem is revoked");
  }

  @Test
  void aListOfRevokedCertificatesThatIsCutShort() throws IOException {
    String other = Files.readString(ours.issue("b", LIFE).resolve(Tls.CERTIFICATE));
    Files.writeString(node.resolve(Tls.REVOKED), other + other.substring(0, 200));
    assertRefused("revoked.pem must hold whole certificates");
  }

  @Test
  void aByteOrderMarkTakesNoCertificateOffTheListOfRevokedOnes() throws IOException {
    Path list = node.resolveSibling(Tls.REVOKED);
    ours.revoke(node.resolve(Tls.CERTIFICATE));
    ours.revoke(ours.issue("b", LIFE).resolve(Tls.CERTIFICATE));
    String before = Files.readString(list);
    Files.writeString(list, "\uFEFF" + before);

    ours.revoke(ours.issue("c", LIFE).resolve(Tls.CERTIFICATE));
    assertThat(Files.readString(list)).startsWith(before);
  }

  @Test
  void aDirectoryInPlaceOfTheTokens() {
    assertThatThrownBy(() -> new Security(null, folder, HOST))
        .hasMessageContaining(folder + " is a directory");
  }

  @ParameterizedTest
  @CsvSource({"join = a:7400 b:7400, needs commas", "memory = lots, is not a size"})
  void aSettingThatCannotWork(String line, String cause) throws Exception {
    Path file = Files.writeString(folder.resolve("node.conf"), line);
    assertThat(Run.of("server", "--config", file.toString(), "--print-jvm-flags").err())
        .contains(cause, file.toString());
  }
}
