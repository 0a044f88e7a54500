package io.tidewater.gateway.sqs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.gateway.http.Request;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One call of an SDK, which sends the same ID with each of its tries. Every gateway gives its
 * messages the same IDs and origins, so a retry reaches the shard that knows them.
 */
final class Invocation {
  private final byte[] digest;

  private Invocation(byte[] digest) {
    this.digest = digest;
  }

  /** The body counts too, so that a caller who reuses an ID loses no other message. */
  static @Nullable Invocation of(Request request, String queue) {
    String id = request.header("amz-sdk-invocation-id");
    if (id == null || id.isEmpty()) {
      return null;
    }
    MessageDigest all = Digests.sha256();
    all.update((queue + "\n" + id + "\n").getBytes(UTF_8));
    all.update(request.body().duplicate());
    return new Invocation(all.digest());
  }

  /** Gives a version 4 UUID to a job that has no ID. */
  NewJob named(NewJob job, int place) {
    return job.id().isEmpty() ? job.withId(uuidOf(place).toString()) : job;
  }

  UUID uuidOf(int place) {
    ByteBuffer bits = bitsOf(place);
    long high = (bits.getLong(0) & ~0xF000L) | 0x4000L;
    long low = (bits.getLong(Long.BYTES) >>> 2) | Long.MIN_VALUE;
    return new UUID(high, low);
  }

  Origin originOf(int place) {
    return Origin.ofCall(bitsOf(place).getLong(2 * Long.BYTES));
  }

  private ByteBuffer bitsOf(int place) {
    MessageDigest own = Digests.sha256();
    own.update((byte) place);
    return ByteBuffer.wrap(own.digest(digest));
  }
}
