package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.world.Host;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** An operator has put files under {@code damaged/}, which may be from a copy of the cluster. */
class AddedFilesTest {
  private final LogCluster cluster = Disasters.cluster(1, 1, 2, 3);
  private final ShardUser user = new ShardUser(cluster);

  private static void giveAddedFiles(Host<LogNode> host) throws IOException {
    Disasters.loseIndex(host);
    host.drive().open("damaged/1/control/identity").close();
    host.drive().syncAll();
  }

  private static Map<String, Integer> addedTo(Host<LogNode> host) {
    return host.drive().fileSizes().entrySet().stream()
        .filter(file -> file.getKey().startsWith("damaged/"))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Test
  void theyAreKeptIfTheShardHasLostNothing() throws IOException {
    cluster.enqueueBacklog("", 4_200);
    Host<LogNode> host = cluster.host(3);
    giveAddedFiles(host);
    Map<String, Integer> added = addedTo(host);

    host.start();
    cluster.world.runFor(20_000);

    assertThat(addedTo(host)).isNotEmpty().isEqualTo(added);
  }

  @Test
  void aJobThatFinishedOnlyInThemIsNotRemoved() throws IOException {
    cluster.enqueueBacklog("", 4_200);
    user.enqueue("doc", "first");
    cluster.world.runFor(1_000);
    cluster.host(3).crash();
    cluster.complete("doc");
    cluster.enqueueBacklog("a-job-that-takes-the-log-past-all-else-", 700);
    giveAddedFiles(cluster.host(1));
    giveAddedFiles(cluster.host(2));
    cluster.hosts.forEach(Host::start);

    Disasters.salvage(cluster);

    assertThat(cluster.lookUp("doc")).map(ShardUser::payloadOf).containsExactly("first");
  }
}
