package io.tidewater.protocol;

import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The unique name of one job: its ID's hash, which finds its shard, and its number there. */
public record JobKey(long hash, long sequence) {
  /**
   * From 0 to {@link Long#MAX_VALUE}, and part of the stored format. An {@link OrderedId} has its
   * key's, and a {@link MadeId} chooses some bits.
   */
  public static long hashOf(String id) {
    return hashOf(id.getBytes(StandardCharsets.UTF_8));
  }

  public static long hashOf(byte[] utf8) {
    long ofKey = OrderedId.keyHashOf(utf8);
    return ofKey != OrderedId.NO_KEY ? ofKey : MadeId.hashOf(utf8, hashOf(utf8, 0, utf8.length));
  }

  /** Of these very bytes. */
  public static long hashOf(byte[] bytes, int from, int length) {
    return Hashing.xxh3_64().hashBytesToLong(bytes, from, length) >>> 1;
  }

  public static JobKey parse(String text) {
    if (!text.matches("[0-7][0-9a-f]{15}[0-7][0-9a-f]{15}")) {
      throw new IllegalArgumentException("a job's key is 32 hexadecimal digits from the server");
    }
    return new JobKey(
        HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(hash) + HexFormat.of().toHexDigits(sequence);
  }
}
