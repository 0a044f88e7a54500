package io.tidewater.cli;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.tidewater.client.Tidewater;
import io.tidewater.server.Founder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client needs in order to be let in.
 *
 * @param token empty for none
 * @param authority the certificate to trust; null for no TLS
 */
public record Access(String token, @Nullable Path authority) {
  public static final Access OPEN = new Access("", null);

  @Nullable SslContext tls() throws IOException {
    if (authority == null) {
      return null;
    }
    try (InputStream pem = Files.newInputStream(authority)) {
      return SslContextBuilder.forClient()
          .trustManager(pem)
          .endpointIdentificationAlgorithm("HTTPS")
          .build();
    } catch (IllegalArgumentException e) {
      throw new UserError(authority + " holds no PEM certificate");
    }
  }

  public Tidewater.Builder client(List<String> servers) throws IOException {
    Tidewater.Builder builder = Tidewater.builder(servers).token(token).tls(tls());
    // That has named any fault of the file. By its path, the client also follows changes to it.
    return authority != null && Files.isRegularFile(authority) ? builder.tls(authority) : builder;
  }

  Founder founder() throws IOException {
    return new Founder(tls(), token);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "Access[authority=" + authority + "]";
  }
}
