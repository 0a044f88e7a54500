package io.tidewater.server;

import io.tidewater.client.Tidewater;
import io.tidewater.client.core.ClientCore;
import io.tidewater.server.net.PrimaryClient;
import io.tidewater.server.security.Tls;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's node needs in order to be let into the primary. The map, which every client
 * gets, could keep no secret.
 *
 * @param tokenFile has the secret of one of the primary's tokens; null for none
 * @param authority the certificate to trust; null for that of the node's own TLS, if it has any
 */
public record PrimaryAccess(@Nullable Path tokenFile, @Nullable Path authority) {
  public static final PrimaryAccess NONE = new PrimaryAccess(null, null);

  /** A file that is missing should not first show in a disaster. */
  void check() throws IOException {
    var _ = builder(List.of(), null);
  }

  PrimaryClient.Session open(List<String> servers, @Nullable Tls own) throws IOException {
    Tidewater client = builder(servers, own).build();
    return new PrimaryClient.Session() {
      @Override
      public <T> CompletableFuture<T> call(Function<ClientCore, CompletableFuture<T>> call) {
        return client.call(call);
      }

      @Override
      public void abort() {
        client.abort();
        Thread.ofVirtual().start(client::close);
      }
    };
  }

  /** Windows may put a byte order mark first, or save UTF-16. */
  private static String secretIn(Path file) throws IOException {
    String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
    if (text.contains("\0") || text.contains("\uFFFD")) {
      throw new IOException("--primary-token-file " + file + " is not text in UTF-8");
    }
    return text.replace("\uFEFF", "").strip();
  }

  private Tidewater.Builder builder(List<String> servers, @Nullable Tls own) throws IOException {
    Tidewater.Builder builder =
        Tidewater.builder(servers)
            .timeout(Duration.ofMillis(PrimaryClient.TIMEOUT_MILLIS))
            .token(tokenFile == null ? "" : secretIn(tokenFile));
    return authority != null
        ? builder.tls(authority)
        : builder.tls(own == null ? null : own.dialling());
  }
}
