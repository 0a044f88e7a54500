package io.tidewater.chaos.check;

import io.tidewater.chaos.history.Event;
import io.tidewater.chaos.history.Event.Cancel;
import io.tidewater.chaos.history.Event.Copy;
import io.tidewater.chaos.history.Event.DeadLetter;
import io.tidewater.chaos.history.Event.Deletion;
import io.tidewater.chaos.history.Event.Delivery;
import io.tidewater.chaos.history.Event.Fault;
import io.tidewater.chaos.history.Event.LookUp;
import io.tidewater.chaos.history.Event.Redrive;
import io.tidewater.chaos.history.Event.Report;
import io.tidewater.chaos.history.Event.SeenLeased;
import io.tidewater.chaos.history.Event.Send;
import io.tidewater.chaos.history.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A run's events, indexed by send, job and ID. */
final class History {
  /** Everything about one ID. */
  static final class Id {
    final List<Send> sends = new ArrayList<>();
    final List<Job> jobs = new ArrayList<>();
    final List<LookUp> lookUps = new ArrayList<>();
    final List<Cancel> cancels = new ArrayList<>();
    final List<Redrive> redrives = new ArrayList<>();

    List<Job> jobsOf(Send send) {
      return jobs.stream().filter(job -> job.send.send() == send.send()).toList();
    }

    List<Event> events() {
      List<Event> events = new ArrayList<>(sends);
      jobs.forEach(job -> events.addAll(job.events()));
      events.addAll(lookUps);
      events.addAll(cancels);
      events.addAll(redrives);
      return events;
    }
  }

  /** Both lists are in order of time. */
  record Edited(List<Send> sends, List<Job.Run> runs) {}

  final Map<Long, Send> sends = new HashMap<>();
  final Map<String, Id> ids = new LinkedHashMap<>();
  final Map<String, Job> jobs = new LinkedHashMap<>();

  /**
   * Jobs with {@code run_again}, by ID. They change their payload, so they have rules of their own.
   */
  final Map<String, Edited> edited = new LinkedHashMap<>();

  final List<Copy> copies = new ArrayList<>();
  final Faults faults;
  final Clocks clocks;
  final Company company = new Company();
  private final Map<Class<?>, List<Event>> byClass = new HashMap<>();

  History(List<Event> events, long skewMicros) {
    events.forEach(
        event -> byClass.computeIfAbsent(event.getClass(), type -> new ArrayList<>()).add(event));
    faults = new Faults(all(Fault.class), skewMicros);
    for (Send send : all(Send.class)) {
      sends.put(send.send(), send);
      if (send.kind() == Kind.EDITED) {
        edited
            .computeIfAbsent(send.id(), id -> new Edited(new ArrayList<>(), new ArrayList<>()))
            .sends()
            .add(send);
      } else {
        id(send.id()).sends.add(send);
      }
    }
    clocks = new Clocks(all(Event.Stamp.class), sends);
    Map<Long, Job.Run> runs = new HashMap<>();
    for (Delivery delivery :
        all(Delivery.class).stream().sorted(Comparator.comparingLong(Delivery::end)).toList()) {
      Job.Run run = new Job.Run(delivery, new ArrayList<>());
      runs.put(delivery.delivery(), run);
      Edited edits = edited.get(delivery.job().id());
      if (edits != null) {
        edits.runs().add(run);
      } else {
        seen(delivery.job(), delivery.end()).ifPresent(job -> job.runs.add(run));
      }
      Optional.ofNullable(sends.get(delivery.job().send()))
          .ifPresent(send -> company.add(send.queue(), run));
    }
    for (Report report : all(Report.class)) {
      Objects.requireNonNull(runs.get(report.delivery()), "a report's delivery")
          .reports()
          .add(report);
    }
    for (LookUp lookUp : all(LookUp.class)) {
      id(lookUp.id()).lookUps.add(lookUp);
      Optional.ofNullable(lookUp.job()).ifPresent(copy -> seen(copy, lookUp.end()));
    }
    for (Cancel cancel : all(Cancel.class)) {
      id(cancel.id()).cancels.add(cancel);
      Optional.ofNullable(cancel.job())
          .flatMap(copy -> seen(copy, cancel.end()))
          .ifPresent(job -> job.cancels.add(cancel));
    }
    for (DeadLetter dead : all(DeadLetter.class)) {
      seen(dead.job(), dead.time()).ifPresent(job -> job.deaths.add(dead));
    }
    for (SeenLeased leased : all(SeenLeased.class)) {
      seen(leased.job(), leased.end()).ifPresent(job -> job.seenLeased.add(leased));
    }
    for (Deletion deletion : all(Deletion.class)) {
      seen(deletion.job(), deletion.time()).ifPresent(job -> job.deletions.add(deletion));
    }
    all(Redrive.class).forEach(redrive -> id(redrive.job().id()).redrives.add(redrive));
  }

  <T extends Event> List<T> all(Class<T> type) {
    return byClass.getOrDefault(type, List.of()).stream().map(type::cast).toList();
  }

  Id id(String id) {
    return ids.computeIfAbsent(id, name -> new Id());
  }

  /** Empty for a payload that nobody sent. */
  private Optional<Job> seen(Copy copy, long time) {
    copies.add(copy);
    Send send = sends.get(copy.send());
    if (send == null) {
      return Optional.empty();
    }
    Job job =
        jobs.computeIfAbsent(
            copy.key(),
            key -> {
              Job first = new Job(key, send);
              id(send.id()).jobs.add(first);
              return first;
            });
    job.seenAt(time);
    return Optional.of(job);
  }
}
