package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Feed;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Far more types than the relay or the store has memory for. */
class OverflowTest {
  private static final List<TypeName> TYPES =
      IntStream.range(0, 1_000).mapToObj(i -> new TypeName(RelayRig.QUEUE, "type" + i)).toList();

  private final RelayRig rig = new RelayRig();
  private final StubDispatcher first = rig.first.program();

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {false, true})
  void everyTypeIsListedAndItsJobPulledOnce(boolean restarts) {
    enqueueAll();
    if (restarts) {
      first.toldToRelist = false;
      rig.restartNode();
    }
    assertThat(first.toldToRelist).isTrue();

    rig.ask(rig.first, dispatcher -> dispatcher.list(RelayRig.QUEUE, List.of()));
    assertThat(first.listed).containsExactlyInAnyOrderElementsOf(TYPES);
    rig.ask(rig.first, dispatcher -> dispatcher.pull(TYPES));
    rig.ask(rig.first, dispatcher -> dispatcher.pull(TYPES));

    assertThat(first.jobIds)
        .containsExactlyInAnyOrderElementsOf(TYPES.stream().map(RelayRig::idOf).toList());
  }

  @Test
  void namedTypesAreListedAloneAndOnlyToTheirQueuesDispatcher() {
    enqueueAll();
    rig.enqueue(new TypeName(RelayRig.QUEUE, "later"), 60_000);
    List<String> asked = List.of("type3", "type999", "later", "none");

    rig.ask(rig.first, dispatcher -> dispatcher.list(RelayRig.QUEUE, asked));
    rig.ask(rig.standby, dispatcher -> dispatcher.list(RelayRig.QUEUE, asked));

    assertThat(first.listed).containsExactlyInAnyOrder(TYPES.get(3), TYPES.get(999));
    assertThat(rig.standby.program().listed).isEmpty();
  }

  @Test
  void aNewJobOfAForgottenTypeDoesNotHideItsOldOne() {
    enqueueAll();
    rig.enqueue("new", TYPES.getFirst(), 0);

    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPES.getFirst())));
    assertThat(first.jobIds).as("up to the gap").containsExactly(RelayRig.idOf(TYPES.getFirst()));

    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPES.getFirst())));
    assertThat(first.jobIds).containsExactly(RelayRig.idOf(TYPES.getFirst()), "new");
  }

  @ParameterizedTest(name = "after a restart: {0}")
  @ValueSource(booleans = {false, true})
  void delayedJobsOfForgottenTypesAreAnnouncedOnTime(boolean restarts) {
    long dueAtMillis = rig.world.nowMillis() + 60_000;
    TYPES.forEach(name -> rig.enqueue(name, dueAtMillis - rig.world.nowMillis()));
    if (restarts) {
      rig.restartNode();
      // A new leader names the types that it has yet to read, and learns better from the pulls.
      rig.ask(rig.first, dispatcher -> dispatcher.pull(List.copyOf(first.waiting)));
      assertThat(first.jobIds).isEmpty();
      first.waiting.clear();
    }
    rig.world.runFor(dueAtMillis - 100 - rig.world.nowMillis());
    assertThat(first.waiting).isEmpty();

    rig.world.runFor(1_000);

    assertThat(first.waiting).containsExactlyInAnyOrderElementsOf(TYPES);
  }

  @Test
  void onceTheTypesHaveGoneNothingIsExchanged() {
    enqueueAll();

    TYPES.forEach(rig::cancel);
    rig.world.runFor(30_000);

    assertThat(first.hasOpenRound()).isFalse();
    assertThat(rig.standby.program().hasOpenRound()).isFalse();
  }

  private void enqueueAll() {
    TYPES.forEach(name -> rig.enqueue(name, 0));
    rig.world.runFor(2_000);
  }

  /** A new round repeats the pulls that still wait from the last. */
  @Test
  void pullsThatWaitBehindEachOtherInEveryLaneAreAllAnswered() {
    List<TypeName> types =
        IntStream.range(0, 20_000).mapToObj(i -> new TypeName(RelayRig.QUEUE, "t" + i)).toList();
    rig.enqueue(TYPES.getFirst(), 0);
    rig.world.await("a round opens", first::hasOpenRound, 1_000);
    rig.node.execute(node -> node.drainMeter().limit(0));
    rig.ask(rig.first, dispatcher -> dispatcher.pull(types));
    rig.ask(rig.first, dispatcher -> dispatcher.pull(types));

    rig.node.execute(node -> node.drainMeter().limit(DrainMeter.UNLIMITED));
    rig.world.runFor(2_000);

    assertThat(
            first.messages.stream()
                .mapToInt(message -> message instanceof Feed feed ? feed.pulled().size() : 0)
                .sum())
        .isEqualTo(2 * types.size());
  }
}
