package io.tidewater.server.scenarios.answers;

import static io.tidewater.protocol.History.SAMPLE_MILLIS;
import static io.tidewater.server.scenarios.SmallCluster.QUEUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.tidewater.control.ControlMessage;
import io.tidewater.protocol.History;
import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.History.Flow;
import io.tidewater.protocol.History.Sample;
import io.tidewater.protocol.History.Spell;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Message;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.server.rehearsal.HostedNode;
import io.tidewater.server.scenarios.LargeCluster;
import io.tidewater.server.scenarios.SmallCluster;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
  private SmallCluster cluster = new SmallCluster(1);
  private int jobs;

  @Test
  void everyNodeTellsWhenTroubleBeganWithWhichTypeAndWhy() {
    cluster.start(4);
    cluster.world.runFor(23_000);
    long beganAtMillis = cluster.node(1).timeMillis();
    enqueue(30, _ -> new TypeName(QUEUE, "first"));
    cluster.world.runFor(30_000);
    enqueue(300, _ -> new TypeName(QUEUE, "later"));
    cluster.world.runFor(30_000);

    for (int node = 1; node <= 4; node++) {
      History history = historyAt(node);
      assertThat(history.episodes())
          .extracting(each -> each.name().type())
          .containsExactly("first", "later");
      Episode first = history.episodes().getFirst();
      assertThat(first.beganAtMillis()).isCloseTo(beganAtMillis, within(200L));
      assertThat(first.seenAtMillis()).isEqualTo(history.endMillis());
      assertThat(first.causes()).extracting(Spell::cause).containsExactly(Cause.NO_WORKERS);
      assertThat(first.waitingMax()).isEqualTo(30);
      assertThat(history.samples().stream().map(HistoryTest::waitingIn).distinct())
          .containsExactly(0L, 30L, 330L);
      assertThat(enqueuedIn(history)).isCloseTo(330, within(10.0));
    }
  }

  @Test
  void itHasNoGapThoughEachNodeInTurnDiesAndComesBackWithAnEmptyDisk() {
    enqueue(30, _ -> new TypeName(QUEUE, "a"));
    cluster.world.runFor(25_000);
    History before = historyAt(1);

    for (int node = 1; node <= 3; node++) {
      cluster.host(node).crash();
      cluster.world.runFor(25_000);
      assertThat(historyAt(node % 3 + 1).samples().getLast().silent()).containsExactly(node);
      cluster.host(node).drive().wipe();
      cluster.host(node).start();
      cluster.world.runFor(15_000);
    }

    History after = historyAt(3);
    assertThat(after.samples()).containsAll(before.samples());
    long firstSpan = before.samples().getFirst().timeMillis() / SAMPLE_MILLIS;
    assertThat(after.samples()).hasSize((int) (after.endMillis() / SAMPLE_MILLIS - firstSpan + 1));
    assertThat(after.episodes()).hasSize(1);
  }

  @Test
  void aNodeThatHasJustRestartedHasWhatItMissed() {
    cluster.host(1).crash();
    cluster.world.runFor(35_000);
    History missed = historyAt(2);

    cluster.host(1).start();

    assertThat(historyAt(1).samples()).hasSizeGreaterThan(2).containsAll(missed.samples());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReturningNodeThatHasNoNewsYetTurnsTheClientAway(boolean wiped) {
    // To early in a span, so that it is back before its turn to take a sample.
    cluster.world.runFor(31_000 - cluster.node(1).timeMillis() % SAMPLE_MILLIS);
    cluster.host(1).crash();
    cluster.world.runFor(3 * SAMPLE_MILLIS);
    if (wiped) {
      cluster.host(1).drive().wipe();
    }
    cluster.world.network().tap((_, _, message) -> !(message instanceof ControlMessage.Recalled));
    cluster.host(1).start();
    cluster.awaitReady();

    assertThat(cluster.ask(1, new ControlRequest.GetHistory(1, 0)))
        .isInstanceOf(Refusal.Redirect.class);
  }

  @Test
  void anAnswerWithAGapSaysThatItIsPartial() {
    cluster.host(1).crash();
    cluster.world.runFor(3 * SAMPLE_MILLIS);
    cluster.world.network().tap((_, _, message) -> !(message instanceof ControlMessage.Recalled));
    cluster.host(1).start();
    cluster.world.runFor(2 * SAMPLE_MILLIS);

    assertThat(historyAt(1).samples()).hasSizeLessThan(historyAt(2).samples().size());
    assertThat(historyAt(1).partial()).isTrue();
  }

  @Test
  void aLoneNodeKeepsItThroughACrash() {
    cluster = new SmallCluster(1, 1, HostedNode::on);
    enqueue(30, _ -> new TypeName(QUEUE, "a"));
    cluster.world.runFor(35_000);
    History before = historyAt(1);

    cluster.host(1).crash();
    cluster.host(1).start();

    assertThat(before.episodes()).hasSize(1);
    assertThat(historyAt(1)).isEqualTo(before);
  }

  @Test
  void moreQueuesThanMemoryHoldsAreSummedInAFewRows() {
    for (int batch = 0; batch < 40; batch++) {
      enqueue(500, i -> new TypeName("long".repeat(30) + i, "a"));
    }
    cluster.world.runFor(35_000);

    History history = historyAt(1);
    assertThat(history.samples()).allMatch(sample -> sample.queues().size() <= 17);
    assertThat(waitingIn(history.samples().getLast())).isEqualTo(20_000);
    assertThat(history.episodes()).hasSizeBetween(1, 200);
  }

  @Test
  void aSampleTakesAFewMessagesForEachNode() {
    World world = new World(1);
    LargeCluster.form(world, 40, 1L << 30);
    world.runFor(5_000);
    List<Message> sent = new ArrayList<>();
    world
        .network()
        .tap((_, _, message) ->
            switch (message) {
              case ControlMessage.Gather _,
                  ControlMessage.Gathering _,
                  ControlMessage.Gathered _,
                  ControlMessage.Recall _,
                  ControlMessage.Recalled _ ->
                  sent.add(message);
              default -> true;
            });

    world.runFor(SAMPLE_MILLIS);

    assertThat(sent).hasSizeBetween(3 * 39, 5 * 40);
  }

  private void enqueue(int count, IntFunction<TypeName> nameOf) {
    jobs += count;
    cluster.enqueueAtOnce(
        IntStream.range(jobs - count, jobs)
            .mapToObj(i ->
                new NewJob(
                    "j" + i,
                    nameOf.apply(i).queue(),
                    nameOf.apply(i).type(),
                    0,
                    0,
                    Map.of(),
                    new byte[1]))
            .toList());
  }

  private History historyAt(int node) {
    return ((ControlReply.Past) cluster.ask(node, new ControlRequest.GetHistory(1, 0))).history();
  }

  private static long waitingIn(Sample sample) {
    return sample.queues().stream().mapToLong(Flow::waiting).sum();
  }

  private static double enqueuedIn(History history) {
    return history.samples().stream()
        .flatMap(sample -> sample.queues().stream())
        .mapToDouble(flow -> flow.enqueued() * SAMPLE_MILLIS / 1_000)
        .sum();
  }
}
