package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event.Answer;
import io.tidewater.chaos.history.Event.Cancel;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Redrive;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Promise;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that each ID's history is linearizable. The model is a register that holds at most one
 * unfinished job. Payloads tell which send made which job, so only the order has to be found.
 */
record DedupCheck(History history, Verdict verdict) {
  private static final String NONE = "";

  private enum Effect {
    CREATE,
    FINISH,
    FIND,
    FIND_ANY
  }

  /** Takes effect at one instant from {@code start} to {@code end}. */
  private record Step(Effect effect, String key, long start, long end) {
    boolean isRead() {
      return effect == Effect.FIND || effect == Effect.FIND_ANY;
    }

    boolean fits(String live) {
      return switch (effect) {
        case CREATE -> live.equals(NONE);
        case FINISH, FIND -> live.equals(key);
        case FIND_ANY -> !live.equals(NONE);
      };
    }
  }

  void run() {
    for (History.Id id : history.ids.values()) {
      verdict.expect(
          Promise.DEDUP,
          canOrder(stepsOf(id), new BitSet(), NONE, new HashSet<>()),
          "no order of the calls on this ID has one unfinished job at a time and explains every reply",
          id);
    }
  }

  private List<Step> stepsOf(History.Id id) {
    List<Step> steps = new ArrayList<>();
    for (Send send : id.sends) {
      addSend(id, send, steps);
    }
    for (Job job : id.jobs) {
      long after = job.finishedAfter(id);
      if (after != Job.NEVER && job.send.kind() != Kind.REMEMBERED) {
        steps.add(new Step(Effect.FINISH, job.key, after, job.finishedBy()));
      }
    }
    for (LookUp lookUp : id.lookUps) {
      steps.add(
          new Step(
              Effect.FIND,
              lookUp.job() == null ? NONE : lookUp.job().key(),
              lookUp.start(),
              lookUp.end()));
    }
    for (Cancel cancel : id.cancels) {
      if (cancel.answered()) {
        steps.add(
            new Step(
                Effect.FIND,
                cancel.job() == null ? NONE : cancel.job().key(),
                cancel.start(),
                cancel.end()));
      }
    }
    return steps;
  }

  private static void addSend(History.Id id, Send send, List<Step> steps) {
    Redrive redrive =
        id.redrives.stream()
            .filter(each -> each.job().send() == send.send())
            .findAny()
            .orElse(null);
    List<Job> jobs = id.jobsOf(send);
    for (Job job : jobs) {
      if (redrive == null || redrive.job().key().equals(job.key)) {
        steps.add(
            create(job, send.start(), send.answer() == Answer.UNKNOWN ? Job.NEVER : send.end()));
      } else {
        steps.add(create(job, redrive.start(), redrive.answered() ? redrive.end() : Job.NEVER));
      }
    }
    if (redrive != null && redrive.answered() && jobs.size() == 1) {
      steps.add(new Step(Effect.FIND_ANY, NONE, redrive.start(), redrive.end()));
    }
    if (!jobs.isEmpty()) {
      return;
    }
    Optional<Cancel> unanswered =
        id.cancels.stream().filter(cancel -> !cancel.answered()).findAny();
    if (send.answer().isAccepted() && unanswered.isPresent()) {
      // Only IDs with one send are cancelled, so this send's job was removed unseen.
      steps.add(new Step(Effect.CREATE, "unseen", send.start(), send.end()));
      steps.add(new Step(Effect.FINISH, "unseen", unanswered.get().start(), Job.NEVER));
    } else if (send.answer().isAccepted()) {
      steps.add(new Step(Effect.FIND_ANY, NONE, send.start(), send.end()));
    } else if (send.answer() == Answer.QUOTA) {
      steps.add(new Step(Effect.FIND, NONE, send.start(), send.end()));
    }
  }

  private static Step create(Job job, long start, long end) {
    return new Step(Effect.CREATE, job.key, start, Math.min(end, job.firstSeen()));
  }

  /**
   * Wing and Gong's search. The set of steps taken decides the state, so it alone is remembered.
   */
  private static boolean canOrder(List<Step> steps, BitSet done, String live, Set<BitSet> tried) {
    if (done.cardinality() == steps.size()) {
      return true;
    }
    if (!tried.add(done)) {
      return false;
    }
    long deadline = Job.NEVER;
    for (int i = done.nextClearBit(0); i < steps.size(); i = done.nextClearBit(i + 1)) {
      deadline = Math.min(deadline, steps.get(i).end());
    }
    List<Integer> ready = new ArrayList<>();
    for (int i = done.nextClearBit(0); i < steps.size(); i = done.nextClearBit(i + 1)) {
      Step step = steps.get(i);
      if (step.start() <= deadline && step.fits(live)) {
        if (step.isRead()) {
          return canOrder(steps, with(done, i), live, tried); // Taking a read at once never hurts.
        }
        ready.add(i);
      }
    }
    return ready.stream()
        .anyMatch(i ->
            canOrder(
                steps,
                with(done, i),
                steps.get(i).effect() == Effect.CREATE ? steps.get(i).key() : NONE,
                tried));
  }

  private static BitSet with(BitSet done, int step) {
    BitSet more = (BitSet) done.clone();
    more.set(step);
    return more;
  }
}
