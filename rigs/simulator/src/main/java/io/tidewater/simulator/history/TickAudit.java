package io.tidewater.simulator.history;

import io.tidewater.protocol.Job;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Schedule;
import java.time.Instant;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Takes each tick of a schedule for one enqueue, so that a second job for it is a fault. */
final class TickAudit {
  private final String name;
  private final Schedule schedule;
  private final TreeMap<Long, Submission> seen = new TreeMap<>();
  private long firstMillis;

  TickAudit(String name, Schedule schedule) {
    this.name = name;
    this.schedule = schedule;
  }

  void began(long atMillis) {
    firstMillis = atMillis - atMillis % schedule.everyMillis() + schedule.everyMillis();
  }

  Submission submissionOf(Job job, Function<NewJob, Submission> submit) {
    long tick = Instant.parse(job.id().substring(name.length() + 1)).toEpochMilli();
    Check.ONE_JOB_A_TICK.require(
        tick % schedule.everyMillis() == 0, () -> job.id() + " is no tick");
    Check.NOTHING_EARLY.require(job.enqueuedAtMillis() >= tick, job::id);
    return seen.computeIfAbsent(
        tick, _ -> submit.apply(schedule.job().withId(Schedule.jobIdOf(name, tick))));
  }

  List<Long> missing() {
    long last = seen.isEmpty() ? firstMillis : Math.max(firstMillis, seen.lastKey());
    return LongStream.iterate(
            firstMillis, tick -> tick <= last, tick -> tick + schedule.everyMillis())
        .filter(tick -> !seen.containsKey(tick))
        .boxed()
        .toList();
  }
}
