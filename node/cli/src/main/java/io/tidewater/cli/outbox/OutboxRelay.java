package io.tidewater.cli.outbox;

import io.tidewater.client.Tidewater;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Makes one job of each committed row. It takes the outbox's lock only while it can reach the
 * cluster, and has a {@link Turn} until it fails or gives way.
 */
public final class OutboxRelay {
  private static final Duration LOCK_POLL = Duration.ofMillis(200);

  /** Long enough for a relay that stands by to take the lock, even one of release 0.5.0. */
  private static final Duration REST = Duration.ofMillis(600);

  /** SQL states of a wrong password, database, right or schema, which no retry mends. */
  private static final Set<String> LASTING_ERRORS = Set.of("28", "3D", "42");

  /** PgBouncer gives all of its refusals this state, so only their words tell them apart. */
  private static final String OF_POOLER = "08P01";

  private static final Pattern LASTING_REFUSAL =
      Pattern.compile(
          "no such (database|user)|authentication failed|unsupported startup parameter"
              + "|statement pooling");

  /** What outlasts a turn. */
  record Parts(
      Tidewater client,
      ClusterContact contact,
      Claims claims,
      HeldQueues held,
      Notes notes,
      AtomicLong relayed) {}

  private final Database database;
  private final Parts parts;
  private volatile boolean isActive;

  /**
   * @param notes takes lines for the operator
   */
  public OutboxRelay(Database database, Tidewater client, Consumer<String> notes) {
    this.database = database;
    parts =
        new Parts(
            client,
            new ClusterContact(client),
            new Claims(),
            new HeldQueues(),
            new Notes(notes),
            new AtomicLong());
  }

  /**
   * Relays until it is interrupted, and may be ended at any point.
   *
   * @throws SQLException if the database turns it away for good
   */
  public void run() throws SQLException, InterruptedException {
    while (true) {
      try (var session = RelaySession.open(database)) {
        Claims.mendTable(session.sql());
        awaitLock(session);
        isActive = true;
        parts.notes().say("Relaying the outbox");
        new Turn(session, parts).run();
        parts.notes().say("Some rows make no progress, so this relay gives way to any other");
      } catch (SQLException e) {
        if (isLasting(e)) {
          throw e;
        }
        parts.notes().warn("PostgreSQL has failed, and is tried again", messageOf(e));
      } finally {
        isActive = false;
      }
      Thread.sleep(REST);
    }
  }

  boolean isActive() {
    return isActive;
  }

  long relayed() {
    return parts.relayed().get();
  }

  private void awaitLock(RelaySession session) throws SQLException, InterruptedException {
    boolean hasTold = false;
    while (true) {
      session.check();
      if (parts.contact().recent() == null) {
        String silence = parts.contact().silence();
        if (silence != null) {
          parts.notes().warn("The cluster is out of reach, so this relay waits", silence);
        }
      } else if (session.tryLock()) {
        return;
      } else if (!hasTold) {
        hasTold = true;
        parts.notes().say("Another relay is at work, so this one stands by");
      }
      Thread.sleep(LOCK_POLL);
    }
  }

  private static boolean isLasting(SQLException e) {
    String state = Objects.requireNonNullElse(e.getSQLState(), "--");
    return LASTING_ERRORS.contains(state.substring(0, 2))
        || state.equals(RelaySession.UNSUITABLE)
        || (state.equals(OF_POOLER) && LASTING_REFUSAL.matcher(messageOf(e)).find());
  }

  private static String messageOf(SQLException e) {
    return String.valueOf(e.getMessage());
  }
}
