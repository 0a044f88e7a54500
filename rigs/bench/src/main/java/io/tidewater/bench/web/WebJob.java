package io.tidewater.bench.web;

import io.tidewater.bench.log.Records.Answer;
import io.tidewater.protocol.Standing;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One send. Its names need no escaping, and its payload is printable ASCII.
 *
 * @param call the same in each try
 */
record WebJob(
    String queue,
    String id,
    String type,
    @Nullable Standing standing,
    byte[] payload,
    long dueAtMillis,
    UUID call,
    Consumer<Answer> answered) {
  static UUID newCall() {
    return new UUID(ThreadLocalRandom.current().nextLong(), ThreadLocalRandom.current().nextLong());
  }
}
