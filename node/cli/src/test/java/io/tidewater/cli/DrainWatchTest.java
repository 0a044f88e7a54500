package io.tidewater.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.NodeStats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 drains, and node 4 is the only spare. */
class DrainWatchTest {
  @ParameterizedTest(name = "a move has begun: {0}, the spare is {1}")
  @CsvSource({
    "false, down, true",
    "false, full, true",
    "true, down, true",
    "true, full, true",
    "true, well, false"
  })
  void aDrainIsGivenUpOnlyOnceNothingHasMovedForAWhile(boolean begun, String spare, boolean stuck) {
    List<NodeStats> up = new ArrayList<>(List.of(node(1, 9), node(2, 9), node(3, 9)));
    if (!spare.equals("down")) {
      up.add(node(4, spare.equals("full") ? 0 : 9));
    }
    DrainWatch watch = new DrainWatch(0);

    assertThat(watch.obstacleTo(1, map(begun), up, 35_000)).isNull();
    assertThat(watch.obstacleTo(1, map(begun), up, 3_600_000) != null).isEqualTo(stuck);
  }

  private static NodeStats node(int id, long roomBytes) {
    var space = new NodeStats.Space(roomBytes, false, List.of());
    return new NodeStats(
        id, true, 0, 0, 0, 0, space, 0, 0, 0, null, List.of(), List.of(), List.of());
  }

  private static ClusterMap map(boolean begun) {
    List<ClusterMap.Member> members =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id ->
                new ClusterMap.Member(id, "", "", "", true, true)
                    .with(id == 1 ? ClusterMap.Duty.DRAINING : ClusterMap.Duty.ACTIVE, false))
            .toList();
    var shard =
        begun
            ? new ClusterMap.Shard(1, 0, Long.MAX_VALUE, List.of(1, 2, 3, 4), 2, List.of(1))
            : new ClusterMap.Shard(1, 0, Long.MAX_VALUE, List.of(1, 2, 3), 2);
    return new ClusterMap(
        1,
        1,
        ClusterMap.FORMAT_MAX,
        3,
        members,
        List.of(1, 2, 3),
        List.of(shard),
        Map.of(),
        Map.of(),
        List.of(),
        List.of(),
        List.of(),
        0,
        List.of(),
        null,
        null,
        null,
        null,
        null,
        null);
  }
}
