package io.tidewater.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.server.security.TokenFile;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP port goes by cluster time, here years from the machine's. */
class GatewayTimeTest {
  @Test
  void aSignatureIsFreshByClusterTime(@TempDir Path directory) throws Exception {
    String secret = TokenFile.newSecret();
    List<String> all = List.of("*");
    Path tokens = directory.resolve("tokens.json");
    new TokenFile(
            TokenFile.newSecret(),
            List.of(new TokenFile.Entry("dev", secret, all, all, all, all, List.of())))
        .write(tokens);
    ServerConfig config = with(tokens, ServerConfig.alone(directory.resolve("data"), 128 << 20));
    try (var _ = DatedNode.start(config, secret, Instant.parse("2020-02-03T12:00:00Z"));
        HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> reply =
          http.send(
              HttpRequest.newBuilder(URI.create(config.httpUrl()))
                  .header("x-amz-target", "AmazonSQS.ListQueues")
                  .header("x-amz-date", "20200203T120000Z")
                  .header(
                      "authorization",
                      "AWS4-HMAC-SHA256 Credential=dev/20200203/any/sqs/aws4_request,"
                          + " SignedHeaders=host;x-amz-date;x-amz-target, Signature="
                          + "0".repeat(64))
                  .POST(HttpRequest.BodyPublishers.ofString("{}"))
                  .build(),
              HttpResponse.BodyHandlers.ofString());

      assertThat(reply.body())
          .as("the check after that of its time")
          .contains("SignatureDoesNotMatch");
      assertThat(reply.headers().firstValue("date").orElseThrow()).contains("03 Feb 2020");
    }
  }

  private static ServerConfig with(Path tokens, ServerConfig open) {
    return new ServerConfig(
        open.data(),
        open.id(),
        open.listen(),
        open.advertise(),
        open.httpListen(),
        open.zone(),
        open.log(),
        open.dispatch(),
        open.seeds(),
        open.diskQuotaBytes(),
        open.memory(),
        open.connectionsMax(),
        open.tlsFolder(),
        tokens,
        open.insecure(),
        open.holdsFormat(),
        open.primary());
  }
}
