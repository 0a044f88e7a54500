package io.tidewater.simulator.regions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Policy;
import io.tidewater.simulator.history.Check;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.World;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Judges what a promoted standby, or a restored cluster, has done by what the primary's clients
 * were told.
 *
 * @param asOfMillis by its own word, it has all that was confirmed before this time of the world.
 *     {@link Ledger#NEVER} after a promotion that lost nothing
 */
record PromotionAudit(Ledger ledger, long asOfMillis) {
  /** Lets its workers run all that it has. */
  void checkJobs(World world, Region standby, Shape shape) {
    standby.set(Jobs.typeOf(Kind.HELD), Policy.EMPTY.withPaused(false));
    // Delayed jobs that are still to run would otherwise escape the audit.
    world.runFor(5_000 + Math.max(0, -shape.standbyAheadMillis()));
    if (!standby.holdsInTime(() -> unfinished().isEmpty())) {
      Name name = unfinished().orElseThrow();
      checkFor(name)
          .require(false, () -> name + " never ran; as of " + asOfMillis + standby.describe());
    }
    checkNoBatchAwaits(standby);
    checkRuns();
    checkRemains(standby);
  }

  /** Also one whose final job has run at the primary since. */
  private void checkNoBatchAwaits(Region standby) {
    ledger
        .partsByBatch()
        .forEach((batch, parts) -> {
          String id = Jobs.idOf(new Name(Kind.FINAL, batch, 0));
          Check.WORKFLOWS_END.require(
              !parts.stream().allMatch(this::wasKept)
                  || standby.holdsInTime(
                      () -> standby.call(core -> core.lookUp(Jobs.QUEUE, id)).join().isEmpty()),
              () -> id + " is left, though all of " + parts + " were saved before " + asOfMillis);
        });
  }

  /** The first promised job that has yet to run, if any. */
  private Optional<Name> unfinished() {
    return ledger.entries().keySet().stream().filter(this::isOwed).findFirst();
  }

  private boolean isOwed(Name name) {
    if (name.kind() == Kind.STEP && ledger.of(name).ranAtStandby()) {
      return !ledger.of(new Name(Kind.STEP, name.group(), Jobs.STEPS)).ranAtStandby();
    }
    if (!wasKept(name)) {
      return false;
    }
    return switch (name.kind()) {
      case STEP -> !ledger.of(new Name(Kind.STEP, name.group(), Jobs.STEPS)).isDone();
      case FINAL ->
          ledger.partsOf(name).stream().allMatch(this::wasKept) && !ledger.of(name).isDone();
      case EDITED ->
          ledger.entries().entrySet().stream()
              .noneMatch(each -> isSameOrLater(each.getKey(), name) && each.getValue().isDone());
      default -> !ledger.of(name).isDone();
    };
  }

  private static boolean isSameOrLater(Name one, Name other) {
    return one.kind() == other.kind()
        && one.group() == other.group()
        && one.number() >= other.number();
  }

  private boolean wasKept(Name name) {
    return ledger.of(name).savedAtMillis() < asOfMillis;
  }

  private static Check checkFor(Name unfinished) {
    return switch (unfinished.kind()) {
      case STEP -> Check.FOLLOW_UPS_EXACT;
      case FINAL -> Check.WORKFLOWS_END;
      case EDITED -> Check.NEWEST_PAYLOAD_RUNS;
      default -> Check.NO_SAVED_JOB_LOST;
    };
  }

  private void checkRuns() {
    Map<Integer, Long> lastInKey = new HashMap<>();
    for (Name name : ledger.standbyRuns()) {
      // A worker that has lost its lease is told OK all the same, and may leave a newer job
      // running.
      boolean mayRunAgain =
          name.kind() == Kind.EDITED || name.kind() == Kind.STEP || name.kind() == Kind.DOOMED;
      Check.COMPLETED_STAYS_COMPLETED.require(
          mayRunAgain || ledger.of(name).endedAtMillis() >= asOfMillis,
          () -> name + " ended at " + ledger.of(name).endedAtMillis() + ", before " + asOfMillis);
      if (name.kind() == Kind.ORDERED) {
        Long last = lastInKey.put(name.group(), name.number());
        Name before = new Name(Kind.ORDERED, name.group(), name.number() - 1);
        Check.KEY_KEEPS_ITS_ORDER.require(
            last == null
                ? before.number() == 0 || ledger.of(before).mayHaveEnded()
                : name.number() == last || name.number() == last + 1,
            () -> name + " ran after " + last);
      }
    }
  }

  /** Every tick has run, from the first up to this time of the cluster. */
  void checkTicks(long throughMillis) {
    long[] ticks =
        ledger.entries().entrySet().stream()
            .filter(each -> each.getKey().kind() == Kind.TICK && each.getValue().isDone())
            .mapToLong(each -> each.getKey().number())
            .filter(at -> at <= throughMillis)
            .sorted()
            .toArray();
    Check.ONE_JOB_A_TICK.require(
        Arrays.equals(
            ticks,
            LongStream.iterate(
                    ticks[0], at -> at <= throughMillis, at -> at + Producers.TICK_MILLIS)
                .toArray()),
        () -> "these have run: " + Arrays.toString(ticks));
  }

  void checkSettings(Region standby) {
    Policy policy = standby.map().policies().getOrDefault(Jobs.typeOf(Kind.HELD), Policy.EMPTY);
    double weight = Objects.requireNonNullElse(policy.weight(), 0.0);
    ledger
        .weights()
        .forEach((confirmed, atMillis) ->
            Check.STANDBY_HAS_SETTINGS.require(
                atMillis >= asOfMillis || weight >= confirmed,
                () -> "the weight is " + weight + ", not " + confirmed));
  }

  /** Dead letters, results and remembered IDs, for a sample of those that had ended. */
  private void checkRemains(Region standby) {
    for (Kind kind : List.of(Kind.DOOMED, Kind.KEPT)) {
      List<Name> ended =
          ledger.entries().keySet().stream()
              .filter(name -> name.kind() == kind && ledger.of(name).endedAtMillis() < asOfMillis)
              .toList();
      for (int i = ended.size() - 1; i >= 0; i -= 1 + (ended.size() - i) / 4) {
        checkRemainsOf(ended.get(i), standby);
      }
    }
  }

  private void checkRemainsOf(Name name, Region standby) {
    String id = ledger.of(name).id();
    JobView view = standby.call(core -> core.lookUp(Jobs.QUEUE, id)).join().orElse(null);
    if (name.kind() == Kind.DOOMED) {
      Check.DEAD_LETTERS_EXACT.require(
          view != null && view.state() == JobView.State.DEAD, () -> name + " is " + view);
      return;
    }
    Check.STANDBY_HAS_RESULTS.require(
        view != null
            && view.end() != null
            && Arrays.equals(view.end().result(), id.getBytes(UTF_8)),
        () -> name + " is " + view);
    String answer = standby.enqueue(Jobs.of(name, 0, 0));
    Check.DEDUP_LINEARIZABLE.require(answer.equals("DUPLICATE"), () -> name + " is " + answer);
  }
}
