package io.tidewater.log;

import static io.tidewater.protocol.EnqueueResult.Status.QUOTA_EXHAUSTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.consensus.Group;
import io.tidewater.consensus.Room;
import io.tidewater.consensus.StateMachine;
import io.tidewater.consensus.wal.WalSegments;
import io.tidewater.log.copy.LogMessage;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptSegmentsTest {
  private static final long QUOTA_BYTES = 24_000_000;
  private static final int JOBS = 3_000;
  private static final String PREFIX = "a-job-of-three-kilobytes-";
  private static final long PAYLOAD_BYTES =
      IntStream.range(0, JOBS).mapToLong(i -> LogCluster.payloadOf(PREFIX + i).length).sum();

  private final LogCluster cluster = new LogCluster(1, QUOTA_BYTES);
  private final Drive drive = cluster.host(2).drive();

  /** Returns the bytes written for each byte of payload. */
  private double fill() {
    cluster.world.runFor(1_000);
    long before = drive.writtenBytes();
    cluster.enqueueBacklog(PREFIX, JOBS);
    cluster.world.runFor(2_000);
    return (double) (drive.writtenBytes() - before) / PAYLOAD_BYTES;
  }

  private List<String> kept() {
    return drive.list("spill").stream().filter(name -> name.startsWith("log-")).toList();
  }

  private void cancel(IntPredicate which) {
    IntStream.range(0, JOBS).filter(which).forEach(i -> cluster.cancel(PREFIX + i));
  }

  private void assertIntactAfterAPowerCut(IntPredicate which) {
    cluster.hosts.forEach(Host::powerLoss);
    cluster.hosts.forEach(Host::start);
    cluster.lead(2);
    for (int i : IntStream.range(0, JOBS).filter(which).toArray()) {
      assertThat(cluster.lookUp(PREFIX + i).getFirst().job().payload())
          .isEqualTo(LogCluster.payloadOf(PREFIX + i));
    }
  }

  @Test
  void aBacklogIsWrittenOnce() {
    assertThat(fill()).isLessThan(1.35);
    assertIntactAfterAPowerCut(_ -> true);
  }

  @Test
  void theLogNeverWritesOverASegmentThatWasKeptBeforeARestart() {
    fill();
    Host<LogNode> node = cluster.host(2);
    node.crash();
    node.start();
    cluster.enqueueBacklog("later-" + PREFIX, 1_000);
    // With no peer to mend from, its own copies must be whole.
    cluster.world.network().tap((_, _, message) -> !(message instanceof LogMessage.Fetch));
    assertIntactAfterAPowerCut(_ -> true);
  }

  @ParameterizedTest(name = "copies that wait {0} ms for the disk")
  @ValueSource(ints = {0, 100, 300})
  void noJobIsRefusedWhileACompactionIsMakingRoomForIt(int waitMillis) {
    LogCluster alone = new LogCluster(1, QUOTA_BYTES, List.of(1));
    alone.memoryBytes = 4_000_000;
    alone.host(1).crash();
    alone.host(1).start();
    alone.host(1).drive().setMaintenanceQueueMillis(waitMillis);
    EnqueueResult.Status status = EnqueueResult.Status.SAVED;
    for (int i = 0; status == EnqueueResult.Status.SAVED; i++) {
      status = alone.enqueue(new NewJob("a" + i, "q", "t", 0, 0, Map.of(), new byte[30_000]));
    }
    alone.world.runFor(5_000);
    assertThat(alone.host(1).program().log.roomBytes()).isZero();
  }

  @Test
  void aBacklogIsCopiedWhereThereAreNoLinks() {
    drive.refuseLinks();
    assertThat(fill()).isGreaterThan(1.8);
    assertIntactAfterAPowerCut(_ -> true);
  }

  @Test
  void aBacklogThatDrainsEvenlyIsNotCopied() {
    fill();
    List<String> files = kept();
    for (int part = 0; part < 3; part++) {
      int remainder = part;
      cancel(i -> i % 4 == remainder);
      cluster.world.runFor(2_000);
      assertThat(kept()).containsAll(files);
    }
  }

  @Test
  void jobsThatWaitBehindADrainAreCopiedOnlyOnceItStops() {
    int jobs = 1_200;
    cluster.world.runFor(1_000);
    cluster.enqueueBacklog(PREFIX, jobs);
    for (int part = 0; part < 16; part++) {
      int remainder = part;
      cluster.enqueueBacklog(part + PREFIX, 25);
      // Each cancellation takes blocks of the log, so the new jobs fill a quarter of it.
      cancel(i -> i < jobs && i % 50 == remainder);
    }
    cluster.world.runFor(2_000);
    assertThat(drive.list("spill")).isEqualTo(kept());

    cluster.world.runFor(60_000);
    assertThat(drive.list("spill")).isNotEqualTo(kept());
    assertIntactAfterAPowerCut(i -> i < jobs && i % 50 >= 16);
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void theLogWritesOverEmptiedSegmentsAndLosesNothingToPowerCuts(long seed) {
    LogCluster alone = new LogCluster(seed, QUOTA_BYTES, List.of(1));
    Host<LogNode> host = alone.host(1);
    int rounds = 6;
    for (int round = 0; round < rounds; round++) {
      alone.enqueueBacklog(round + PREFIX, 1_500);
      for (int i = 0; round > 0 && i < 1_500; i++) {
        alone.cancel((round - 1) + PREFIX + i);
      }
      alone.enqueueBacklog("late-" + round + PREFIX, 50);
      if (round % 2 == 1) {
        host.crashAtDiskOperation(1 + alone.world.random().nextInt(40), true);
        alone.world.runUntil(() -> !host.isUp(), 5_000);
        host.powerLoss();
        host.start();
      }
    }

    assertThat(alone.world.counts()).containsKey("file moved to wal");
    for (int i = 0; i < 1_500; i++) {
      String id = (rounds - 1) + PREFIX + i;
      assertThat(alone.lookUp(id).getFirst().job().payload()).isEqualTo(LogCluster.payloadOf(id));
    }
    assertThat(host.drive().peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @Test
  void aFewOldJobsPinNoSegments() {
    fill();
    cancel(i -> i % 50 != 0);
    cluster.world.runFor(30_000);
    assertThat(kept()).isEmpty();
    assertThat(cluster.spilledBytesOn(2)).isLessThan(PAYLOAD_BYTES / 25);
    assertIntactAfterAPowerCut(i -> i % 50 == 0);
  }

  @Test
  void garbageInKeptSegmentsIsNoReasonToRefuseAJob() {
    int fitted = 0;
    while (cluster.enqueue("probe" + fitted) != QUOTA_EXHAUSTED) {
      cluster.enqueueBacklog(fitted++ + PREFIX, 100);
    }
    assertThat(kept()).isNotEmpty();
    for (int part = 0; part < fitted; part++) {
      for (int i = 0; i < 100; i += 4) {
        cluster.cancel(part + PREFIX + i);
      }
    }
    cluster.world.runFor(2_000);
    long before = cluster.unfinishedOn(2);
    cluster.enqueueBacklog(PREFIX, fitted * 20);
    cluster.world.runFor(200);
    assertThat(cluster.unfinishedOn(2)).isEqualTo(before + fitted * 20L);
    assertThat(drive.peakBytes()).isLessThanOrEqualTo(QUOTA_BYTES);
  }

  @Test
  void aKeptBacklogDrainsFromADiskThatHasSuddenlyFilled() {
    fill();
    cluster.hosts.forEach(host -> cluster.keepFull(host.drive()));
    cancel(_ -> true);
    cluster.world.runFor(3_000);
    assertThat(cluster.unfinishedOn(2)).isZero();
    assertThat(cluster.spilledBytesOn(2)).isZero();
  }

  @Test
  void aDamagedJobInAKeptSegmentIsMended() {
    fill();
    String name = kept().get(kept().size() / 2);
    drive.flipBit("spill/" + name, 20_000);
    cluster.world.runFor(60_000);
    cluster.world.network().tap((_, _, message) -> !(message instanceof LogMessage.Fetch));
    assertIntactAfterAPowerCut(_ -> true);
  }

  @Test
  void theLogOfARemovedReplicaStaysUntilItsLastCheckpointHasEnded() {
    Host<LogNode> host = cluster.host(2);
    fill();
    drive.setMaintenanceQueueMillis(3_000);
    List<String> before = kept();
    WalSegments wal = host.program().consensus.walSegments();
    BooleanSupplier isLinking =
        () ->
            LongStream.range(0, 1_000)
                .anyMatch(
                    segment -> wal.isGivenAway(segment) && !before.contains("log-" + segment));
    for (int part = 0; !isLinking.getAsBoolean(); part++) {
      cluster.enqueueBacklog(part + PREFIX, 50);
    }
    host.execute(node -> node.log.remove(1));

    // Another group takes every segment that it can get.
    Group other = host.program().consensus.found(9, Forgetful::new);
    for (int i = 0; i < 2_000 && other.applied().index() <= 100; i++) {
      if (other.canPropose() && !other.isCongested()) {
        other.propose(new byte[50_000]);
      }
      cluster.world.runFor(10);
    }
    drive.setMaintenanceQueueMillis(0);
    cluster.world.await("its files are gone", () -> drive.list("spill").isEmpty(), 30_000);
    assertThat(other.applied().index()).isGreaterThan(100);
  }

  private record Forgetful(Group group) implements StateMachine {
    @Override
    public Checkpoint recovered() {
      return Checkpoint.NONE;
    }

    @Override
    public void apply(long index, byte[] data, long walPosition) {}

    @Override
    public void startedLeading(long term) {}

    @Override
    public void stoppedLeading() {}

    @Override
    public void checkpointWanted(long index) {
      group.checkpointed(index);
    }

    @Override
    public void catchUpFrom(int leader) {}

    @Override
    public Room room() {
      return Room.AVAILABLE;
    }
  }
}
