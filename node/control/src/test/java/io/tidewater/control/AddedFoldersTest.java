package io.tidewater.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidewater.platform.SetAside;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.Records;
import io.tidewater.world.Drive;
import java.io.IOException;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** An operator has put files under a stopped node's {@code damaged/}. */
class AddedFoldersTest {
  private static final String FOLDER = "damaged/1";

  private final TestCluster cluster = TestCluster.founded(1, 3);
  private final Drive drive = cluster.machine(2).drive();
  private final ClusterMap map;

  AddedFoldersTest() {
    cluster.world.runFor(1_000);
    map = cluster.map();
    cluster.machine(2).crash();
  }

  @Test
  void anotherClustersFilesStopTheNodeAndStay() throws IOException {
    addFiles();
    addIdentity(map.clusterId() + 1);

    assertStops("no member of");
  }

  @Test
  void soDoFilesThatNameNoCluster() throws IOException {
    addFiles();

    assertStops("cannot tell which cluster");
  }

  @Test
  void soDoThoseOfACopyOfTheClusterThatRanElsewhere() throws IOException {
    addFiles();
    addMap(
        map.withMembers(
            map.members().stream().map(each -> each.movedTo("drill-" + each.address())).toList()));

    assertStops("a copy of the cluster");
  }

  @Test
  void thoseWithAMapOfThisClusterAreTaken() throws IOException {
    addFiles();
    addMap(
        map.withMembers(
            map.members().stream()
                .map(each -> each.id() == 1 ? each : each.movedTo("old-" + each.address()))
                .toList()));

    start();
  }

  @Test
  void thoseOfARemovedNodeAreTaken() throws IOException {
    addFiles();
    addIdentity(map.clusterId());

    start();
  }

  @Test
  void aFolderThatTheNodeMadeIsTakenButVouchesForNoLaterOne() throws IOException {
    SetAside.begin(drive, Set.of(), Long.MAX_VALUE);
    SetAside.finish(drive);
    assertThat(drive.list("damaged")).containsExactly("1");
    start();

    new SetAside(drive, FOLDER).delete();
    addFiles();

    assertStops("cannot tell which cluster");
  }

  @Test
  void aFolderThatAnEarlierReleaseLeftIsTakenAtTheUpgradeAndAfterIt() throws IOException {
    addFiles();

    AddedFolders.check(
        drive,
        new Identity(2, map.clusterId()),
        Records.with(ClusterMap.class, map, "formatVersion", 6));

    start();
  }

  private void addFiles() throws IOException {
    drive.open(FOLDER + "/spill/1-1").close();
  }

  private void addIdentity(long clusterId) throws IOException {
    Identity.FILE.under(FOLDER).write(drive, ClusterMap.FORMAT_MAX, new Identity(9, clusterId));
  }

  private void addMap(ClusterMap theirs) throws IOException {
    MapCache.FILE.under(FOLDER).write(drive, ClusterMap.FORMAT_MAX, new MapCache.Saved(3, theirs));
  }

  private void start() throws IOException {
    assertThat(Identity.establish(drive, 2, new SplittableRandom(1)).node()).isEqualTo(2);
  }

  private void assertStops(String reason) throws IOException {
    assertThatThrownBy(this::start).hasMessageContainingAll(FOLDER, reason);
    assertThat(drive.list(FOLDER + "/spill")).containsExactly("1-1");
  }
}
