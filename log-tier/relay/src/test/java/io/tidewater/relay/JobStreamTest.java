package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JobStreamTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final String FIRST = OrderedId.whole("key", "first");
  private static final String SECOND = OrderedId.whole("key", "second");

  private RelayRig rig = new RelayRig();

  @Test
  void aJobThatGetsItsTurnNeedsNoPull() {
    passTurnOn(1 << 20);

    assertThat(rig.first.program().jobIds).containsExactly("key", SECOND);
    assertThat(rig.first.program().waiting).isEmpty();
  }

  @Test
  void aJobThatFallsDueNeedsNoPull() {
    rig.first.program().creditBytes = 1 << 20;
    rig.enqueue("later", TYPE, 500);
    rig.world.runFor(400);
    assertThat(rig.first.program().jobIds).isEmpty();

    rig.world.runFor(150);

    assertThat(rig.first.program().jobIds).containsExactly("later");
    assertThat(rig.first.program().waiting).isEmpty();
  }

  @Test
  void aNewRoundGetsYoungJobsInTheShardsOrderAndIsOnlyToldOfAnOldBacklog() {
    List<String> ids = idsOfOneShard(22);
    var backlog = new TypeName(RelayRig.QUEUE, "backlog");
    rig.enqueue(ids.get(0), backlog, 0);
    rig.world.runFor(5_000);
    rig.enqueue(ids.get(1), backlog, 0);
    List<String> young = ids.subList(2, ids.size());
    young.forEach(id -> rig.enqueue(id, new TypeName(RelayRig.QUEUE, "t" + id.hashCode() % 3), 0));
    rig.first.program().waiting.clear();
    rig.first.program().creditBytes = 1 << 20;

    rig.ask(rig.first, StubDispatcher::reopen);

    assertThat(rig.first.program().jobIds).containsExactlyElementsOf(young);
    assertThat(rig.first.program().waiting).containsExactly(backlog);
  }

  @Test
  void oldBacklogsAreNamedOnlyAsFastAsTheDispatcherAnswers() {
    rig = new RelayRig(/* memoryFactor= */ 100);
    int types = 2 * RelayMessage.BACKLOGS_AT_ONCE + 1;
    idsOfOneShard(types).forEach(id -> rig.enqueue(id, new TypeName(RelayRig.QUEUE, id), 0));
    rig.world.runFor(3_000);
    StubDispatcher dispatcher = rig.first.program();
    dispatcher.waiting.clear();
    dispatcher.messages.clear();

    rig.ask(rig.first, StubDispatcher::reopen);

    assertThat(dispatcher.messages)
        .filteredOn(RelayMessage.Feed.class::isInstance)
        .extracting(feed -> ((RelayMessage.Feed) feed).waiting().size())
        .allMatch(named -> named <= RelayMessage.BACKLOGS_AT_ONCE);
    assertThat(dispatcher.waiting).hasSize(types);
  }

  @Test
  void whatOutrunsTheCreditFollowsWithTheNextGrant() {
    List<String> ids = idsOfOneShard(30);
    rig.first.program().creditBytes = 7_000;
    ids.forEach(id -> rig.enqueue(id, TYPE, 1_000));
    rig.world.await("the credit is used", () -> rig.first.program().jobIds.size() > 20, 2_000);
    rig.world.runFor(50);
    assertThat(rig.first.program().jobIds).hasSizeLessThan(ids.size());

    rig.ask(rig.first, dispatcher -> dispatcher.grant(7_000));

    assertThat(rig.first.program().jobIds).containsExactlyElementsOf(ids);
    assertThat(rig.first.program().waiting).isEmpty();
  }

  /** The larger credit covers the job's record, which is all that is known before it is read. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void withoutCreditItIsAnnouncedAndPulled(int creditBytes) {
    passTurnOn(creditBytes);
    assertThat(rig.first.program().jobIds).isEmpty();
    assertThat(rig.first.program().waiting).contains(TYPE);

    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
    assertThat(rig.first.program().jobIds).containsExactly(SECOND);
  }

  private List<String> idsOfOneShard(int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "job" + i)
        .filter(id -> rig.shardOf(id) == 1)
        .limit(count)
        .toList();
  }

  private void passTurnOn(long creditBytes) {
    rig.first.program().creditBytes = creditBytes;
    // This opens the session of the key's shard.
    rig.enqueue("key", new TypeName(RelayRig.QUEUE, "other"), 0);
    rig.world.runFor(300);
    rig.enqueue(FIRST, TYPE, 60_000);
    rig.enqueue(SECOND, TYPE, 0);
    rig.cancel(FIRST, TYPE);
    rig.world.runFor(300);
  }
}
