package io.tidewater.cli.outbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.core.Failure;
import io.tidewater.gateway.json.BadJsonException;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Origin;
import io.tidewater.protocol.RowReceipt;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends some rows, and sorts them by their answers. Of the rows of one order key or ID, a later one
 * must not be saved before an earlier one. With receipts the shard sees to that. Under a claim they
 * go in separate waves.
 */
final class Sending {
  /**
   * A key's further rows are left to the next round, so that other rows get their turn. It must not
   * be lowered while there are {@link Claims}: rows that another relay had sent would get new
   * serials.
   */
  private static final int WAVES_MAX = 32;

  private static final JobReader READER = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of());

  /** Gives what lets a shard tell the copies of a row. */
  interface Origins {
    /** {@code follows} is the identity of the last row with the same order key or ID. */
    Origin of(Row row, long identity, @Nullable Long follows);
  }

  /**
   * A row that is to leave the outbox.
   *
   * @param whyInvalid empty if its job is saved
   * @param receipt null if it was not sent with one
   */
  record Decided(Row row, String whyInvalid, @Nullable RowReceipt receipt) {}

  /**
   * The first row of a queue that must wait.
   *
   * @param isFull whether for room, and not for a right
   */
  record Refused(Row row, String reason, boolean isFull) {}

  /** Jobs with one order key have one hash, as do those with one ID. */
  private record Key(String queue, long hash) {}

  private record Valid(Row row, NewJob job, Key key, Origin origin) {
    Decided decided(String whyInvalid) {
      Origin.Row sent = origin.row();
      return new Decided(
          row,
          whyInvalid,
          sent == null ? null : new RowReceipt(key.queue(), key.hash(), sent.identity()));
    }
  }

  private final List<ArrayDeque<Valid>> waves = new ArrayList<>();
  private final List<Decided> decided = new ArrayList<>();
  private final Map<String, Refused> refusalsByQueue = new HashMap<>();
  private final Set<Key> refusedKeys = new HashSet<>();
  private final Map<Key, Long> lastIdentities = new HashMap<>();
  private long slowestNanos;

  Sending(List<Row> rows, Origins origins) {
    Map<Key, Integer> countsByKey = new HashMap<>();
    for (Row row : rows) {
      Valid valid = read(row, origins);
      if (valid != null) {
        int wave =
            valid.origin().row() != null ? 0 : countsByKey.merge(valid.key(), 1, Integer::sum) - 1;
        if (wave == waves.size() && wave < WAVES_MAX) {
          waves.add(new ArrayDeque<>());
        }
        if (wave < waves.size()) {
          waves.get(wave).add(valid);
        }
      }
    }
  }

  /**
   * Sends the rows that have no answer yet, about so many bytes at a time. It stops once some row's
   * fate is unknown, and gives why. Null if all have their answers.
   */
  @Nullable String send(Tidewater client, RelaySession session, int bytesMax)
      throws SQLException, InterruptedException {
    for (ArrayDeque<Valid> wave : waves) {
      wave.removeIf(row -> refusedKeys.contains(row.key()));
      while (!wave.isEmpty()) {
        List<Valid> rows = new ArrayList<>();
        for (long bytes = 0; bytes < bytesMax && !wave.isEmpty(); ) {
          rows.add(wave.remove());
          bytes += rows.getLast().row().bytes();
        }
        long began = System.nanoTime();
        List<Receipt> answers =
            session.await(
                client.passOn(
                    rows.stream().map(Valid::job).toList(),
                    rows.stream().map(Valid::origin).toList()));
        slowestNanos = Math.max(slowestNanos, System.nanoTime() - began);
        String doubt = null;
        Set<Key> doubted = new HashSet<>();
        for (int i = 0; i < rows.size(); i++) {
          Key key = rows.get(i).key();
          // A row behind one that stays must not be taken for the first of its queue to wait.
          if (doubted.contains(key) || refusedKeys.contains(key)) {
            continue;
          }
          if (!take(rows.get(i), answers.get(i))) {
            doubted.add(key);
            wave.add(rows.get(i));
            doubt = answers.get(i).message();
          }
        }
        if (doubt != null) {
          return doubt;
        }
      }
    }
    return null;
  }

  /** In order of place. */
  List<Decided> decided() {
    decided.sort(Comparator.comparingLong(each -> each.row().place()));
    return decided;
  }

  Collection<Refused> refusals() {
    return refusalsByQueue.values();
  }

  /** The longest that it has waited for answers. */
  long slowestNanos() {
    return slowestNanos;
  }

  /** False if the answer decides nothing. */
  private boolean take(Valid valid, Receipt answer) {
    String refusal = answer.status() == Receipt.Status.NOT_SAVED ? answer.code() : "";
    switch (refusal) {
      case Failure.INVALID -> decided.add(valid.decided(reasonOf(answer.message())));
      case Failure.QUOTA_EXHAUSTED, Failure.FORBIDDEN -> {
        refusedKeys.add(valid.key());
        refusalsByQueue.merge(
            valid.row().queue(),
            new Refused(valid.row(), answer.message(), refusal.equals(Failure.QUOTA_EXHAUSTED)),
            (one, other) -> one.row().place() < other.row().place() ? one : other);
      }
      default -> {
        return answer.isSaved() && decided.add(valid.decided(""));
      }
    }
    return true;
  }

  /** Null if the row is set aside. */
  private @Nullable Valid read(Row row, Origins origins) {
    String problem = "a job must be at most " + Row.BYTES_MAX + " bytes as JSON";
    byte[] json = row.json();
    try {
      if (json != null) {
        JobReader.Item item = READER.read(json);
        problem = item.problem();
        if (problem == null) {
          return validOf(row, json, item.job(), origins);
        }
      }
    } catch (BadJsonException e) {
      problem = e.getMessage();
    }
    decided.add(new Decided(row, reasonOf(problem), null));
    return null;
  }

  /** A row that was inserted with no ID gets the same one at each try, and so the same shard. */
  private Valid validOf(Row row, byte[] json, NewJob given, Origins origins) {
    boolean isUnnamed = OrderedId.isUnnamed(given.id());
    long identity = identityOf(row, isUnnamed ? json : given.id().getBytes(UTF_8));
    NewJob job =
        isUnnamed
            ? given.withId(
                OrderedId.whole(OrderedId.keyOf(given.id()), HexFormat.of().toHexDigits(identity)))
            : given;
    var key = new Key(job.queue(), JobKey.hashOf(job.id()));
    return new Valid(row, job, key, origins.of(row, identity, lastIdentities.put(key, identity)));
  }

  /** Every relay must get the same, so this is part of the stored format. */
  private static long identityOf(Row row, byte[] name) {
    byte[] all =
        ByteBuffer.allocate(2 * Long.BYTES + name.length)
            .putLong(row.place())
            .putLong(row.addedAtMicros())
            .put(name)
            .array();
    return JobKey.hashOf(all, 0, all.length);
  }

  /** An empty one would pass for a save. */
  private static String reasonOf(@Nullable String problem) {
    return problem == null || problem.isEmpty() ? "it is invalid" : problem;
  }
}
