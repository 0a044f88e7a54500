package io.tidewater.cli.outbox;

import io.tidewater.cli.outbox.OutboxTables.Claim;
import io.tidewater.client.Tidewater;
import io.tidewater.protocol.Origin;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Makes one job of each committed row. It numbers some rows in a claim, commits that, sends them
 * and deletes them. After any fault, whichever relay has the lock sends the open claim again under
 * the same numbers, which shards remember. journal/outbox.md has the reasons.
 */
public final class OutboxRelay {
  /** It polls because NOTIFY makes the application's commits take turns at one lock. */
  private static final Duration POLL = Duration.ofMillis(10);

  private static final Duration RETRY = Duration.ofMillis(500);
  private static final Duration QUEUE_HOLD = Duration.ofSeconds(1);
  private static final Duration WARNING_GAP = Duration.ofSeconds(30);

  /** SQL states of a wrong password, database, right or schema, which no retry mends. */
  private static final Set<String> LASTING_ERRORS = Set.of("28", "3D", "42");

  private final Database database;
  private final Tidewater client;
  private final Consumer<String> notes;

  /** New for each process, so no serial is used twice even if the database goes back in time. */
  private final long sender = Origin.lastingSender(new SecureRandom().nextLong());

  private final Map<String, Long> heldUntilNanosByQueue = new HashMap<>();
  private final AtomicLong relayed = new AtomicLong();
  private long nextSerial = 1;
  private long warnAtNanos = System.nanoTime();
  private volatile boolean isActive;

  /**
   * @param notes takes lines for the operator
   */
  public OutboxRelay(Database database, Tidewater client, Consumer<String> notes) {
    this.notes = notes;
    this.database = database;
    this.client = client;
  }

  /**
   * Relays until it is interrupted, and may be ended at any point.
   *
   * @throws SQLException if the database turns it away for good
   */
  public void run() throws SQLException, InterruptedException {
    while (true) {
      try (var tables = new OutboxTables(database)) {
        tables.prepareToRelay();
        awaitLock(tables);
        relay(tables);
      } catch (SQLException e) {
        if (LASTING_ERRORS.contains(
            Objects.requireNonNullElse(e.getSQLState(), "--").substring(0, 2))) {
          throw e;
        }
        warn("PostgreSQL has failed, and is tried again: " + e.getMessage());
      } finally {
        isActive = false;
      }
      Thread.sleep(RETRY);
    }
  }

  boolean isActive() {
    return isActive;
  }

  long relayed() {
    return relayed.get();
  }

  private void awaitLock(OutboxTables tables) throws SQLException, InterruptedException {
    for (int tries = 0; !tables.tryLock(); tries++) {
      if (tries == 0) {
        notes.accept("Another relay is at work, so this one stands by");
      }
      Thread.sleep(RETRY);
    }
    isActive = true;
    notes.accept("Relaying the outbox");
  }

  private void relay(OutboxTables tables) throws SQLException, InterruptedException {
    Claim open = tables.openClaim();
    if (open != null) {
      settle(tables, open);
    }
    while (!Thread.interrupted()) {
      long began = System.nanoTime();
      heldUntilNanosByQueue.values().removeIf(until -> until - began < 0);
      long firstSerial = nextSerial;
      // A claim whose reply is lost may have been committed.
      nextSerial += OutboxTables.serialsPerClaim();
      Claim claim = tables.claim(sender, firstSerial, heldUntilNanosByQueue.keySet());
      nextSerial = firstSerial + (claim == null ? 0 : claim.places().length);
      if (claim != null) {
        settle(tables, claim);
      } else {
        // A search that passes many held rows must not take up the database's time.
        long searchNanos = Math.min(System.nanoTime() - began, RETRY.toNanos());
        Thread.sleep(Duration.ofNanos(Math.max(POLL.toNanos(), 2 * searchNanos)));
      }
    }
    throw new InterruptedException();
  }

  private void settle(OutboxTables tables, Claim claim) throws SQLException, InterruptedException {
    while (true) {
      var sending = new ClaimSending(claim, tables.rowsOf(claim));
      String trouble = sending.send(client, tables);
      if (trouble == null) {
        tables.settle(sending.saved(), sending.reasonsByPlace());
        note(sending);
        return;
      }
      warn("The cluster has not confirmed some rows, which are sent again: " + trouble);
      Thread.sleep(RETRY);
    }
  }

  private void note(ClaimSending sending) {
    relayed.addAndGet(sending.saved().size());
    if (!sending.reasonsByPlace().isEmpty()) {
      warn("Invalid rows were moved to the table tidewater_outbox_invalid");
    }
    sending
        .refusalsByQueue()
        .forEach((queue, refusal) -> {
          heldUntilNanosByQueue.put(queue, System.nanoTime() + QUEUE_HOLD.toNanos());
          warn("The rows of a queue wait: " + refusal);
        });
  }

  private void warn(String text) {
    if (System.nanoTime() - warnAtNanos >= 0) {
      warnAtNanos = System.nanoTime() + WARNING_GAP.toNanos();
      notes.accept(text);
    }
  }
}
