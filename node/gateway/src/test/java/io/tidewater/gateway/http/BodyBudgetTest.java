package io.tidewater.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
  private static final int LIMIT = 1_000;
  private static final int READ = 50;
  private static final int READS_MAX = 40;

  /** A request that reads its body, gets a reply and sends it, or hangs up on the way. */
  private static final class Sender {
    final BodyBudget.Claim claim;
    int readsLeft;
    long bytes;
    boolean replied;
    boolean parked;

    Sender(BodyBudget budget, int reads) {
      claim = budget.new Claim();
      readsLeft = reads;
    }

    /** Returns whether it has ended. */
    boolean step() {
      if (readsLeft > 0) {
        parked = !claim.growTo(bytes + READ, () -> parked = false);
        if (!parked) {
          bytes += READ;
          readsLeft--;
        }
        return false;
      }
      if (!replied) {
        claim.shrinkTo(READ);
        replied = true;
        return false;
      }
      return true;
    }
  }

  @Test
  void inAnyOrderEveryRequestFinishesWithinTheLimitPlusOneBody() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      BodyBudget budget = new BodyBudget(LIMIT);
      List<Sender> senders =
          Stream.generate(() -> new Sender(budget, 1 + random.nextInt(READS_MAX)))
              .limit(30)
              .collect(Collectors.toCollection(ArrayList::new));
      while (!senders.isEmpty()) {
        assertThat(senders.stream().anyMatch(sender -> !sender.parked))
            .as("someone can go on, seed %d", seed)
            .isTrue();
        Sender sender = senders.get(random.nextInt(senders.size()));
        if (random.nextInt(500) == 0 || (!sender.parked && sender.step())) {
          sender.claim.shrinkTo(0);
          senders.remove(sender);
        }
        assertThat(budget.usedBytes())
            .as("seed %d", seed)
            .isLessThanOrEqualTo(LIMIT + READ + READ * READS_MAX);
      }
      assertThat(budget.usedBytes()).isZero();
    }
  }
}
