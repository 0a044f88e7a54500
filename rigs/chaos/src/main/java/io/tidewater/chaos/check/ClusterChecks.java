package io.tidewater.chaos.check;

import static io.tidewater.chaos.history.Promise.AVAILABLE;
import static io.tidewater.chaos.history.Promise.BOUNDS;
import static io.tidewater.chaos.history.Promise.OLD_DISK;
import static io.tidewater.chaos.history.Promise.REFUSAL;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Breach;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Outage;
import io.tidewater.chaos.history.Event.Refusing;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Event.Status;
import io.tidewater.chaos.history.Event.Usage;
import io.tidewater.chaos.history.Event.Via;
import io.tidewater.chaos.history.Kind;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Checks when the cluster refused, when it answered, and how much room it took. */
record ClusterChecks(History history, Verdict verdict) {
  /** Enqueue is promised to resume "within seconds". */
  private static final long RESUME = 5 * Faults.SECOND;

  /** A serving node tries for 15 s before it answers 503. */
  private static final long GATEWAY_GAVE_UP = 14 * Faults.SECOND;

  void run() {
    for (Breach breach : history.all(Breach.class)) {
      verdict.expect(breach.promise(), false, breach.text(), () -> List.of(breach));
    }
    for (Usage usage : history.all(Usage.class)) {
      verdict.expect(
          BOUNDS,
          usage.dispatchBytes() <= usage.dispatchLimit(),
          "dispatch memory passed its bound",
          () -> List.of(usage));
      verdict.expect(
          BOUNDS,
          usage.diskBytes() <= usage.diskQuota(),
          "a node passed its disk quota",
          () -> List.of(usage));
    }
    checkRefusals();
    checkRefusingIsShown();
    history.all(Outage.class).forEach(this::checkSilence);
    for (Send send : history.sends.values()) {
      if (!send.message().startsWith(Send.NO_REPLY)) {
        // A node that is stopping or has just started may turn an HTTP caller away sooner.
        boolean answered =
            send.answer() != Answer.UNKNOWN
                || (send.via() != Via.JAVA && send.end() - send.start() < GATEWAY_GAVE_UP);
        verdict.expect(
            AVAILABLE,
            answered || mayHaveLostMajority(send) || wentToFrozenNode(send),
            "an enqueue failed with at most one node faulty",
            () -> List.of(send));
      }
    }
  }

  /** On waking it must refuse a change that its caller may have repeated elsewhere. */
  private boolean wentToFrozenNode(Send send) {
    return send.answeringNode() != null
        && send.kind() == Kind.EDITED
        && send.message().contains("this node has stood still")
        && history.faults.during(send.start(), send.end()).stream()
            .anyMatch(fault ->
                fault.kind().equals(Fault.DEPOSED) && fault.nodes().contains(send.answeringNode()));
  }

  private boolean mayHaveLostMajority(Send send) {
    return history.faults.during(send.start(), send.end()).stream()
        .anyMatch(fault -> fault.nodes().size() > 1 || fault.kind().equals(Fault.UNTIMED));
  }

  private void checkRefusals() {
    long quota =
        history.all(Usage.class).stream()
            .mapToLong(Usage::diskQuota)
            .filter(bytes -> bytes > 0)
            .min()
            .orElse(Long.MAX_VALUE);
    NavigableMap<Long, Long> held = heldBytesBySecond();
    for (Send send : history.sends.values()) {
      if (send.answer() == Answer.INVALID) {
        verdict.expect(
            REFUSAL, false, "a sound job was refused, and not for quota", () -> List.of(send));
      } else if (send.answer() == Answer.QUOTA) {
        expectFull(held, quota, send, send.start(), send.end());
      }
    }
    for (Refusing said : history.all(Refusing.class)) {
      if (said.refusing()) {
        expectFull(held, quota, said, said.start(), said.end());
      }
    }
  }

  private void expectFull(
      NavigableMap<Long, Long> held, long quota, Event refusal, long start, long end) {
    Map.Entry<Long, Long> then = held.floorEntry(start / Faults.SECOND);
    long bytes =
        held.subMap(start / Faults.SECOND, true, end / Faults.SECOND, true).values().stream()
            .reduce(then == null ? 0 : then.getValue(), Math::max);
    boolean full =
        history.faults.during(start - RESUME, end).stream()
            .anyMatch(fault -> fault.kind().equals(Fault.FULL_DISK) && fault.nodes().size() > 1);
    verdict.expect(
        REFUSAL,
        full || bytes >= quota / 2,
        "jobs were refused, or said to be, while payloads filled under half the quota",
        () -> List.of(refusal, bytes + " bytes of payloads, quota " + quota));
  }

  /** Statistics may lag by a second, so only those in the midst of refusals are judged. */
  private void checkRefusingIsShown() {
    NavigableSet<Long> refusals =
        history.sends.values().stream()
            .filter(send -> send.answer() == Answer.QUOTA)
            .map(Send::end)
            .collect(Collectors.toCollection(TreeSet::new));
    long step = Faults.SECOND / 4;
    for (Refusing said : history.all(Refusing.class)) {
      if (LongStream.iterate(
              said.start() - Faults.SECOND - step,
              time -> time <= said.end() + step,
              time -> time + step)
          .noneMatch(time -> refusals.subSet(time, time + step).isEmpty())) {
        verdict.expect(
            REFUSAL,
            said.refusing(),
            "statistics hid that jobs were being refused",
            () -> List.of(said));
      }
    }
  }

  /** No less than the payloads that the cluster held in each second, or had only just let go. */
  private NavigableMap<Long, Long> heldBytesBySecond() {
    NavigableMap<Long, Long> held = new TreeMap<>();
    for (Job job : history.jobs.values()) {
      held.merge(job.send.start() / Faults.SECOND, (long) job.send.bytes(), Long::sum);
      if (job.removedBy() != Job.NEVER) {
        held.merge((job.removedBy() + RESUME) / Faults.SECOND, (long) -job.send.bytes(), Long::sum);
      }
    }
    long sum = 0;
    for (Map.Entry<Long, Long> change : held.entrySet()) {
      sum += change.getValue();
      change.setValue(sum);
    }
    return held;
  }

  private void checkSilence(Outage outage) {
    for (Send send : history.sends.values()) {
      expectUnanswered(outage, send, send.start(), send.end(), send.answer().isAccepted());
    }
    for (LookUp lookUp : history.all(LookUp.class)) {
      expectUnanswered(outage, lookUp, lookUp.start(), lookUp.end(), true);
    }
    for (Delivery delivery : history.all(Delivery.class)) {
      expectUnanswered(outage, delivery, delivery.end() - Faults.SECOND, delivery.end(), true);
    }
    for (Report report : history.all(Report.class)) {
      expectUnanswered(outage, report, report.start(), report.end(), report.status() == Status.OK);
    }
  }

  private void expectUnanswered(Outage outage, Event call, long start, long end, boolean served) {
    if (start > outage.start() && start < outage.end()) {
      verdict.expect(
          OLD_DISK,
          !served || end >= outage.end(),
          "nodes served while every holder of some jobs was down",
          () -> List.of(outage, call));
    }
  }
}
