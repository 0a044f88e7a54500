package io.tidewater.transport;

import io.netty.handler.ssl.SslContext;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * How one end treats its connections.
 *
 * @param frameBytesMax the largest message that it takes
 * @param silenceMillis how long it waits for a handshake, or for a sign of life after it has sent
 *     something; at least 1500, since the other end may take a second to give one
 * @param frameMillisMax how long one inbound frame may take to arrive
 */
public record Settings(
    Codec<Message> codec,
    @Nullable SslContext tls,
    int frameBytesMax,
    long silenceMillis,
    long frameMillisMax) {
  public Settings {
    if (silenceMillis < 1500) {
      throw new IllegalArgumentException(
          "silenceMillis must be at least 1500, got " + silenceMillis);
    }
  }

  /** No TLS, frames of up to 64 MiB in up to a minute, and 5 seconds of silence. */
  public static Settings of(Codec<Message> codec) {
    return new Settings(codec, null, 64 << 20, 5_000, 60_000);
  }

  public Settings withTls(@Nullable SslContext context) {
    return new Settings(codec, context, frameBytesMax, silenceMillis, frameMillisMax);
  }

  public Settings withFrameBytesMax(int bytes) {
    return new Settings(codec, tls, bytes, silenceMillis, frameMillisMax);
  }

  public Settings withSilenceMillis(long millis) {
    return new Settings(codec, tls, frameBytesMax, millis, frameMillisMax);
  }

  public Settings withFrameMillisMax(long millis) {
    return new Settings(codec, tls, frameBytesMax, silenceMillis, millis);
  }
}
