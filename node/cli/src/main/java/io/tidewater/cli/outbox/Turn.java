package io.tidewater.cli.outbox;

import io.tidewater.cli.outbox.Claims.Claim;
import io.tidewater.cli.outbox.Sending.Decided;
import io.tidewater.cli.outbox.Sending.Refused;
import io.tidewater.protocol.Origin;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A relay's work while it has the lock: rounds that each read some rows, send them and delete them.
 * It goes by {@link Claims} until the cluster and the tables allow {@link Receipts}.
 */
final class Turn {
  /** It polls because NOTIFY makes the application's commits take turns at one lock. */
  private static final Duration POLL = Duration.ofMillis(10);

  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration REVIEW_GAP = Duration.ofSeconds(1);

  /** After trouble for so long, another relay gets to try. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** A claim whose rows do not all have their answers. */
  private record Claimed(Claim claim, Sending sending) {}

  private final RelaySession session;
  private final OutboxRelay.Parts relay;
  private final OutboxTables tables;
  private final RoundSize size = new RoundSize();
  private final Pace reviews = new Pace();
  private final long beganAtNanos = System.nanoTime();
  private long untroubledAtNanos = beganAtNanos;
  private @Nullable Claimed claimed;
  private @Nullable Receipts receipts;
  private boolean areClaimsOver;

  /** The end of one round. */
  private record Round(boolean wasIdle, Collection<Refused> refusals, boolean isTroubled) {
    static final Round IDLE = new Round(true, List.of(), false);
    static final Round TROUBLED = new Round(false, List.of(), true);
  }

  Turn(RelaySession session, OutboxRelay.Parts relay) {
    this.session = session;
    this.relay = relay;
    tables = new OutboxTables(session);
  }

  /** Returns once this relay should give way. */
  void run() throws SQLException, InterruptedException {
    areClaimsOver = Claims.areOver(session.sql());
    Claim unsettled = Claims.unsettled(session.sql());
    claimed = unsettled == null ? null : claimedOf(unsettled);
    while (!Thread.interrupted()) {
      long began = System.nanoTime();
      Round round = nextRound();
      if (round.isTroubled()) {
        Thread.sleep(RETRY);
      } else if (round.wasIdle()) {
        // A search that passes many held rows must not take up the database's time.
        long searchNanos = Math.min(System.nanoTime() - began, RETRY.toNanos());
        Thread.sleep(Duration.ofNanos(Math.max(POLL.toNanos(), 2 * searchNanos)));
      }
      long now = System.nanoTime();
      relay.held().endRound(now - began, round.refusals());
      untroubledAtNanos = round.isTroubled() ? untroubledAtNanos : now;
      // Another relay's token may have the right that this one's lacks.
      boolean lacksRight = round.refusals().stream().anyMatch(refused -> !refused.isFull());
      if (now - (lacksRight ? beganAtNanos : untroubledAtNanos) > PATIENCE_NANOS) {
        return;
      }
    }
    throw new InterruptedException();
  }

  private Round nextRound() throws SQLException, InterruptedException {
    ClusterContact.Answer answer = relay.contact().recent();
    if (answer == null) {
      session.check();
      String silence = relay.contact().silence();
      return silence == null ? Round.TROUBLED : troubled("The cluster is out of reach", silence);
    }
    Long clusterMillis = answer.clusterMillis();
    if (reviews.takeTurn(REVIEW_GAP)) {
      session.check();
      if (receipts == null && claimed == null && clusterMillis != null) {
        tryToBeginReceipts();
      }
    }
    if (receipts != null && clusterMillis != null) {
      return roundByReceipts(receipts, clusterMillis);
    }
    if (areClaimsOver && claimed == null) {
      return troubled(
          "This outbox uses receipts, so its rows wait",
          clusterMillis == null
              ? "the cluster is not at format 8"
              : "this role cannot use the table tidewater_outbox_receipts");
    }
    return roundByClaim();
  }

