package io.tidewater.log;

import io.tidewater.log.salvage.DivergedException;
import io.tidewater.platform.DamagedIndexException;
import io.tidewater.platform.SetAside;
import io.tidewater.world.Host;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** The faults that end in a salvage. */
final class Disasters {
  static final long QUOTA_BYTES = 16_000_000;

  private Disasters() {}

  static LogCluster cluster(long seed, Integer... nodes) {
    LogCluster cluster = new LogCluster(seed, QUOTA_BYTES, List.of(nodes));
    for (Host<LogNode> host : cluster.hosts) {
      host.onStop(reason -> {
        DamagedIndexException damage = DamagedIndexException.behind(reason);
        if (damage != null) {
          host.drive().setAside(damage, cluster.quotaBytes);
        }
        cluster.world.afterMillis(
            10,
            () -> {
              host.start();
              host.execute(next -> next.consensus.resume(DivergedException.standingsIn(reason)));
            });
      });
    }
    return cluster;
  }

  static boolean hasSetAside(Host<LogNode> host) {
    return !host.drive().list(SetAside.ALL).isEmpty();
  }

  /** The rest of it can still be read. */
  static void loseIndex(Host<LogNode> host) {
    host.crash();
    host.drive().setAside(new DamagedIndexException("one block failed its checksum"), QUOTA_BYTES);
  }

  static void acceptRisk(LogCluster cluster) {
    cluster.hosts.forEach(host -> host.execute(node -> node.consensus.acceptRisk(1)));
  }

  /** In a cluster of one node. */
  static void loseIndexAndSalvage(LogCluster cluster) {
    loseIndex(cluster.host(1));
    cluster.host(1).start();
    salvage(cluster);
  }

  /** Accepts the loss that the nodes have just met, and waits until their old files are gone. */
  static void salvage(LogCluster cluster) {
    cluster.world.runFor(3_000);
    acceptRisk(cluster);
    cluster.world.await(
        "the salvage ends",
        () -> cluster.hosts.stream().noneMatch(Disasters::hasSetAside),
        120_000);
  }

  static void garbleIn(String folder, Host<LogNode> host, String text) throws IOException {
    for (String name : host.drive().list(folder)) {
      int at = textOf(host, folder + "/" + name).indexOf(text);
      if (at >= 0) {
        host.drive().garble(folder + "/" + name, at);
      }
    }
  }

  static String textOf(Host<LogNode> host, String name) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(Objects.requireNonNull(host.drive().fileSizes().get(name)));
    host.drive().open(name).read(0, bytes);
    return new String(bytes.array(), StandardCharsets.ISO_8859_1);
  }
}
