package io.tidewater.log.life;

import io.tidewater.log.life.Decision.Become;
import io.tidewater.log.life.Decision.Exit;
import io.tidewater.log.life.Decision.Stay;
import io.tidewater.log.life.Decision.TakePayload;
import io.tidewater.log.life.JobEvent.Block;
import io.tidewater.log.life.JobEvent.Cancel;
import io.tidewater.log.life.JobEvent.Complete;
import io.tidewater.log.life.JobEvent.Delete;
import io.tidewater.log.life.JobEvent.Discard;
import io.tidewater.log.life.JobEvent.Displace;
import io.tidewater.log.life.JobEvent.Extend;
import io.tidewater.log.life.JobEvent.Fail;
import io.tidewater.log.life.JobEvent.Follow;
import io.tidewater.log.life.JobEvent.Lose;
import io.tidewater.log.life.JobEvent.Mend;
import io.tidewater.log.life.JobEvent.Move;
import io.tidewater.log.life.JobEvent.PartsEnded;
import io.tidewater.log.life.JobEvent.Redelay;
import io.tidewater.log.life.JobEvent.Redrive;
import io.tidewater.log.life.JobEvent.Release;
import io.tidewater.log.life.JobEvent.Replace;
import io.tidewater.log.life.JobEvent.RetryNow;
import io.tidewater.log.life.JobEvent.Supersede;
import io.tidewater.log.life.JobEvent.TimeUp;
import io.tidewater.log.life.JobEvent.Unblock;
import io.tidewater.log.life.JobState.Awaiting;
import io.tidewater.log.life.JobState.Blocked;
import io.tidewater.log.life.JobState.Dead;
import io.tidewater.log.life.JobState.LaterPayload;
import io.tidewater.log.life.JobState.Leased;
import io.tidewater.log.life.JobState.Owing;
import io.tidewater.log.life.JobState.Waiting;
import io.tidewater.log.life.JobState.Whole;
import io.tidewater.protocol.Epoch;
import io.tidewater.protocol.Job;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView.Cause;
import io.tidewater.protocol.JobView.Sequel;
import io.tidewater.protocol.LeaseToken;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Revision;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.Progress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Seeded lives of single jobs, in which any event may meet any state under any policy. */
final class Lives {
  record Step(JobState before, JobEvent event, JobPolicy policy, long nowMillis) {
    Decision decision() {
      return Lifecycle.decide(before, event, policy, nowMillis);
    }

    /** The states of the job's own record and of those that it leaves behind. */
    List<JobState> after() {
      return switch (decision().change()) {
        case Stay _ -> List.of(before);
        case Become(var state) -> List.of(state);
        case TakePayload(_, var state) -> List.of(state);
        case Exit(var ending, var standIn, _, _) ->
            Stream.<JobState>concat(Stream.ofNullable(ending), Stream.ofNullable(standIn)).toList();
      };
    }
  }

  private static final int STEPS_MAX = 30;

  static final List<Step> STEPS =
      LongStream.range(0, 20_000).boxed().flatMap(seed -> new Lives(seed).live().stream()).toList();

  private final SplittableRandom random;
  private long nowMillis = 1_000_000;
  private long lastNumber = 1;

  private Lives(long seed) {
    random = new SplittableRandom(seed);
  }

  private List<Step> live() {
    List<Step> steps = new ArrayList<>();
    for (List<JobState> states = List.of(birth());
        !states.isEmpty() && steps.size() < STEPS_MAX; ) {
      JobState state = states.get(random.nextInt(states.size()));
      nowMillis += oneOf(0L, 100L, 2_000L);
      steps.add(new Step(state, event(state), policy(), nowMillis));
      states = steps.getLast().after();
    }
    return steps;
  }

  private JobState birth() {
    Waiting enqueued = Waiting.of(job());
    return switch (random.nextInt(20)) {
      case 0 -> Dead.of(enqueued, Cause.SALVAGED, "any text", nowMillis);
      case 1 -> new LaterPayload();
      case 2, 3 -> new Blocked(enqueued, false);
      case 4 -> Awaiting.of(job(), new Awaits(2, Awaits.After.COMPLETED, 2_000));
      case 5 -> new Owing();
      default -> enqueued;
    };
  }

