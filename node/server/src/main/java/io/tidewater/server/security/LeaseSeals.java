package io.tidewater.server.security;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Binds a lease to its job's queue. An outcome names no queue, and a job's key can be guessed, so
 * without this a worker of one queue could finish the jobs of any other. Thread-safe, as a client
 * reaches both sides of a node.
 */
final class LeaseSeals {
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;
  private final ByteBuffer keyBytes = ByteBuffer.allocate(2 * Long.BYTES);

  LeaseSeals(String clusterSecret) {
    try {
      mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(clusterSecret.getBytes(StandardCharsets.UTF_8), ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JVM has " + ALGORITHM, e);
    }
  }

  LeaseToken seal(LeaseToken lease, String queue) {
    return lease.withSeal(sealOf(lease.key(), queue));
  }

  boolean isOf(LeaseToken lease, String queue) {
    return lease.seal() == sealOf(lease.key(), queue);
  }

  private synchronized long sealOf(JobKey key, String queue) {
    mac.update(keyBytes.clear().putLong(key.hash()).putLong(key.sequence()).array());
    return ByteBuffer.wrap(mac.doFinal(queue.getBytes(StandardCharsets.UTF_8))).getLong();
  }
}
