package io.tidewater.chaos.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.client.LeasedJob;
import java.util.Base64;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;

/** Payloads that name their send and do not compress. */
final class Payloads {
  static final String HEADER = "origin";
  private static final int NAME_BYTES = 16;

  private Payloads() {}

  static byte[] make(long send, int bytes, boolean text) {
    byte[] payload = new byte[NAME_BYTES + bytes];
    new SplittableRandom(send).nextBytes(payload);
    if (text) {
      System.arraycopy(Base64.getEncoder().encode(payload), 0, payload, 0, payload.length);
    }
    System.arraycopy(HexFormat.of().toHexDigits(send).getBytes(UTF_8), 0, payload, 0, NAME_BYTES);
    return payload;
  }

  static long digest(String queue, String type, String header, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(String.join("\n", queue, type, header).getBytes(UTF_8));
    crc.update(payload);
    return (long) payload.length << 32 | crc.getValue();
  }

  static Copy copy(LeasedJob leased) {
    return copy(
        leased.id(),
        leased.key().toString(),
        leased.queue(),
        leased.type(),
        leased.headers().getOrDefault(HEADER, ""),
        leased.payload());
  }

  static Copy copy(
      String id, String key, String queue, String type, String header, byte[] payload) {
    String name = new String(payload, 0, Math.min(NAME_BYTES, payload.length), ISO_8859_1);
    boolean named = name.length() == NAME_BYTES && name.chars().allMatch(HexFormat::isHexDigit);
    return new Copy(
        Twins.recorded(queue, id),
        key,
        named ? HexFormat.fromHexDigitsToLong(name) : -1,
        digest(queue, type, header, payload));
  }
}
