package io.tidewater.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.message.Routing;
import io.tidewater.protocol.message.ShardRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NodePaceTest {
  private static final long SECOND = 1_000_000_000;

  /** So late that the first look at the sockets begins a period. */
  private long now = System.nanoTime() + 1_000 * SECOND;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a lone caller, 1, 2000, 0",
    "a few who each wait for an answer, 8, 6000, 0",
    "many who each wait for an answer, 64, 40000, 524288",
    "a crowd that is nearly idle, 300, 200, 0",
    "a few with a light load, 8, 400, 0",
    "a crowd with a light load, 300, 350, 0",
    "a thin crowd, 300, 1600, 4194304",
    "a busy crowd, 300, 15000, 2097152"
  })
  void theBeatFollowsHowSoonClientsComeBack(String who, int clients, int perSecond, long beat) {
    var pace = new NodePace(6, () -> 0, () -> now);
    play(pace, clients, perSecond);
    assertThat(pace.beatNanos()).isEqualTo(beat);

    now += 10 * SECOND;
    assertThat(pace.nextBeat(now, 0, now)).as("once they have gone").isEqualTo(now);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "prompt but for one long pause, 3000, 100, 4194304",
    "short of CPU, 3000, 700, 8388608",
    "starved, 3000, 5000, 16777216",
    "starved and with clients that come back soon, 60, 5000, 4194304"
  })
  void theBeatGrowsWhileTheThreadIsLateForIt(String when, int clients, int lateMicros, long beat) {
    var pace = new NodePace(6, () -> 0, () -> now);
    IntStream.range(0, 1_000).forEach(i -> pace.cameLate(lateMicros * 1_000L));
    pace.cameLate(SECOND);
    play(pace, clients, 2_000);
    assertThat(pace.beatNanos()).isEqualTo(beat);

    IntStream.range(0, 1_000).forEach(i -> pace.cameLate(0));
    play(pace, clients, 2_000);
    assertThat(pace.beatNanos()).as("once it has CPU again").isEqualTo(1 << 22);
  }

  @Test
  void aBeatThatIsKnownToBeHarmlessLastsWhileAnyoneIsHeard() {
    var pace = new NodePace(16, () -> 5_000_000, () -> now);
    play(pace, 30, 10_000);
    assertThat(pace.beatNanos()).isEqualTo(1 << 22);

    for (int i = 0; i < 2; i++) {
      now += SECOND;
      pace.nextBeat(now, 0, now);
    }
    assertThat(pace.beatNanos()).isZero();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "callers who wait 2 ms for each answer, 15, 2, 0, 524288",
    "callers whom a long beat has slowed, 15, 8, 0, 2097152",
    "as many jobs from senders that do not wait, 15, 8, 4, 4194304",
    "those senders on three nodes, 3, 8, 4, 4194304",
    "callers who mostly do something else, 15, 100, 0, 4194304"
  })
  void waitsAtOtherNodesCountAsVisits(
      String who, int nodes, int millisApart, int othersOutMax, long beat) {
    var pace = new NodePace(3, () -> 0, () -> now);
    var random = new SplittableRandom(1);
    List<Visitor> visitors = Stream.generate(Visitor::new).limit(1_000).toList();
    for (long serial = nodes; serial <= 100L * nodes; serial += nodes) {
      for (Visitor visitor : visitors) {
        long floor = serial - random.nextInt(othersOutMax + 1);
        pace.heard(visitor, enqueue(floor, serial));
        now += 1_000_000L * nodes * millisApart / visitors.size();
        pace.nextBeat(now, 1, now);
      }
    }
    assertThat(pace.beatNanos()).isEqualTo(beat);
  }

  @Test
  void callersWhomALongBeatHasSlowedBringItUnderTwoMilliseconds() {
    var pace = new NodePace(3, () -> 0, () -> now);
    List<Visitor> visitors = Stream.generate(Visitor::new).limit(1_000).toList();
    int nodes = 15;
    for (long visit = 1; visit <= 100; visit++) {
      for (Visitor visitor : visitors) {
        pace.heard(visitor, enqueue(visit * nodes, visit * nodes));
        // After a slow start, each call takes a whole beat and a commit.
        long callNanos = visit <= 10 ? 8_000_000 : pace.beatNanos() + 2_000_000;
        now += nodes * callNanos / visitors.size();
        pace.nextBeat(now, 1, now);
      }
      if (visit > 15) {
        assertThat(pace.beatNanos()).isLessThan(2_000_000);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3, 2097152", "6, 4194304", "30, 4194304"})
  void producersThatNeverWaitGetALongerBeatOnMoreNodes(int nodes, long beat) {
    var pace = new NodePace(6, () -> 0, () -> now);
    var random = new SplittableRandom(1);
    List<Visitor> visitors = Stream.generate(Visitor::new).limit(300).toList();
    long[] serials = new long[visitors.size()];
    int[] out = new int[visitors.size()];
    // 45,000 jobs a second, each answered after 4 ms.
    var unanswered = new ArrayDeque<Integer>();
    for (int i = 0; i < 1_000_000; i++) {
      int sender = random.nextInt(visitors.size());
      long serial = ++serials[sender];
      long floor = serial - out[sender]++;
      unanswered.add(sender);
      if (unanswered.size() > 180) {
        out[unanswered.remove()]--;
      }
      if (random.nextInt(nodes) == 0) {
        pace.heard(visitors.get(sender), enqueue(floor, serial));
      }
      now += SECOND / 45_000;
      pace.nextBeat(now, 1, now);
    }
    assertThat(pace.beatNanos()).isEqualTo(beat);
  }

  private static ShardRequest.Enqueue enqueue(long floor, long serial) {
    var job = new NewJob("id", "queue", "type", 0, 0, Map.of(), new byte[0]);
    return new ShardRequest.Enqueue(1, 1, 7, floor, new long[] {serial}, List.of(job));
  }

  @Test
  void beatsFallOnTheWallClock() {
    long aheadNanos = 123_456_789;
    var pace = new NodePace(6, () -> 0, () -> now + aheadNanos);
    play(pace, 300, 15_000);

    long next = pace.nextBeat(now, 0, now);

    assertThat((next + aheadNanos) % pace.beatNanos()).isZero();
    assertThat(pace.nextBeat(next, 0, now)).isEqualTo(next + pace.beatNanos());
  }

  private void play(Pace pace, int clients, int perSecond) {
    var random = new SplittableRandom(1);
    List<Visitor> visitors = Stream.generate(Visitor::new).limit(clients).toList();
    for (int i = 0; i < perSecond; i++) {
      pace.heard(visitors.get(random.nextInt(clients)), new Routing.PassOn());
      now += SECOND / perSecond;
      pace.nextBeat(now, 1, now);
    }
  }
}
