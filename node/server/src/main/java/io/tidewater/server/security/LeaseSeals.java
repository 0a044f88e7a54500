package io.tidewater.server.security;

import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.LeaseToken;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Binds a lease to its job's queue. An outcome names no queue, and a job's key can be guessed, so
 * without this a worker of one queue could finish the jobs of any other. Thread-safe, as a client
 * reaches both sides of a node.
 */
final class LeaseSeals {
  private static final String ALGORITHM = "HmacSHA256";

  /** The first seals, and any will do for a check. */
  private final Supplier<List<String>> clusterSecrets;

  private List<String> keyedWith = List.of();
  private List<Mac> macs = List.of();
  private final ByteBuffer keyBytes = ByteBuffer.allocate(2 * Long.BYTES);

  LeaseSeals(Supplier<List<String>> clusterSecrets) {
    this.clusterSecrets = clusterSecrets;
  }

  private List<Mac> macs() {
    List<String> secrets = clusterSecrets.get();
    if (!secrets.equals(keyedWith)) {
      keyedWith = secrets;
      macs = secrets.stream().map(LeaseSeals::macOf).toList();
    }
    return macs;
  }

  private static Mac macOf(String clusterSecret) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(clusterSecret.getBytes(StandardCharsets.UTF_8), ALGORITHM));
      return mac;
    } catch (GeneralSecurityException e) {
      throw new AssertionError("every JVM has " + ALGORITHM, e);
    }
  }

  synchronized LeaseToken seal(LeaseToken lease, String queue) {
    return lease.withSeal(sealOf(macs().getFirst(), lease.key(), queue));
  }

  synchronized boolean isOf(LeaseToken lease, String queue) {
    for (Mac mac : macs()) {
      if (lease.seal() == sealOf(mac, lease.key(), queue)) {
        return true;
      }
    }
    return false;
  }

  private long sealOf(Mac mac, JobKey key, String queue) {
    mac.update(keyBytes.clear().putLong(key.hash()).putLong(key.sequence()).array());
    return ByteBuffer.wrap(mac.doFinal(queue.getBytes(StandardCharsets.UTF_8))).getLong();
  }
}
