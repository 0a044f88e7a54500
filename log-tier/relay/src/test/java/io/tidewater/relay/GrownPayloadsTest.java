package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.TypeName;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GrownPayloadsTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final int JOBS = 80;
  private static final int GROWN_BYTES = 150_000;

  private final RelayRig rig = new RelayRig();

  /** The whole world runs on this thread. */
  private static long allocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private void pull() {
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
  }

  @Test
  void aPullReadsOnlyTheNewestPayloadsThatItHasRoomFor() {
    List<String> ids =
        IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "job" + i)
            .filter(id -> rig.shardOf(id) == 1)
            .limit(JOBS)
            .toList();
    ids.forEach(id -> rig.enqueue(id, TYPE, 0));
    for (String id : ids) {
      var grown = new NewJob(id, TYPE.queue(), TYPE.type(), 0, 0, Map.of(), new byte[GROWN_BYTES]);
      assertThat(rig.enqueue(grown.withOptions(0, true)).message()).isEmpty();
    }
    rig.world.runFor(10_000);
    pull();

    long before = allocatedBytes();
    pull();
    assertThat(allocatedBytes() - before).isLessThan((long) JOBS * GROWN_BYTES * 3 / 4);

    IntStream.range(0, JOBS / 5).forEach(_ -> pull());
    assertThat(rig.first.program().jobIds).isEqualTo(ids);
  }
}
