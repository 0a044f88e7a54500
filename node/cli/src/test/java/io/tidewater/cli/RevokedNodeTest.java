package io.tidewater.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client shows its token to no host whose key is revoked. */
@Timeout(120)
class RevokedNodeTest {
  @TempDir static Path folder;
  private static LocalCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(folder)
                .nodes(1)
                .memoryBytes(512 << 20)
                .quotaBytes(300 << 20)
                .secure(true));
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
  }

  @Test
  void aClientConnectsThoughAnotherHostsKeyIsRevoked(@TempDir Path own) throws Exception {
    Path other =
        Certificates.openOrCreate(folder.resolve("certs")).issue("other", Duration.ofDays(1));

    connect(accessThatRevokes(other, own));
  }

  /** The node's own folder lists nothing, like that of whoever has stolen its key. */
  @Test
  @ExpectedToFail(value = "clients-accept-revoked-node", withExceptions = AssertionError.class)
  void itRefusesTheHostWhoseKeyThatIs(@TempDir Path own) throws Exception {
    Access access = accessThatRevokes(folder.resolve("certs").resolve(LocalLayout.HOST), own);

    assertThatThrownBy(() -> connect(access)).hasMessageContaining("TLS");
  }

  private static Access accessThatRevokes(Path node, Path own) throws IOException {
    Files.copy(node.resolve(Tls.CERTIFICATE), own.resolve(Tls.REVOKED));
    Path authority = requireNonNull(cluster.access().authority());
    return new Access(cluster.access().token(), Files.copy(authority, own.resolve(Tls.AUTHORITY)));
  }

  private static void connect(Access access) throws IOException {
    access.client(cluster.addresses()).connect().close();
  }
}
