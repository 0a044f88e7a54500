package io.tidewater.dispatch;

import io.tidewater.bench.plan.Stamp;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.NullUnmarked;

/** A job as a {@link FakeShard} keeps it, with what has happened to it. */
@NullUnmarked
final class FakeJob {
  private static final Map<Integer, byte[]> PAYLOADS = new ConcurrentHashMap<>();

  final String queue;
  final String type;
  final int payloadBytes;
  final long firstDueAt;

  /** Only in the {@link Model}. */
  Stamp stamp;

  JobKey key;
  long dueAt;
  int attempts;
  int sharedLosses;
  int starts;
  long firstStartAt = -1;
  boolean dispatched;
  boolean finished;

  FakeJob(String queue, String type, int payloadBytes, long dueAt) {
    this.queue = queue;
    this.type = type;
    this.payloadBytes = payloadBytes;
    this.firstDueAt = dueAt;
    this.dueAt = dueAt;
  }

  long dueAtMillis() {
    return Rig.WALL_START_MILLIS + dueAt / Nanos.MILLI;
  }

  Relayed relayed() {
    byte[] payload = PAYLOADS.computeIfAbsent(payloadBytes, byte[]::new);
    var job = new Job("0123456789abcdef", queue, type, 0, 0, Map.of(), payload);
    return new Relayed(key, attempts, sharedLosses, dueAtMillis(), job);
  }
}
