package io.tidewater.dispatch.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlotControllerTest {
  private static final int FLOWS = 10_000;

  private static final class Backlog implements Demand {
    boolean canStart = true;

    @Override
    public boolean canStart(long now) {
      return canStart;
    }

    @Override
    public long waitedFor(long now) {
      return now;
    }

    @Override
    public int jobs() {
      return 1;
    }

    @Override
    public double weight() {
      return 1;
    }

    @Override
    public void strikesChanged(int strikes) {}
  }

  private record BusySlots(int size, int free, boolean isExact) implements Slots {
    @Override
    public boolean isBatchOpen() {
      return false;
    }

    @Override
    public boolean isGathering(long now) {
      return false;
    }
  }

  private final SlotController<Backlog> controller =
      new SlotController<>(new BusySlots(100, 0, true), new Lag());
  private final List<Flow<Backlog>> flows =
      Stream.generate(() -> controller.open(new Backlog())).limit(FLOWS).toList();

  @Test
  void aReviewOfVeryManyFlowsTakesSeveralStepsAndReachesThemAll() {
    flows.forEach(flow -> controller.offer(flow, 0));
    flows.forEach(flow -> flow.demand().canStart = false);

    controller.review(Times.NOISE);
    assertThat(flows.stream().filter(Flow::isWaiting).count()).isBetween(1L, FLOWS - 1L);

    controller.review(2 * Times.NOISE);
    controller.review(3 * Times.NOISE);
    assertThat(controller.hasWaiters()).isFalse();
  }

  @Test
  void slowTypesLeaveAQuarterOfThePoolFreeForSomeSecondsOnceAStallIsExpected() {
    var pool = new SlotController<Backlog>(new BusySlots(100, 20, true), new Lag());
    Flow<Backlog> slow = pool.open(new Backlog());
    pool.open(new Backlog());
    for (int job = 0; job < 80; job++) {
      pool.start(slow, 0);
    }
    long now = Times.LASTING;
    pool.offer(slow, now);
    pool.leftWaiting();
    pool.review(now);
    assertThat(pool.next(now)).isSameAs(slow);

    pool.expectStall();
    assertThat(pool.next(now)).isNull();

    now += Times.MEMORY / 4;
    pool.review(now);
    assertThat(pool.next(now)).isSameAs(slow);
  }

  @Test
  void aFlowThatIsClosedBetweenTwoStepsDoesNotWaitAgain() {
    flows.forEach(flow -> controller.offer(flow, 0));
    controller.review(Times.NOISE);

    flows.forEach(controller::close);
    controller.review(2 * Times.NOISE);

    assertThat(controller.hasWaiters()).isFalse();
  }
}
