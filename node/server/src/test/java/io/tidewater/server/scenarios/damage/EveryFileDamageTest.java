package io.tidewater.server.scenarios.damage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.platform.DiskFile;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.OnlyCopy;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.Drive;
import io.tidewater.world.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of file outside the index, against each fault. RocksIndexTest has the index's own. */
class EveryFileDamageTest {
  private static final List<String> IDS = OnlyCopy.ids("job", 100);
  private static final int SECTOR_BYTES = 512;

  enum Fault {
    FLIPPED_BIT,
    ZEROED_SECTOR,
    READ_ERROR
  }

  /** By the name of the kind, the place in one of its files. Where there are jobs, it is in one. */
  private static Map<String, OnlyCopy.Place> placesOn(Drive drive) throws IOException {
    Map<String, OnlyCopy.Place> places = new TreeMap<>();
    for (Map.Entry<String, Integer> file : drive.fileSizes().entrySet()) {
      byte[] bytes = new byte[file.getValue()];
      drive.open(file.getKey()).read(0, ByteBuffer.wrap(bytes));
      int job = new String(bytes, ISO_8859_1).lastIndexOf("><job");
      String kind = file.getKey().replaceAll("[0-9]+", "N");
      if (job >= 0 || (file.getValue() > 0 && !places.containsKey(kind))) {
        places.put(
            kind,
            new OnlyCopy.Place(file.getKey(), Math.max(job, Math.min(9, file.getValue() - 1))));
      }
    }
    assertThat(places)
        .containsKeys(
            "wal/N",
            "wal.synced",
            "spill/N-N",
            "spill/log-N",
            "runs/a",
            "runs/b",
            "ballast",
            "control/identity",
            "control/map",
            "control/state",
            "control/time",
            "control/history");
    return places;
  }

  private static void inflict(Fault fault, Drive drive, OnlyCopy.Place place) throws IOException {
    switch (fault) {
      case FLIPPED_BIT -> drive.flipBit(place.file(), place.offset());
      case READ_ERROR -> drive.breakSector(place.file(), place.offset());
      case ZEROED_SECTOR -> {
        DiskFile file = drive.open(place.file());
        int start = place.offset() / SECTOR_BYTES * SECTOR_BYTES;
        file.write(start, ByteBuffer.allocate((int) Math.min(SECTOR_BYTES, file.size() - start)));
        file.sync();
      }
    }
  }

  private static SmallCluster loaded(int copies) {
    var cluster = new SmallCluster(1, copies, machine -> HostedNode.in("", 16 << 20, machine));
    cluster.hosts.forEach(cluster::restartsAfterSettingAside);
    for (int i = 0; i < IDS.size(); i++) {
      byte[] payload = OnlyCopy.payloadOf(IDS.get(i)).getBytes(ISO_8859_1);
      cluster.enqueueAtOnce(
          List.of(
              new NewJob(IDS.get(i), SmallCluster.QUEUE, "a", 0, 0, Map.of(), payload),
              new NewJob("filler" + i, "other", "a", 0, 0, Map.of(), new byte[36_000])));
      // Among finished jobs they are copied to a spill file, and among others left in their
      // segment.
      if (i < IDS.size() / 4) {
        cluster.cancel("other", "filler" + i);
      }
      cluster.world.runFor(100);
    }
    cluster.world.runFor(65_000);
    return cluster;
  }

  @ParameterizedTest(name = "{0} with {1} copies")
  @CsvSource({
    "FLIPPED_BIT, 1",
    "ZEROED_SECTOR, 1",
    "READ_ERROR, 1",
    "FLIPPED_BIT, 3",
    "ZEROED_SECTOR, 3",
    "READ_ERROR, 3"
  })
  void itCostsAtMostTheOnlyCopiesOfTheJobsThatItHit(Fault fault, int copies) throws IOException {
    SmallCluster cluster = loaded(copies);
    cluster.hosts.forEach(Host::crash);
    List<Drive.Snapshot> disks =
        cluster.hosts.stream().map(host -> host.drive().snapshot()).toList();
    Host<HostedNode> hit = cluster.host(1);

    for (var kind : placesOn(hit.drive()).entrySet()) {
      cluster.hosts.forEach(host -> host.drive().rollBackTo(disks.get(host.id() - 1)));
      inflict(fault, hit.drive(), kind.getValue());
      cluster.hosts.forEach(Host::start);
      cluster.world.runFor(3_000);
      if (copies == 1 && kind.getKey().equals("wal/N") && fault != Fault.FLIPPED_BIT) {
        List.of(0, 1)
            .forEach(group -> hit.connect(_ -> {}).send(new ControlRequest.AcceptRisk(1, group)));
      }
      cluster.world.await(
          "it serves despite " + kind, () -> hit.isUp() && cluster.node(1).ready(), 30_000);

      boolean hasOnlyCopies = copies == 1 && kind.getKey().matches("(wal|spill)/.*");
      assertThat(IDS)
          .as("the jobs lost with %s", kind)
          .filteredOn(id -> !isWhole(cluster, id))
          .hasSizeLessThanOrEqualTo(hasOnlyCopies ? 2 : 0);
      cluster.hosts.forEach(Host::crash);
    }
  }

  private static boolean isWhole(SmallCluster cluster, String id) {
    return cluster.lookUp(id).stream()
        .anyMatch(view ->
            view.lastError().isEmpty()
                && new String(view.job().payload(), ISO_8859_1).equals(OnlyCopy.payloadOf(id)));
  }
}
