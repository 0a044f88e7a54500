package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import io.tidewater.platform.Network;
import io.tidewater.protocol.PolicyInForce;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.DispatchMessage.Permit;
import io.tidewater.protocol.message.DispatchMessage.PermitsGranted;
import io.tidewater.protocol.message.DispatchMessage.PermitsWanted;
import io.tidewater.protocol.message.DispatchMessage.Want;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Divides the limits of a wide queue's types among its dispatchers, given a mandate. */
final class PermitIssuer {
  /** A dispatcher that has been silent this long is taken to be gone, and its jobs with it. */
  private static final long GONE_AFTER = 3 * Nanos.SECOND;

  private static final int SHARE_BYTES = 400;

  /** One dispatcher's part of one type's limits. */
  private static final class Share {
    long number;
    long heardAt;
    int held;
    boolean hasJobs;

    /** When it last got a permit; the one that has waited longest goes first. */
    long grantedAt = Nanos.NEVER;

    boolean refused;
  }

  private static final class Account {
    final Map<Integer, Share> shares = new LinkedHashMap<>();
    final long openedAt;
    double starts = 1;
    long filledAt;

    Account(long now) {
      openedAt = now;
      filledAt = now;
    }
  }

  private final int self;
  private final Network network;
  private final Memory memory;
  private final Catalog catalog;
  private final Mandates mandates;
  private final Map<TypeName, Account> accounts = new LinkedHashMap<>();

  PermitIssuer(int self, Network network, Memory memory, Catalog catalog, Mandates mandates) {
    this.mandates = mandates;
    this.self = self;
    this.network = network;
    this.memory = memory;
    this.catalog = catalog;
  }

  void receive(int from, PermitsWanted wanted, long now) {
    JobQueue queue = catalog.queue(wanted.queue());
    if (queue == null || !queue.peers.issuers().contains(self)) {
      return;
    }
    boolean issues = mandates.mayIssue(queue, now);
    List<Permit> permits = new ArrayList<>();
    for (Want want : wanted.wants()) {
      var name = new TypeName(wanted.queue(), want.type());
      Account account = accounts.computeIfAbsent(name, _ -> new Account(now));
      Share share = shareOf(account, from);
      if (share != null
          && (wanted.number() > share.number || now - share.heardAt > Permits.VALID)) {
        share.number = wanted.number();
        share.heardAt = now;
        share.held = want.running();
        share.hasJobs = want.hasJobs();
        PolicyInForce policy = catalog.policyOf(queue.name, want.type());
        Permit permit = issues ? issue(policy, account, share, want, now) : null;
        if (permit != null) {
          permits.add(permit);
        }
      }
    }
    if (issues) {
      network.send(from, new PermitsGranted(wanted.queue(), wanted.number(), permits));
    }
  }

  void forgetSilent(long now) {
    for (var entries = accounts.entrySet().iterator(); entries.hasNext(); ) {
      Map<Integer, Share> shares = entries.next().getValue().shares;
      int before = shares.size();
      shares.values().removeIf(share -> now - share.heardAt > GONE_AFTER);
      memory.free(Use.WORKERS, (long) SHARE_BYTES * (before - shares.size()));
      if (shares.isEmpty()) {
        entries.remove();
      }
    }
  }

  private @Nullable Share shareOf(Account account, int node) {
    if (!account.shares.containsKey(node) && memory.tryRecord(Use.WORKERS, SHARE_BYTES)) {
      account.shares.put(node, new Share());
    }
    return account.shares.get(node);
  }

  private static @Nullable Permit issue(
      PolicyInForce policy, Account account, Share share, Want want, long now) {
    int wanting = 0;
    int ahead = 0;
    int heldByOthers = 0;
    for (Share other : account.shares.values()) {
      boolean wants = other.hasJobs && now - other.heardAt < Permits.VALID;
      wanting += wants ? 1 : 0;
      if (other != share) {
        heldByOthers += other.held;
        ahead += wants && other.refused && other.grantedAt < share.grantedAt ? 1 : 0;
      }
    }
    int starts = Integer.MAX_VALUE;
    if (policy.ratePerSecond() > 0) {
      double perTerm = policy.ratePerSecond() * Permits.TERM / Nanos.SECOND;
      double accrued = perTerm * (now - account.filledAt) / Permits.TERM;
      account.starts = Math.min(account.starts + accrued + want.unusedStarts(), 1 + 2 * perTerm);
      account.filledAt = now;
      starts =
          (int) Math.min(account.starts - ahead, Math.ceil(2 * perTerm / Math.max(1, wanting)));
    }
    int runningMax = Integer.MAX_VALUE;
    if (policy.concurrency() > 0) {
      int equalShare = Math.ceilDiv(policy.concurrency(), Math.max(1, wanting));
      runningMax = Math.min(equalShare, policy.concurrency() - heldByOthers - ahead);
    }
    // A new account first hears what runs under an earlier issuer's permits, and outlasts them.
    share.refused = starts < 1 || runningMax < 1 || now - account.openedAt < Permits.VALID;
    if (share.refused || !want.hasJobs()) {
      return null;
    }
    share.grantedAt = now;
    share.held = policy.concurrency() > 0 ? Math.max(share.held, runningMax) : share.held;
    account.starts -= policy.ratePerSecond() > 0 ? starts : 0;
    return new Permit(want.type(), runningMax, starts);
  }
}
