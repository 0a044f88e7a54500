package io.tidewater.server.scenarios.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.log.limits.Issuer;
import io.tidewater.platform.Network;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Hashes;
import io.tidewater.protocol.Horizon;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.message.LimitMessage;
import io.tidewater.protocol.message.LimitMessage.PermitsGranted;
import io.tidewater.protocol.message.LimitMessage.PermitsWanted;
import io.tidewater.protocol.message.LimitMessage.Want;
import io.tidewater.protocol.message.Message;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.Rules;
import io.tidewater.server.scenarios.SmallCluster;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two terms' issuers of one rate, on a shard that answers at once. */
final class IssuerChangeTest {
  private @Nullable Platform machine;
  private final SmallCluster cluster =
      new SmallCluster(
          1,
          1,
          host -> {
            machine = host;
            return HostedNode.on(host);
          });
  private Horizon horizon = Horizon.NONE;
  private @Nullable Epoch counted;

  @ParameterizedTest(name = "{0} a second")
  @ValueSource(ints = {1, 3, 200})
  void theNextIssuerLeavesRoomForTheStartsOfALateAnswer(int rate) {
    new Rules(cluster).setPolicy("a", Policy.EMPTY.withRate((double) rate));
    var first = new Term(1);
    int late = 0;
    for (int asks = 0; asks < 5 || late == 0; asks++) {
      late = first.nextStarts();
    }
    late = (int) Math.min(late, 1 + rate * LimitMessage.LATE_STARTS_MILLIS / 1_000);
    var second = new Term(2);

    second.startsFor(LimitMessage.STARTS_LAST_MILLIS_MAX - LimitMessage.ASK_MILLIS);

    assertThat(late + second.startsFor(1_000)).isBetween(rate * 3 / 4, rate);
    assertThat(second.startsFor(10_000)).isGreaterThanOrEqualTo(9 * rate);
  }

  /** Each has a dispatcher of its own, which uses its starts at once. */
  private final class Term implements Issuer.Host, Network {
    private final long term;
    private final Issuer issuer;
    private final ArrayDeque<Runnable> events = new ArrayDeque<>();
    private long requests;
    private @Nullable PermitsGranted answer;

    Term(long term) {
      this.term = term;
      Platform real = Objects.requireNonNull(machine);
      issuer =
          new Issuer(
              this,
              new Platform(
                  1,
                  real.clock(),
                  real.random(),
                  this,
                  real.background(),
                  real.disk(),
                  real.index()));
    }

    int startsFor(long millis) {
      return LongStream.range(0, millis / LimitMessage.ASK_MILLIS)
          .mapToInt(_ -> nextStarts())
          .sum();
    }

    int nextStarts() {
      cluster.world.runFor(LimitMessage.ASK_MILLIS);
      var want =
          new Want(
              topology().limitsOf(SmallCluster.QUEUE, "a").getFirst(),
              0,
              Want.ALL,
              true,
              0,
              0,
              null);
      issuer.receive(
          1,
          new PermitsWanted(
              shard(),
              SmallCluster.QUEUE,
              false,
              term,
              ++requests,
              answer == null ? null : answer.epoch(),
              false,
              List.of(want)));
      while (!events.isEmpty()) {
        events.remove().run();
      }
      return Objects.requireNonNull(answer).permits().getFirst().starts();
    }

    @Override
    public void send(int to, Message message) {
      if (message instanceof LimitMessage.CountLeases ask) {
        counted = ask.epoch();
        horizon = ask.raise() == null ? horizon : horizon.after(ask.raise());
        var none = new LimitMessage.Count(new Hashes(0, Long.MAX_VALUE), Map.of(), horizon, null);
        events.add(() ->
            issuer.receive(
                1, new LimitMessage.LeasesCounted(shard(), ask.queue(), ask.epoch(), term, none)));
      } else {
        answer = (PermitsGranted) message;
      }
    }

    @Override
    public boolean isBroken(int node) {
      return false;
    }

    @Override
    public int shard() {
      return topology().shards().getFirst().id();
    }

    @Override
    public long term() {
      return term;
    }

    @Override
    public boolean owns(long hash) {
      return true;
    }

    @Override
    public Topology topology() {
      return cluster.node(1).topology();
    }

    @Override
    public @Nullable Epoch epochOf(String queue) {
      return counted;
    }

    @Override
    public void afterCommit(Runnable action) {
      events.add(action);
    }
  }
}
