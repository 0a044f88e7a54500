package io.tidewater.server.node;

import io.tidewater.control.TimeMessage;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.RelayMessage;
import io.tidewater.protocol.message.WorkerRequest;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Holds back a poll until peers have shown that this machine was not paused with its clocks. After
 * such a pause its start leases only seem to last, and a poller could not tell. A worker that was
 * subscribed already can, by its own clock.
 */
final class HeldPolls {
  /** It only keeps its place behind an earlier request. */
  private static final long NO_QUESTION = 0;

  private record Held(long question, long sinceMillis, Runnable delivery) {}

  private final Platform platform;
  private final Map<Link, Queue<Held>> lines = new LinkedHashMap<>();
  private long wanted;
  private long asked;
  private long askedAtMillis;
  private long answered;

  HeldPolls(Platform platform) {
    this.platform = platform;
  }

  void pass(Link worker, WorkerRequest request, Runnable delivery) {
    if (request instanceof WorkerRequest.Poll) {
      wanted = asked + 1;
      hold(worker, wanted, delivery);
    } else if (request instanceof WorkerRequest.EndPoll || request instanceof WorkerRequest.Lost) {
      passInTurn(worker, delivery);
    } else {
      delivery.run();
    }
  }

  /** The connection's polls end before the next flush, and so get no job. */
  void beforeClosing(Link worker) {
    Queue<Held> line = lines.remove(worker);
    if (line != null) {
      line.forEach(held -> held.delivery().run());
    }
  }

  private void passInTurn(Link worker, Runnable delivery) {
    if (lines.containsKey(worker)) {
      hold(worker, NO_QUESTION, delivery);
    } else {
      delivery.run();
    }
  }

  private void hold(Link worker, long question, Runnable delivery) {
    lines
        .computeIfAbsent(worker, _ -> new ArrayDeque<>())
        .add(new Held(question, platform.clock().monotonicMillis(), delivery));
  }

  void receive(TimeMessage.Confirmed answer) {
    answered = Math.max(answered, answer.number());
  }

  void flush() {
    if (lines.isEmpty()) {
      return;
    }
    // Without an answer it is enough to outwait every start lease from before the request.
    long outwaitedMillis = platform.clock().monotonicMillis() - RelayMessage.START_LEASE_MILLIS;
    for (Queue<Held> line : lines.values()) {
      while (!line.isEmpty()
          && (line.element().question() <= answered
              || line.element().sinceMillis() < outwaitedMillis)) {
        line.remove().delivery().run();
      }
    }
    lines.values().removeIf(Queue::isEmpty);
    if (asked < wanted && (asked == answered || askedAtMillis < outwaitedMillis)) {
      askedAtMillis = platform.clock().monotonicMillis();
      platform.network().send(platform.self(), new TimeMessage.Confirm(++asked));
    }
  }

  boolean isAtRest() {
    return lines.isEmpty();
  }
}
