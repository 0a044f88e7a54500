package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** Text that is only stored, in a fraction of its room. Access policies shrink about tenfold. */
final class Deflated {
  /** Anyone who may set a policy can put any bytes in a label. */
  private static final int TEXT_BYTES_MAX = 128 << 10;

  private Deflated() {}

  static String of(String text) {
    try (var in = new DeflaterInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)))) {
      return Base64.getEncoder().encodeToString(in.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Null if it is not what {@link #of} gives. */
  static @Nullable String textOf(String deflated) {
    try (var in =
        new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(deflated)))) {
      byte[] text = in.readNBytes(TEXT_BYTES_MAX);
      return in.read() < 0 ? new String(text, UTF_8) : null;
    } catch (IOException | IllegalArgumentException e) {
      return null;
    }
  }
}
