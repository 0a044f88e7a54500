package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.salvage.Salvage;
import io.tidewater.log.store.Usage;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Topology;
import io.tidewater.world.Host;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class QuotaTest {
  private static final long QUOTA_BYTES = 8_000_000;

  private final World world = new World(1);
  private Usage used = Usage.ZERO;

  @Test
  void jobsThatCameSinceTheIndexWasMeasuredCountAgainstAWrite() {
    Quota quota = start();
    used = new Usage(0, 0, 0, 6_000_000, 0, 0, 0, 1_000, 0, 0);
    assertThat(quota.canWrite(50_000)).isTrue();
    used = new Usage(0, 0, 0, 6_000_000, 0, 0, 0, 20_000, 0, 0);
    assertThat(quota.canWrite(50_000)).isFalse();
  }

  @Test
  void spillsSinceTheFileSystemWasMeasuredCountAgainstAWrite() {
    Quota quota = start(3_000_000);
    quota.tick();
    world.runFor(100);
    long roomBytes = quota.writableBytes();
    assertThat(roomBytes).isBetween(100_000L, 3_000_000L);

    used = new Usage(0, 0, 0, roomBytes, 0, 0, 0, 0, 0, 0);

    assertThat(quota.canWrite(50_000)).isFalse();
  }

  @Test
  void aCompactionThatHasNoRoomDoesNotKeepTheLogFromBeingFreed() {
    Quota quota = start();
    used = new Usage(0, 0, 0, quota.writableBytes() - 30_000, 0, 1_000_000, 0, 0, 0, 0);
    quota.update();
    assertThat(quota.needsCompaction()).isTrue();
    assertThat(quota.canSpill(100, /* freesLog= */ true)).isTrue();
    assertThat(quota.canSpill(100, /* freesLog= */ false)).isFalse();
    assertThat(quota.canSpill(40_000, /* freesLog= */ true)).isFalse();
  }

  @Test
  void aNodeOverItsQuotaSpillsOnceItsMemoryIsOverrun() {
    Quota quota = start();
    used = new Usage(300_000, 0, 0, 2 * QUOTA_BYTES, 0, 0, 0, 0, 0, 0);
    quota.update();
    assertThat(quota.canSpill(100, /* freesLog= */ false)).isFalse();
    used = new Usage(500_000, 0, 0, 2 * QUOTA_BYTES, 0, 0, 0, 0, 0, 0);
    quota.update();
    assertThat(quota.canSpill(100, /* freesLog= */ false)).isTrue();
  }

  @Test
  void aNodeThatStartsJustUnderALoweredQuotaCanStillFreeItsLog() {
    Quota quota = start();
    used = new Usage(0, 0, 900_000, quota.writableBytes() - 1_000, 0, 0, 0, 0, 0, 0);
    quota.update();

    assertThat(quota.canSpill(50_000, /* freesLog= */ true)).isTrue();
  }

  private Quota start() {
    return start(1L << 40);
  }

  private Quota start(long fileSystemBytes) {
    List<Quota> quotas = new ArrayList<>();
    Host<LogNode> host =
        world.addHost(
            1,
            platform -> {
              LogNode node = new LogNode(platform, QUOTA_BYTES);
              quotas.add(
                  new Quota(
                      platform,
                      Sizes.of(QUOTA_BYTES, 200_000),
                      () -> used,
                      () -> 0,
                      node.consensus,
                      node.ballast,
                      new Salvage(
                          platform, node.consensus, () -> new Topology(ClusterMap.NONE), 1)));
              return node;
            });
    host.drive().setCapacityBytes(fileSystemBytes);
    host.start();
    return quotas.getFirst();
  }
}
