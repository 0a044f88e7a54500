package io.tidewater.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.cli.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProbesTest {
  private static final int CONNECTIONS = 64;

  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void close() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void probesAndScrapesAreAnsweredAtTheConnectionLimit(@TempDir Path directory) throws Exception {
    var settings =
        new LocalCluster.Settings(directory)
            .nodes(1)
            .memoryBytes(512 << 20)
            .quotaBytes(300 << 20)
            .serverFlags(List.of("--max-connections", Integer.toString(CONNECTIONS)));
    try (LocalCluster cluster = LocalCluster.start(settings)) {
      URI node = URI.create(cluster.nodes().getFirst().http());
      while (statusOf(node, "/v1/policies").equals("200")) {
        assertThat(sockets).hasSizeLessThanOrEqualTo(CONNECTIONS);
      }
      for (String path : List.of("/healthz", "/readyz", "/metrics")) {
        assertThat(statusOf(node, path)).as(path).isEqualTo("200");
        assertThat(sockets.getLast().getInputStream().readAllBytes())
            .asString(UTF_8)
            .contains("connection: close");
      }
      assertThat(statusOf(node, "/v1/policies")).isEqualTo("503");
    }
  }

  /** On a new connection, which is left open. */
  private String statusOf(URI node, String path) throws IOException {
    Socket socket = new Socket(node.getHost(), node.getPort());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    String request = "GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9);
  }
}
