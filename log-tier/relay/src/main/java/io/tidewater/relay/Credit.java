package io.tidewater.relay;

import io.tidewater.log.store.entry.JobRef;
import io.tidewater.platform.Invariant;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.message.RelayMessage.Relayed;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A session's credit, and the fresh jobs that wait in line for more of it.
 *
 * <p>After a pause on either side, more is committed at once than the credit covers, and more
 * credit is one round trip away. Left in their lanes, those jobs would have to be pulled type by
 * type, behind the reads of any real backlog.
 */
final class Credit {
  /** The line holds at most this many times the most credit that the session has had. */
  private static final int LINE_FACTOR = 2;

  /** A dispatcher that is heard from, and lets the line stand this long, has no room. */
  private static final long STANDS_MILLIS_MAX = 100;

  private record Uncovered(Dispatched out, @Nullable JobRef as, Relayed job, int bytes) {
    boolean hasChanged() {
      return !Objects.equals(as, out.job());
    }
  }

  private final Session session;
  private final Clock clock;
  private final InFlight inFlight;
  private final Outbox outbox;
  private final ArrayDeque<Uncovered> line = new ArrayDeque<>();
  private long bytes;
  private long peakBytes;
  private long lineBytes;
  private long movedAtMillis;

  Credit(Session session, Clock clock, InFlight inFlight, Outbox outbox) {
    this.session = session;
    this.clock = clock;
    this.inFlight = inFlight;
    this.outbox = outbox;
  }

  /** Whether a fresh job of this weight can be sent, now or soon. */
  boolean hasRoomFor(int jobBytes) {
    // That a larger one is not covered does not mean that the dispatcher sees its credit as low.
    boolean small = jobBytes <= peakBytes / 16;
    return covers(jobBytes) || (small && lineBytes + jobBytes <= LINE_FACTOR * peakBytes);
  }

  void spend(Dispatched out, Relayed job, int jobBytes) {
    if (covers(jobBytes)) {
      bytes -= jobBytes;
      outbox.add(job);
    } else {
      movedAtMillis = line.isEmpty() ? now() : movedAtMillis;
      line.add(new Uncovered(out, out.job(), job, jobBytes));
      lineBytes += jobBytes;
    }
  }

  void refund(int jobBytes) {
    bytes += jobBytes;
  }

  /** Follows every word from the dispatcher, also one that grants nothing. */
  void grant(long moreBytes) {
    Invariant.check(bytes >= 0, "no more is sent than the credit covers", session);
    bytes += moreBytes;
    peakBytes = Math.max(peakBytes, bytes);
    while (!line.isEmpty() && line.element().bytes() <= bytes) {
      Uncovered next = line.remove();
      lineBytes -= next.bytes();
      movedAtMillis = now();
      if (isStillOut(next) && next.hasChanged()) {
        // Word of its new payload or its removal has gone ahead of it, and meant nothing there.
        inFlight.takeBack(session, next.job().key().sequence());
      } else if (isStillOut(next)) {
        bytes -= next.bytes();
        outbox.add(next.job());
      }
    }
    if (!line.isEmpty() && now() - movedAtMillis > STANDS_MILLIS_MAX) {
      peakBytes = bytes;
      for (Uncovered job : emptyLine()) {
        if (isStillOut(job)) {
          inFlight.takeBack(session, job.job().key().sequence());
        }
      }
    }
  }

  /** The round is over. Its successor's opening shows that the jobs in line never arrived. */
  void revoke() {
    bytes = 0;
    peakBytes = 0;
    emptyLine();
  }

  boolean covers(long jobBytes) {
    return line.isEmpty() && jobBytes <= bytes;
  }

  /** It may have been cancelled meanwhile, or even taken back and pulled. */
  private boolean isStillOut(Uncovered job) {
    return job.out().equals(inFlight.get(job.job().key().sequence()));
  }

  private List<Uncovered> emptyLine() {
    List<Uncovered> jobs = List.copyOf(line);
    line.clear();
    lineBytes = 0;
    return jobs;
  }

  private long now() {
    return clock.monotonicMillis();
  }
}
