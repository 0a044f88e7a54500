package io.tidewater.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** The authorities that a client trusts, in a file that may change while it runs. Thread-safe. */
final class AuthorityFile {
  private final Path file;
  private byte[] pem;
  private SslContext context;

  AuthorityFile(Path file) {
    this.file = file;
    try {
      pem = Files.readAllBytes(file);
      context = contextOf(pem);
    } catch (IOException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot read a certificate from " + file, e);
    }
  }

  synchronized SslContext context() {
    try {
      // A pipe can be read only once.
      byte[] present = Files.isRegularFile(file) ? Files.readAllBytes(file) : pem;
      if (!Arrays.equals(present, pem)) {
        context = contextOf(present);
        pem = present;
      }
    } catch (IOException | IllegalArgumentException e) {
      // It may be half written, so the last good one stands.
    }
    return context;
  }

  private static SslContext contextOf(byte[] pem) throws IOException {
    return SslContextBuilder.forClient()
        .trustManager(new ByteArrayInputStream(pem))
        .endpointIdentificationAlgorithm("HTTPS")
        .build();
  }
}