  private JobPolicy policy() {
    return new JobPolicy(
        oneOf(List.of(), List.of(1_000L, 1_000L, 1_000L)),
        1_000,
        oneOf(0L, 3_000L),
        oneOf(0L, 0L, 1_000L),
        nowMillis + oneOf(-1L, 1L),
        nowMillis % 2 * 3_000);
  }

  private Job job() {
    var asked = new NewJob("id", "queue", "type", 0, 0, Map.of(), new byte[0]);
    return Job.of(asked.withOptions(oneOf(0L, 1_000L), false), nowMillis, soonOrNow());
  }

  /** Events that end a life are the rarer, so that lives are long. */
  private JobEvent event(JobState state) {
    Run run = run(state);
    boolean either = random.nextBoolean();
    Revision revision =
        state instanceof Leased job && mostly()
            ? job.renewals().revision()
            : oneOf(Revision.FIRST, new Revision(2, 1_000));
    return switch (random.nextInt(random.nextInt(4) == 0 ? 22 : 8)) {
      case 0, 1 ->
          new Extend(
              run,
              perhaps(1_000L),
              perhaps(500L),
              run.fromHolder() ? null : perhaps(oneOf(revision.number(), Revision.ANY_IF_REPEATED)),
              run.fromHolder() ? revision : null);
      // The shard's own words must mean nothing in a worker's mouth.
      case 2 -> {
        String error = oneOf("", "expired", "cancelled", "displaced: x", "salvaged: x");
        yield new Fail(run, error, perhaps(oneOf(0L, 3_000L)), random.nextInt(4) == 0);
      }
      case 3 -> new Release(run, oneOf(0L, 3_000L), either);
      case 4 -> new Lose(run, either, perhaps(oneOf(2, 8)));
      case 5 -> new TimeUp();
      case 6 ->
          new Replace(
              job(),
              ++lastNumber,
              perhaps(
                  Edits.after(
                      state,
                      nowMillis,
                      either ? Edits.AtDispatcher.ANY : Edits.AtDispatcher.NONE,
                      soonOrNow(),
                      1_000,
                      nowMillis)));
      case 7 -> new RetryNow(soonOrNow());
      case 8 -> new Complete(run, either);
      case 9 -> new Move(run, either, job());
      case 10 -> new Cancel(either, soonOrNow(), /* freesKey= */ false);
      case 11 -> new Delete(soonOrNow());
      case 12 -> new Redrive(job());
      case 13 -> new Displace("displaced: x");
      case 14 -> new Supersede(either);
      case 15 ->
          new Mend(job(), ++lastNumber, state instanceof Whole own ? own : Waiting.of(job()));
      case 16 -> new Block(/* isOvertaken= */ true);
      case 17 -> new Unblock();
      case 18 -> new Follow(either ? Sequel.ANOTHER_JOB : Sequel.REPLACEMENT);
      case 19 -> new Redelay(soonOrNow());
      case 20 ->
          new PartsEnded(
              oneOf(new Progress(2, 2, 0, 0), new Progress(2, 1, 1, 0)),
              oneOf(Awaits.After.values()));
      default -> new Discard();
    };
  }

  /** Mostly the run that a dispatcher would have, and else one that is wrong in some respect. */
  private Run run(JobState state) {
    Whole job = state instanceof Whole whole ? whole : Waiting.until(0);
    Lease recorded = state.lease();
    Long last =
        recorded != null ? Long.valueOf(recorded.id()) : perhaps(job.past().failedLeaseId());
    long fresh = ++lastNumber | (mostly() ? 0 : LeaseToken.VISIBILITY_BIT);
    var token =
        new LeaseToken(
            new JobKey(1, 1),
            job.past().attempts() + (recorded == null && mostly() ? 1 : 0),
            1,
            last != null && mostly() ? last : fresh,
            0,
            mostly() ? null : new Epoch(1, 1, 1, null),
            mostly() ? job.payload().version() : null,
            null);
    return new Run(token, mostly(), random.nextBoolean(), !mostly(), random.nextBoolean());
  }

  private long soonOrNow() {
    return nowMillis + oneOf(0L, 1_500L);
  }

  private boolean mostly() {
    return random.nextInt(5) > 0;
  }

  private <T> @Nullable T perhaps(@Nullable T value) {
    return random.nextBoolean() ? value : null;
  }

  @SafeVarargs
  private <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
