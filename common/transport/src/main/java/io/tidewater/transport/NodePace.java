package io.tidewater.transport;

import io.tidewater.protocol.message.Message;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's beat: a share of the time that its clients take to come back, to it or to another node.
 * So those that wait for each answer get little or none, and the others hardly notice it.
 *
 * <p>Most of a node's CPU is paid for each beat, however few jobs it holds. So the beat grows while
 * the thread is late for it, which every other step of a request then is too. See
 * journal/beat-by-need.md.
 *
 * <p>Beats are powers of two on the wall clock. A cluster's nodes thus keep step, and what they
 * send each other arrives together. A clock that is wrong costs only that.
 */
public final class NodePace implements Pace {
  private static final long PERIOD_NANOS = 1 << 27;
  private static final long BEAT_NANOS_MIN = 1 << 19;
  private static final long BEAT_NANOS_LIGHT = 1 << 21;
  private static final long BEAT_NANOS_USUAL = 1 << 22;
  private static final long BEAT_NANOS_MAX = 1 << 24;
  private static final long HARMLESS_NANOS_MAX = 1 << 23;

  /** With fewer reads a beat saves little CPU, and nearly doubles an enqueue's time. */
  private static final double USUAL_READS_PER_SECOND = 500;

  /** Fewer clients, if they come back too soon for a light load's beat, wait for each answer. */
  private static final int CROWD_CLIENTS_MIN = 12;

  /** An enqueue waits for a thread some eight times, and on average for half a beat. */
  private static final int BEAT_PER_LATENESS = 16;

  /** The beats over which lateness is averaged, so that a single pause counts for little. */
  private static final int LATENESS_MEMORY = 256;

  /** So many get the shortest beat, whoever sends them. */
  private static final double BUSY_READS_PER_SECOND = 8_000;

  private final int beatsPerVisit;
  private final long beatNanosMax;
  private final LongSupplier harmlessNanos;
  private final LongSupplier wallNanos;

  private volatile long beatNanos;
  private long periodStartNanos = System.nanoTime();
  private long wallAheadNanos;
  private int period = 1;
  private int clients;
  private int reads;
  private double roundTrips;
  private double lateNanos;

  /**
   * At least {@code beatsPerVisit} beats pass between two reads from the average client, unless the
   * owner knows a longer beat to be harmless.
   */
  public NodePace(int beatsPerVisit, LongSupplier harmlessNanos) {
    this(beatsPerVisit, harmlessNanos, NodePace::wallNanos);
  }

  NodePace(int beatsPerVisit, LongSupplier harmlessNanos, LongSupplier wallNanos) {
    this(beatsPerVisit, BEAT_NANOS_MAX, harmlessNanos, wallNanos);
  }

  /** For a gateway, whose requests may wait for a shard's beat as well. */
  public static NodePace ofGateway(int beatsPerVisit) {
    return new NodePace(beatsPerVisit, BEAT_NANOS_LIGHT, () -> 0, NodePace::wallNanos);
  }

  private static long wallNanos() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) * 1_000;
  }

  private NodePace(
      int beatsPerVisit, long beatNanosMax, LongSupplier harmlessNanos, LongSupplier wallNanos) {
    this.beatsPerVisit = beatsPerVisit;
    this.beatNanosMax = beatNanosMax;
    this.harmlessNanos = harmlessNanos;
    this.wallNanos = wallNanos;
  }

  @Override
  public long beatNanos() {
    return beatNanos;
  }

  @Override
  public void heard(Visitor client, @Nullable Message latest) {
    int periods = client.visitIn(period);
    reads++;
    clients += periods == 0 ? 0 : 1;
    roundTrips += Math.max(1, client.roundTripsUpTo(latest) / Math.max(1, periods));
  }

  @Override
  public void cameLate(long nanos) {
    lateNanos += (Math.min(nanos, BEAT_NANOS_USUAL) - lateNanos) / LATENESS_MEMORY;
  }

  @Override
  public long nextBeat(long startNanos, int events, long nowNanos) {
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      beatNanos = beatAfter(nowNanos - periodStartNanos);
      wallAheadNanos = wallNanos.getAsLong() - nowNanos;
      periodStartNanos = nowNanos;
      period++;
      clients = 0;
      reads = 0;
      roundTrips = 0;
    }
    long beat = beatNanos;
    // The clocks are read a moment apart, which must not make one beat fall twice.
    long from = startNanos + beat / 8;
    return beat == 0 ? nowNanos : from + beat - Math.floorMod(from + wallAheadNanos, beat);
  }

  private long beatAfter(long elapsedNanos) {
    double readsPerSecond = reads * 1e9 / elapsedNanos;
    long ofVisit = (long) (elapsedNanos * clients / Math.max(1, roundTrips) / beatsPerVisit);
    boolean isBorne = clients >= CROWD_CLIENTS_MIN || ofVisit >= BEAT_NANOS_LIGHT;
    long ofClients = isBorne ? Math.min(ofVisit, worthwhileNanos(readsPerSecond)) : 0;
    long harmless = reads == 0 ? 0 : Math.min(harmlessNanos.getAsLong(), HARMLESS_NANOS_MAX);
    long nanos = Math.max(ofClients, harmless);
    if (nanos >= BEAT_NANOS_MIN) {
      return Long.highestOneBit(nanos);
    }
    return readsPerSecond >= BUSY_READS_PER_SECOND ? BEAT_NANOS_MIN : 0;
  }

  private long worthwhileNanos(double readsPerSecond) {
    if (readsPerSecond < USUAL_READS_PER_SECOND) {
      return 0;
    }
    long ofShortage = (long) (BEAT_PER_LATENESS * lateNanos);
    return Math.min(Math.max(BEAT_NANOS_USUAL, ofShortage), beatNanosMax);
  }
}
