package io.tidewater.simulator.cluster;

import io.tidewater.control.Pacing;
import io.tidewater.protocol.QueueLoad;
import java.util.random.RandomGenerator;

/**
 * The shape of one run. Sizes are tiny, so that spilling, compaction, recycling and catch-up all
 * happen within seconds.
 *
 * @param dispatchNodes nodes that only dispatch; with none, every node has both roles
 * @param growing whether nodes join, drain and leave during the run
 * @param beatMicros how often nodes read their clients, or 0 for at once
 * @param repeatShare the share of enqueues that use an ID again
 * @param asIfLarge whether control acts as among hundreds of nodes: with deputies, and few shards
 * @param minorQueues how many further queues, each with a small worker, compete for dispatch memory
 * @param denseBacklog whether most jobs are large and wait, so that the log's segments are kept
 * @param lopsidedEdits whether many jobs have their payloads replaced, by ones of very different
 *     sizes and delays
 * @param tenants whether jobs have tenants and priorities
 * @param slowSpells whether all disks are slow together now and then
 */
public record Scenario(
    Weather weather,
    int copies,
    int logNodes,
    int dispatchNodes,
    boolean growing,
    long quotaBytes,
    long logMemoryBytes,
    long dispatchMemoryBytes,
    long networkMicros,
    long diskMicros,
    long beatMicros,
    boolean encoded,
    long loadMillis,
    int jobsPerSecond,
    int payloadBytesMax,
    double repeatShare,
    boolean smallFileSystem,
    boolean wideQueues,
    boolean asIfLarge,
    int minorQueues,
    boolean denseBacklog,
    boolean lopsidedEdits,
    boolean tenants,
    boolean slowSpells) {
  /** Which faults a run may have. The milder it is, the stricter the checks. */
  public enum Weather {
    /** None, so no job runs twice and offers are prompt. */
    CALM,
    /** Log nodes fail one at a time and dispatchers stay up, so no job runs twice. */
    RELAY_FAILOVERS,
    /** Dispatchers die, so only their youngest leases run again. */
    DISPATCHER_LOSSES,
    /** Nodes restart gracefully, one at a time, so no job runs twice. */
    ROLLING_RESTARTS,
    /** Nodes stand still again and again, each time for under a second, so no job runs twice. */
    STARVATION,
    /** Clocks are stepped, creep or stand still, and dispatchers stay up, so no job runs twice. */
    CLOCKS,
    /** A storm in which another program always takes the last byte of every disk. */
    FULL_DISKS,
    /** Any fault. */
    STORM;

    public boolean isStormy() {
      return this == FULL_DISKS || this == STORM;
    }
  }

  public static Scenario draw(RandomGenerator random) {
    int die = random.nextInt(15);
    Weather weather = die < 7 ? Weather.values()[die] : Weather.STORM;
    boolean apart =
        weather == Weather.RELAY_FAILOVERS
            || weather == Weather.DISPATCHER_LOSSES
            || weather == Weather.CLOCKS
            || random.nextInt(4) == 0;
    int minorQueues = oneOf(random, 0, 0, 0, 0, 0, 0, 4, 16);
    int copies = random.nextInt(4) == 0 ? 5 : 3;
    return new Scenario(
        weather,
        copies,
        copies + (random.nextInt(5) == 0 ? 1 : 0),
        apart ? 2 : 0,
        random.nextInt(3) == 0,
        oneOf(random, 2_048, 2_048, 3_072, 6_144) * 1_024L,
        oneOf(random, 64, 128, 1_024) * 1_024L,
        // The product's least is 4 MiB. Less has jobs and types evicted, though never workers.
        Math.max(oneOf(random, 64, 128, 4_096), 12 * minorQueues) * 1_024L,
        oneOf(random, 50, 200, 2_000),
        oneOf(random, 100, 500, 4_000),
        oneOf(random, 0, 0, 2_000, 8_000),
        random.nextInt(8) == 0,
        oneOf(random, 4_000, 8_000, 14_000),
        oneOf(random, 20, 60, 150),
        oneOf(random, 100, 1_500, 4_000),
        oneOf(random, 2, 15, 50) / 100.0,
        random.nextInt(5) == 0,
        random.nextInt(4) == 0,
        random.nextInt(3) == 0,
        minorQueues,
        random.nextInt(4) == 0,
        random.nextInt(3) == 0,
        random.nextBoolean(),
        random.nextInt(4) == 0);
  }

  /** Whether spare replicas are sure to have reason to put payloads off. */
  public boolean owesPayloads() {
    return slowSpells && (denseBacklog || payloadBytesMax > 1_000);
  }

  /** Impatient enough to replace a silent node, split a deep shard and widen a queue in one run. */
  public Pacing pacing() {
    long shardBytesMax = growing ? quotaBytes / 10 : Long.MAX_VALUE;
    return new Pacing(
        3_000,
        6_000,
        500,
        shardBytesMax,
        true,
        wideQueues ? new QueueLoad(20, 1_000, 1) : Pacing.DEFAULT.dispatcherLoad(),
        // Among so few nodes, the halves of a shard that fills a small disk would share that disk.
        asIfLarge && !smallFileSystem ? 2 : Pacing.DEFAULT.shardsMin(),
        asIfLarge || smallFileSystem ? 1 : 2,
        asIfLarge ? 1 : Pacing.DEFAULT.circles());
  }

  /** A small file system fills up before the quota does. */
  public long fileSystemBytes() {
    return smallFileSystem ? quotaBytes * 3 / 8 : 2 * quotaBytes;
  }

  private static int oneOf(RandomGenerator random, int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
