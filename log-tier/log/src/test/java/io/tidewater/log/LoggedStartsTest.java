package io.tidewater.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.SlowStart;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.StartsLogged;
import io.tidewater.world.Host;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard's part in slow rates. */
class LoggedStartsTest {
  private static final Epoch EPOCH = new Epoch(1, 1, 1, null);

  private final LogCluster cluster = new LogCluster(1, 16_000_000);
  private final List<StartsLogged> answers = new ArrayList<>();

  @BeforeEach
  void theShardIsCounted() {
    cluster.lookUp("any");
    cluster
        .world
        .network()
        .tap((_, _, message) -> {
          if (message instanceof StartsLogged logged) {
            answers.add(logged);
          }
          return !(message instanceof LimitMessage);
        });
    count(EPOCH);
  }

  @Test
  void anIssuerThatHasBeenOvertakenLogsNothing() {
    var later = new Epoch(1, 2, 1, null);
    count(later);

    assertThat(log(1, EPOCH, List.of(startOf(7)))).isNull();
    assertThat(log(1, later, List.of(SlowStart.none(7)))).containsExactly(SlowStart.none(7));
  }

  @Test
  void aSplitsChildInheritsMoreStartsThanFitInAnEntry() {
    List<List<SlowStart>> batches = new ArrayList<>();
    for (long first = 0; first < 12_000; first += 500) {
      batches.add(LongStream.range(first, first + 500).mapToObj(this::startOf).toList());
      assertThat(log(1, EPOCH, batches.getLast())).isEqualTo(batches.getLast());
    }
    cluster.startSplit();
    LongStream.range(0, 20)
        .forEach(i -> {
          cluster.world.runFor(500);
          cluster.lookUp("job" + i);
        });
    cluster.hosts.forEach(Host::crash);
    cluster.hosts.forEach(Host::start);
    cluster.world.runFor(5_000);

    for (List<SlowStart> batch : batches) {
      List<SlowStart> reads = batch.stream().map(start -> SlowStart.none(start.limit())).toList();
      assertThat(log(2, EPOCH, reads)).isEqualTo(batch);
    }
  }

  private SlowStart startOf(long limit) {
    return new SlowStart(limit, 1L << 50, 1L << 51, 1L << 60);
  }

  private void count(Epoch epoch) {
    long term = Objects.requireNonNull(cluster.host(1).program().leader).term();
    send(new LimitMessage.CountLeases(1, "q", epoch, term, 0, null, null));
  }

  private @Nullable List<SlowStart> log(int shard, Epoch epoch, List<SlowStart> starts) {
    answers.clear();
    send(new LimitMessage.LogStarts(shard, "q", epoch, 1, starts));
    return answers.isEmpty() ? null : answers.getFirst().last();
  }

  private void send(LimitMessage.ToLeader message) {
    cluster.hosts.forEach(host -> host.execute(node -> node.log.receive(2, message)));
    cluster.world.runFor(500);
  }
}
