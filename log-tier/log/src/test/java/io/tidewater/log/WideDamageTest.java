package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidewater.log.store.ShardStore;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WideDamageTest {
  @Test
  void aDamagedJobTakesAFewBitsAndIsForgottenOnceItHasGone() {
    LogCluster cluster = new LogCluster(1, 16_000_000);
    cluster.enqueue("a");
    ShardStore store = Objects.requireNonNull(cluster.host(1).program().leader).store();
    List<Long> sequences = LongStream.range(2, 200_000).boxed().toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    store.noteDamaged(List.of(2L));

    long before = threads.getCurrentThreadAllocatedBytes();
    store.noteDamaged(sequences);
    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4L * sequences.size());
    cluster.world.await("no damage is left", () -> !store.hasDamage(), 60_000);
  }
}
