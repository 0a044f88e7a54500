package io.tidewater.chaos.load;

import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.Deletion;
import io.tidewater.chaos.history.Event.Limit;
import io.tidewater.chaos.history.Event.Listed;
import io.tidewater.chaos.history.Event.Paused;
import io.tidewater.chaos.history.Event.Redrive;
import io.tidewater.chaos.history.Kind;
import io.tidewater.chaos.history.Recorder;
import io.tidewater.client.Admin;
import io.tidewater.client.PolicyEdit;
import io.tidewater.client.Selections;
import io.tidewater.client.TidewaterException;
import io.tidewater.protocol.Selection;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Sets policies, pauses types, runs bulk operations and takes the final count. */
final class Operator {
  private final Admin admin;
  private final Queues queues;
  private final Recorder history;
  private final Set<Long> redriven = ConcurrentHashMap.newKeySet();
  private final Map<Kind, Long> pausedSince = new ConcurrentHashMap<>();

  Operator(Admin admin, Queues queues, Recorder history) {
    this.admin = admin;
    this.queues = queues;
    this.history = history;
  }

  /** The limits are about twice what sends at this rate need on average. */
  void setPolicies(int rate) {
    for (String queue : queues.all()) {
      admin.changePolicy(queue, "*", policyOf(Kind.PLAIN));
    }
    admin.changePolicy(queues.crashed(), "*", policyOf(Kind.CRASHED));
    admin.changePolicy(queues.fragile(), "*", policyOf(Kind.BYSTANDER));
    for (String queue : queues.mixed()) {
      admin.changePolicy(queue, Kind.POISON.type(), policyOf(Kind.POISON));
      admin.changePolicy(queue, Kind.LATE.type(), policyOf(Kind.LATE));
      admin.changePolicy(
          queue, Kind.REMEMBERED.type(), new PolicyEdit().remember(Duration.ofHours(1)));
      admin.changePolicy(queue, Kind.BACKED_OFF.type(), policyOf(Kind.BACKED_OFF));
      int concurrency = Math.max(3, rate / 200);
      admin.changePolicy(queue, Kind.LIMITED.type(), new PolicyEdit().concurrency(concurrency));
      history.add(new Limit(queue, List.of(Kind.LIMITED), concurrency, 0));
      int pace = Math.max(3, rate / 100);
      admin.changePolicy(queue, Kind.PACED.type(), new PolicyEdit().rate(pace));
      history.add(new Limit(queue, List.of(Kind.PACED), 0, pace));
      admin.putLimit(queue, new io.tidewater.protocol.Limit(2 * pace, concurrency));
      List<Kind> pooled = List.of(Kind.POOLED_A, Kind.POOLED_B);
      pooled.forEach(kind -> admin.changePolicy(queue, kind.type(), new PolicyEdit().limit(queue)));
      history.add(new Limit(queue, pooled, concurrency, 2 * pace));
      admin.changePolicy(
          queue,
          Kind.PERISHABLE.type(),
          new PolicyEdit().expiresIn(Duration.ofMillis(Kind.EXPIRY_MILLIS)));
    }
  }

  void pause(Kind kind) throws IOException {
    setPaused(kind, true);
    pausedSince.putIfAbsent(kind, history.now());
  }

  void resume(Kind kind) throws IOException {
    Long since = pausedSince.remove(kind);
    if (since != null) {
      queues.mixed().forEach(queue -> history.add(new Paused(queue, kind, since, history.now())));
    }
    setPaused(kind, false);
  }

  boolean isRedriven(long send) {
    return redriven.contains(send);
  }

  void endBackoffs() throws IOException {
    for (String queue : queues.mixed()) {
      JavaPort.call(() -> admin.retryNow(Selections.type(queue, Kind.BACKED_OFF.type())).run());
    }
  }

  /** Of eight dead letters, redrives six and deletes one, each by its key and only once. */
  void redriveSome(Tasks tasks) throws IOException {
    for (String queue : queues.mixed()) {
      for (Copy job : listDead(Selections.type(queue, Kind.POISON.type()), false)) {
        if (redriven.add(job.send())) {
          tasks.start(job.send() % 8 == 1 ? () -> delete(job) : () -> redrive(job));
        }
      }
    }
  }

  /** Small pages, so that faults fall between them. */
  void listParked(String queue) throws IOException {
    long start = history.now();
    Selection parked = Selections.type(queue, Kind.PARKED.type());
    List<Long> sends =
        JavaPort.call(() -> JavaPort.listAll(from -> admin.listWaiting(parked, 50, from))).stream()
            .map(found -> found.job().send())
            .toList();
    history.add(new Listed(queue, Kind.PARKED, sends, start, history.now()));
  }

  /** Returns how many there are. */
  long recordDeadLetters() throws IOException {
    long count = 0;
    for (String queue : queues.all()) {
      count += listDead(Selections.queue(queue), true).size();
    }
    return count;
  }

  long unfinished() throws IOException {
    return JavaPort.call(() ->
        queues.all().stream()
            .mapToLong(queue -> admin.purge(Selections.queue(queue)).dryRun(true).run())
            .sum());
  }

  private void redrive(Copy job) {
    long start = history.now();
    try {
      long count = admin.redrive(JavaPort.only(job)).run();
      history.add(new Redrive(job, true, count, start, history.now()));
    } catch (TidewaterException e) {
      history.add(new Redrive(job, false, 0, start, history.now()));
    }
  }

  private void delete(Copy job) throws IOException {
    boolean answered = false;
    try {
      JavaPort.call(() -> admin.deleteDead(JavaPort.only(job)).run());
      answered = true;
    } finally {
      history.add(new Deletion(job, answered, history.now()));
    }
  }

  private List<Copy> listDead(Selection dead, boolean atEnd) throws IOException {
    List<Copy> jobs = new ArrayList<>();
    for (Port.Found found :
        JavaPort.call(() -> JavaPort.listAll(from -> admin.listDead(dead, 1_000, from)))) {
      Copy job = found.job();
      if (atEnd || (job.send() % 8 != 0 && !isRedriven(job.send()))) {
        history.add(found.asDeadLetter(atEnd, history.now()));
        jobs.add(job);
      }
    }
    return jobs;
  }

  private void setPaused(Kind kind, boolean paused) throws IOException {
    for (String queue : queues.mixed()) {
      JavaPort.call(() -> admin.changePolicy(queue, kind.type(), new PolicyEdit().paused(paused)));
    }
  }

  static PolicyEdit policyOf(Kind kind) {
    Duration wait =
        kind == Kind.BACKED_OFF ? Duration.ofHours(1) : Duration.ofMillis(Kind.RETRY_MILLIS);
    return new PolicyEdit()
        .lease(Duration.ofMillis(kind.leaseMillis()))
        .retries(Collections.nCopies(kind.attemptsMax() - 1, wait).toArray(Duration[]::new));
  }
}
