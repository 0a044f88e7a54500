package io.tidewater.log.store.cold;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.consensus.Checkpoint;
import io.tidewater.log.store.Indexes;
import io.tidewater.log.store.entry.Position;
import io.tidewater.log.store.entry.Tally;
import io.tidewater.log.store.index.Keys;
import io.tidewater.log.store.index.LaneRows;
import io.tidewater.log.store.index.NameBudget;
import io.tidewater.log.store.index.Rows;
import io.tidewater.platform.Index;
import io.tidewater.protocol.TypeName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard with room for about ten of its types. */
class ColdLanesTest {
  private static final int JOB_BYTES = 100;

  private final Index index = Indexes.empty();
  private final Keys keys = new Keys(1);
  private final LaneRows rows = new LaneRows(index, keys);
  private final Map<TypeName, Integer> jobs = new HashMap<>();
  private ColdLanes lanes = new ColdLanes(rows, new NameBudget(3_000));
  private Rows.Shard shard =
      new Rows.Shard(
          Rows.FORMAT,
          Checkpoint.NONE,
          1,
          1,
          1,
          null,
          List.of(),
          List.of(),
          null,
          null,
          null,
          null,
          null);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countsStayExactThoughMostTypesAreOnlyOnDisk(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    for (int round = 0; round < 200; round++) {
      Map<TypeName, Integer> change = new HashMap<>();
      for (int i = 0; i < 8; i++) {
        var name = new TypeName("q" + random.nextInt(3), "t" + random.nextInt(30));
        change.put(name, random.nextInt(-jobs.getOrDefault(name, 0), 3));
      }
      if (round % 50 == 49) {
        restart();
      }
      lanes.bytesOf("q1", false);
      checkpoint(change);

      assertThat(lanes.cached()).hasSizeLessThan(11);
      assertThat(lanes.count()).isEqualTo(jobs.size());
      assertThat(lanes.total().plain()).isEqualTo(jobsIn(""));
      assertThat(lanes.bytesOf("q1", false)).hasValue(JOB_BYTES * jobsIn("q1"));
    }
    for (var type : jobs.entrySet()) {
      assertThat(Objects.requireNonNull(rows.read(type.getKey())).tally().plain())
          .isEqualTo((long) type.getValue());
    }
    assertThat(lanes.isWhole()).isFalse();
  }

  @Test
  void memoryHasEveryTypeAgainOnceTheyFit() throws IOException {
    checkpoint(oneJobEach(0, 50, 1));
    checkpoint(oneJobEach(3, 50, -1));
    assertThat(lanes.wantsStep()).isTrue();

    checkpoint(Map.of());

    assertThat(lanes.isWhole()).isTrue();
    assertThat(lanes.cached()).hasSize(3);
  }

  @Test
  void aQueuesTypesAreListedWithoutThoseOfAQueueWhoseNameBeginsAlike() throws IOException {
    checkpoint(
        Map.of(
            new TypeName("q", "b"),
            1,
            new TypeName("q", "\u0000"),
            1,
            new TypeName("q", "\uD83D\uDE00"),
            1,
            new TypeName("qb", "c"),
            1));

    LaneRows.Page first = rows.listAfter(new TypeName("q", ""), 2);
    LaneRows.Page second = rows.listAfter(Objects.requireNonNull(first.last()), 2);
    List<String> queues = new ArrayList<>();
    rows.forEachQueue(queues::add);

    assertThat(first.last()).isEqualTo(new TypeName("q", "b"));
    assertThat(second.numbers()).hasSize(1);
    assertThat(second.last()).isNull();
    assertThat(queues).containsExactlyInAnyOrder("q", "qb");
  }

  @Test
  void whatAnEarlierReleaseWroteIsFoundByNameAndByDueTime() throws IOException {
    checkpoint(oneJobEach(0, 20, 1));
    var late = new Rows.Lane(99, new TypeName("q", "late"), new Tally(0, 1, 0, 0, 0, JOB_BYTES));
    List<Index.Change> changes = new ArrayList<>();
    rows.put(late, false, changes);
    changes.add(new Index.Put(keys.of(Keys.DUE, 99, 5_000, 7), new byte[1]));
    index.write(changes);

    restart();

    assertThat(rows.read(late.name())).isEqualTo(late);
    assertThat(rows.read(new TypeName("q", "t0"))).isNotNull();
    assertThat(rows.readAlarms(Position.START, 0, 9))
        .containsExactly(new LaneRows.Alarm(new Position(5_000, 7), 99));
  }

  private static Map<TypeName, Integer> oneJobEach(int from, int to, int sign) {
    Map<TypeName, Integer> change = new HashMap<>();
    for (int type = from; type < to; type++) {
      change.put(new TypeName("q", "t" + type), sign);
    }
    return change;
  }

  private long jobsIn(String queue) {
    return jobs.entrySet().stream()
        .filter(type -> type.getKey().queue().startsWith(queue))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  private void restart() throws IOException {
    lanes = new ColdLanes(rows, new NameBudget(3_000));
    lanes.recover(shard);
  }

  private void checkpoint(Map<TypeName, Integer> change) throws IOException {
    ColdLanes.Step step = lanes.nextStep(shard.nextLane(), null);
    for (var type : change.entrySet()) {
      for (int i = 0; i < Math.abs(type.getValue()); i++) {
        step.count(step.numberOf(type.getKey()), JOB_BYTES, null, Integer.signum(type.getValue()));
      }
      jobs.merge(type.getKey(), type.getValue(), Integer::sum);
    }
    jobs.values().removeIf(count -> count == 0);
    shard = shard.next(1, step.nextNumber());
    List<Index.Change> changes = new ArrayList<>();
    step.write(shard, changes);
    index.write(changes);
    step.publish();
    lanes.trim();
  }
}
