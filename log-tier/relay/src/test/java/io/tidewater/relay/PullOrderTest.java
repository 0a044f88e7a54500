package io.tidewater.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.RelayMessage.Feed;
import io.tidewater.protocol.message.RelayMessage.Waiting;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PullOrderTest {
  private static final TypeName TYPE = new TypeName(RelayRig.QUEUE, "type");
  private static final int JOBS = 1_500;

  private final RelayRig rig = new RelayRig();

  @Test
  void delayedJobsTakeTheirPlacesInAColdBacklog() {
    List<String> ids = idsInOneShard(JOBS);
    for (int i = 0; i < JOBS; i++) {
      rig.enqueue(ids.get(i), TYPE, i % 333 == 250 ? 1 : 0);
      rig.world.runFor(3);
    }
    rig.world.runFor(3_000);
    assertThat(rig.node.drive().list("spill")).isNotEmpty();

    for (int pulls = 0; pulls < JOBS / 50; pulls++) {
      rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
    }
    assertThat(rig.first.program().jobIds).isEqualTo(ids);
  }

  @Test
  void aNewLeaderDoesNotLeaveItsBacklogToSeemNew() {
    for (String id : idsInOneShard(JOBS)) {
      rig.enqueue(id, TYPE, 0);
      rig.world.runFor(3);
    }
    long oldest = lastTold().oldestDueAtMillis();

    rig.restartNode();
    rig.world.runFor(1_000);

    assertThat(lastTold())
        .matches(told -> told.mayBeOlder() != null || told.oldestDueAtMillis() == oldest);
  }

  @Test
  void aShardSaysWhenMuchOlderJobsTurnUp() {
    List<String> ids = idsInOneShard(2);
    rig.enqueue(ids.getFirst(), TYPE, 0);
    rig.world.runFor(5_000);
    long oldest = lastTold().oldestDueAtMillis();
    rig.ask(rig.first, dispatcher -> dispatcher.pull(List.of(TYPE)));
    rig.enqueue(ids.getLast(), TYPE, 0);
    rig.world.runFor(300);
    assertThat(lastTold().oldestDueAtMillis()).isGreaterThan(oldest);

    rig.ask(rig.first, StubDispatcher::giveAllBack);

    assertThat(lastTold().oldestDueAtMillis()).isEqualTo(oldest);
  }

  private Waiting lastTold() {
    return rig.first.program().messages.stream()
        .flatMap(message -> message instanceof Feed feed ? feed.waiting().stream() : Stream.empty())
        .toList()
        .getLast();
  }

  private List<String> idsInOneShard(int count) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "job" + i)
        .filter(id -> rig.shardOf(id) == 1)
        .limit(count)
        .toList();
  }
}
