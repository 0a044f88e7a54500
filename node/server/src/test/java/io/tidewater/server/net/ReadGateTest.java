package io.tidewater.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.transport.SpareTurn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ReadGateTest {
  private static final int MIB = 1 << 20;

  private final ByteBudget enqueues = new ByteBudget(MIB);
  private final ByteBudget partialFrames = new ByteBudget(MIB);

  private final SpareTurn spare = new SpareTurn();
  private String token = "one";

  private final class Client {
    boolean reading = true;
    final ReadGate gate =
        new ReadGate(on -> reading = on, 64 << 10, enqueues, partialFrames, spare, token);
  }

  @Test
  void oneTokensSlowFramesLeaveAnotherItsTurns() {
    for (int i = 0; i < 3; i++) {
      new Client().gate.incomplete(MIB, 100, false);
    }
    token = "another";
    List<Client> others = List.of(new Client(), new Client());

    others.forEach(client -> client.gate.incomplete(MIB, 100, false));
    assertThat(others).extracting(client -> client.reading).containsExactly(true, false);
    others.getFirst().gate.arrived(MIB, 0);
    assertThat(others.getLast().reading).isTrue();
  }

  @Test
  void soDoTwoTokens() {
    new Client().gate.incomplete(MIB, 100, false);
    token = "second";
    new Client().gate.incomplete(MIB, 100, false);
    token = "third";
    Client third = new Client();

    third.gate.incomplete(MIB, 100, false);

    assertThat(third.reading).isTrue();
  }

  @Test
  void soDoMoreTokensThanThereAreSpareTurns() {
    for (int i = 0; spare.hasAnyFree(); i++) {
      token = "slow" + i;
      new Client().gate.incomplete(MIB, 100, false);
    }
    token = "another";
    Client another = new Client();

    another.gate.incomplete(MIB, 100, false);

    assertThat(another.reading).isTrue();
  }

  @Test
  void pastTheSpareTurnsEachTokenHasOneFrameInTheFile() {
    for (int i = 0; i < 1_000; i++) {
      token = "slow" + i;
      new Client().gate.incomplete(MIB, 100, false);
    }
    token = "another";
    List<Client> others = List.of(new Client(), new Client());

    others.forEach(client -> client.gate.incomplete(MIB, 100, false));
    assertThat(others).extracting(client -> client.reading).containsExactly(true, false);
    assertThat(others.getFirst().gate.hasFileTurn()).isTrue();
    others.getFirst().gate.arrived(MIB, 0);
    assertThat(others.getLast().reading).isTrue();
  }

  @Test
  void aFrameThatTheFileCannotTakeWaitsForMemory() {
    List<Client> slow = takeEveryTurn();
    Client another = new Client();
    another.gate.incomplete(MIB, 100, false);

    another.gate.fileFailed();
    assertThat(another.reading).isFalse();
    slow.getFirst().gate.close();
    assertThat(another.reading).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "slow-callers-hold-up-other-tokens",
      withExceptions = AssertionError.class)
  void withNoTemporaryFileSlowTokensHoldUpNoOtherEither() {
    takeEveryTurn();
    Client another = new Client();
    another.gate.incomplete(MIB, 100, false);

    another.gate.fileFailed();

    assertThat(another.reading).isTrue();
  }

  private List<Client> takeEveryTurn() {
    List<Client> slow = new ArrayList<>();
    while (spare.hasAnyFree()) {
      token = "slow" + slow.size();
      slow.add(new Client());
      slow.getLast().gate.incomplete(MIB, 100, false);
    }
    token = "another";
    return slow;
  }

  @Test
  void onlyProducersWaitForUnansweredEnqueues() {
    Client producer = new Client();
    Client worker = new Client();
    producer.gate.arrived(MIB, MIB);
    worker.gate.arrived(100, 0);
    assertThat(producer.reading).isFalse();
    assertThat(worker.reading).isTrue();
    enqueues.release(1);
    assertThat(producer.reading).isTrue();
  }

  @Test
  void aNewProducersFirstLargeFrameWaitsToo() {
    new Client().gate.arrived(MIB, MIB);
    Client newcomer = new Client();
    newcomer.gate.incomplete(MIB, 100, true);
    assertThat(newcomer.reading).isFalse();
    enqueues.release(1);
    assertThat(newcomer.reading).isTrue();
  }

  @Test
  void aHeldBackProducerLeavesRoomForAWorkersLargeFrame() {
    Client producer = new Client();
    Client worker = new Client();
    producer.gate.arrived(MIB, MIB);
    producer.gate.incomplete(2 * MIB, 100, true);
    worker.gate.incomplete(MIB, 100, false);
    assertThat(producer.reading).isFalse();
    assertThat(worker.reading).isTrue();
  }

  @Test
  void largeFramesTakeTurnsAndAClosedConnectionGivesUpItsTurn() {
    List<Client> clients = List.of(new Client(), new Client(), new Client());
    clients.forEach(client -> client.gate.incomplete(MIB, 100, false));
    assertThat(clients).extracting(client -> client.reading).containsExactly(true, false, false);
    clients.get(0).gate.arrived(MIB, 0);
    assertThat(clients).extracting(client -> client.reading).containsExactly(true, true, false);
    clients.get(1).gate.close();
    assertThat(clients.get(2).reading).isTrue();
  }

  @Test
  void aFrameThatHasRoomIsFinishedWhateverHappensMeanwhile() {
    Client producer = new Client();
    producer.gate.arrived(10, 10);
    producer.gate.incomplete(MIB, 100, true);
    enqueues.take(MIB);
    producer.gate.setBackedUp(true);
    assertThat(producer.reading).isTrue();
  }

  @Test
  void aSenderThatTricklesWastesItsTurnAndOneThatGetsOnDoesNot() {
    Client trickler = new Client();
    Client slow = new Client();
    for (int tick = 1; tick <= 30; tick++) {
      trickler.gate.incomplete(MIB / 2, 100 * tick, true);
      slow.gate.incomplete(MIB / 2, 16_384 * tick, true);
      assertThat(trickler.gate.countWastedTick()).isEqualTo(tick);
      assertThat(slow.gate.countWastedTick()).isLessThanOrEqualTo(2);
    }
  }

  @Test
  void aClientWaitsWhileTheNodeHasNotHandledWhatItSent() {
    Client client = new Client();
    client.gate.arrived(5 * MIB, 0);
    assertThat(client.reading).isFalse();
    client.gate.handled(5 * MIB);
    assertThat(client.reading).isTrue();
  }
}