  private void tryToBeginReceipts() throws SQLException {
    if (Schema.allowsReceipts(session.sql())) {
      Claims.end(session.sql());
      areClaimsOver = true;
      receipts = new Receipts(session.sql(), tables, relay.client());
    } else {
      relay
          .notes()
          .warn(
              "This outbox does not use receipts yet",
              "run `tidewater outbox init`, and give this role its rights on the new table");
    }
  }

  /**
   * @param clusterMillis from before the rows are read
   */
  private Round roundByReceipts(Receipts list, long clusterMillis)
      throws SQLException, InterruptedException {
    String failure = list.release();
    if (failure != null) {
      relay.notes().warn("The receipts of deleted rows are not yet released", failure);
    }
    long began = System.nanoTime();
    List<Row> rows = nextRows(/* withJobs= */ true);
    if (rows.isEmpty()) {
      return Round.IDLE;
    }
    long readNanos = System.nanoTime() - began;
    var sending =
        new Sending(rows, (_, identity, follows) -> Origin.ofRow(identity, clusterMillis, follows));
    String doubt = sending.send(relay.client(), session, size.bytes());
    size.follow(bytesOf(rows), Math.max(readNanos, sending.slowestNanos()));
    return end(sending, sending.decided().isEmpty() ? 0 : list.settle(sending.decided()), doubt);
  }

  private Round roundByClaim() throws SQLException, InterruptedException {
    Claimed open = claimed;
    long bytes = 0;
    if (open == null) {
      List<Row> rows = nextRows(/* withJobs= */ false);
      if (rows.isEmpty()) {
        return Round.IDLE;
      }
      bytes = bytesOf(rows);
      open = claimedOf(relay.claims().open(session.sql(), rows));
      claimed = open;
    }
    Sending sending = open.sending();
    String doubt = sending.send(relay.client(), session, size.bytes());
    size.follow(bytes, sending.slowestNanos());
    if (doubt != null) {
      return unconfirmed(doubt);
    }
    claimed = null;
    return end(sending, open.claim().settle(tables, sending.decided()), null);
  }

  /** Only rows that are read under the claim are known not to have been settled by another. */
  private Claimed claimedOf(Claim claim) throws SQLException {
    return new Claimed(claim, new Sending(claim.read(tables), (row, _, _) -> claim.originOf(row)));
  }

  private List<Row> nextRows(boolean withJobs) throws SQLException {
    long[] retried = relay.held().takeDue(size.bytes());
    return retried.length > 0
        ? tables.at(retried)
        : tables.first(relay.held().names(), size.bytes(), withJobs);
  }

  private Round end(Sending sending, int deleted, @Nullable String doubt) {
    List<Decided> decided = sending.decided();
    long saved = decided.stream().filter(row -> row.whyInvalid().isEmpty()).count();
    relay.relayed().addAndGet(Math.min(saved, deleted));
    if (saved < decided.size()) {
      relay.notes().warn("Invalid rows were set aside", "see the table tidewater_outbox_invalid");
    }
    for (Refused refused : sending.refusals()) {
      relay.notes().warn("The rows of a queue wait", refused.reason());
    }
    Round trouble = doubt != null ? unconfirmed(doubt) : null;
    if (deleted == 0 && !decided.isEmpty()) {
      trouble =
          troubled(
              "No saved row could be deleted",
              "they had gone, or a rule, trigger or policy on tidewater_outbox keeps them");
    }
    return new Round(false, sending.refusals(), trouble != null);
  }

  private Round unconfirmed(String doubt) {
    return troubled("The cluster has not confirmed some rows, which are sent again", doubt);
  }

  private Round troubled(String trouble, String cause) {
    relay.notes().warn(trouble, cause);
    return Round.TROUBLED;
  }

  private static long bytesOf(List<Row> rows) {
    return rows.stream().mapToLong(Row::bytes).sum();
  }
}
