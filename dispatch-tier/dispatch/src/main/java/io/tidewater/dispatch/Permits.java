package io.tidewater.dispatch;

import io.tidewater.platform.Network;
import io.tidewater.protocol.message.DispatchMessage.Permit;
import io.tidewater.protocol.message.DispatchMessage.PermitsGranted;
import io.tidewater.protocol.message.DispatchMessage.PermitsWanted;
import io.tidewater.protocol.message.DispatchMessage.Want;
import java.util.ArrayList;
import java.util.List;

/** Asks a wide queue's {@link PermitIssuer}, term by term, for a share of its types' limits. */
final class Permits {
  static final long TERM = 50 * Nanos.MILLI;

  /** How long an answer is waited for, and the longest that its permits last from the request. */
  static final long VALID = 4 * TERM;

  private final Network network;
  private final Catalog catalog;
  private final Agenda agenda;
  private final Mandates mandates;
  private long lastNumber;

  Permits(Network network, Catalog catalog, Agenda agenda, Mandates mandates, long firstNumber) {
    this.network = network;
    this.catalog = catalog;
    this.agenda = agenda;
    this.mandates = mandates;
    this.lastNumber = firstNumber;
  }

  void tick(long now) {
    for (JobQueue queue : catalog.queues()) {
      if (!queue.sharedLimits.isEmpty()
          && now - queue.permitsAskedAt >= (queue.permitsAwaited == 0 ? TERM : VALID)) {
        ask(queue, now);
      }
    }
  }

  void receive(int from, PermitsGranted granted, long now) {
    JobQueue queue = catalog.find(granted.queue());
    if (queue != null) {
      mandates.issuerSpoke(from, queue, now);
    }
    if (queue == null || queue.permitsAwaited != granted.number()) {
      return;
    }
    queue.permitsAwaited = 0;
    for (Permit permit : granted.permits()) {
      JobType type = queue.types.get(permit.type());
      if (type != null) {
        type.throttle.grant(permit, queue.permitsAskedAt + VALID);
        agenda.offer(type);
      }
    }
  }

  private void ask(JobQueue queue, long now) {
    List<Want> wants = new ArrayList<>();
    for (JobType type : queue.sharedLimits) {
      int unusedStarts = type.throttle.giveUpPermit();
      boolean hasJobs = type.buffered > 0 && type.hasTakers();
      // A type that has just gone idle says so, or the issuer would go on counting its jobs.
      if (hasJobs || type.running > 0 || unusedStarts > 0 || now - type.activeAt < VALID) {
        wants.add(new Want(type.name, type.running, hasJobs, unusedStarts));
      }
    }
    if (!wants.isEmpty()) {
      queue.permitsAskedAt = now;
      queue.permitsAwaited = ++lastNumber;
      // The one that does not answer thereby knows what runs, should it have to take over.
      var wanted = new PermitsWanted(queue.name, lastNumber, wants);
      queue.peers.issuers().forEach(issuer -> network.send(issuer, wanted));
    }
  }
}
