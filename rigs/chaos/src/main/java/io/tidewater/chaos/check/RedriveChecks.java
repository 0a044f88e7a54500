package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.SQS_REDRIVE;
import static java.util.stream.Collectors.groupingBy;

import io.tidewater.chaos.history.Event.Received;
import io.tidewater.chaos.history.Event.Undeliverable;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Checks that a RedrivePolicy moves each message, whole, after just so many receives. */
record RedriveChecks(History history, Verdict verdict) {
  void run() {
    Map<Long, List<Received>> byMessage =
        history.all(Received.class).stream().collect(groupingBy(Received::message));
    for (Undeliverable sent : history.all(Undeliverable.class)) {
      check(sent, byMessage.getOrDefault(sent.message(), List.of()));
    }
  }

  private void check(Undeliverable sent, List<Received> receives) {
    Supplier<List<?>> evidence = () -> List.of(sent, receives);
    long moved = receives.stream().filter(Received::moved).count();
    verdict.expect(SQS_REDRIVE, moved > 0, "a message never reached the target queue", evidence);
    verdict.expect(
        SQS_REDRIVE,
        receives.stream().allMatch(Received::intact),
        "a message changed, or did not name its source",
        evidence);
    verdict.expect(
        SQS_REDRIVE,
        receives.stream().allMatch(each -> each.moved() || each.count() <= sent.receivesMax()),
        "a message was received past its maxReceiveCount",
        evidence);
    long last = receives.stream().mapToLong(Received::time).max().orElse(Job.NEVER);
    if (history.faults.isCalm(sent.time(), last)) {
      verdict.expect(
          SQS_REDRIVE,
          moved == 1 && receives.size() == sent.receivesMax() + 1,
          "a message was moved too soon, or twice",
          evidence);
    }
  }
}
