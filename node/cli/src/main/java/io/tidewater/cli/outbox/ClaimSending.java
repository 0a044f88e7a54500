package io.tidewater.cli.outbox;

import io.tidewater.cli.outbox.OutboxTables.Claim;
import io.tidewater.cli.outbox.OutboxTables.Row;
import io.tidewater.client.Receipt;
import io.tidewater.client.Tidewater;
import io.tidewater.client.core.Failure;
import io.tidewater.gateway.json.BadJsonException;
import io.tidewater.gateway.json.JobReader;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Origin;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One try at sending a claim's rows. Shards give a repeated serial its first answer, so any relay's
 * later try sends the same rows and ends alike.
 *
 * <p>Rows of one order key or ID go in separate waves, as a later one must not be saved if an
 * earlier one is refused for lack of room.
 */
final class ClaimSending {
  /**
   * A key's further rows are left to the next claim, so that other rows get their turn. It must
   * never be lowered: rows that an older relay had sent would get new serials.
   */
  private static final int WAVES_MAX = 32;

  private static final JobReader READER = new JobReader(JobReader.DEFAULT_QUEUE, null, Map.of());

  /** Jobs with one order key have one hash, as do those with one ID. */
  private record Key(String queue, long hash) {}

  private record Valid(Row row, NewJob job, Key key) {}

  private final Claim claim;
  private final List<List<Valid>> waves = new ArrayList<>();
  private final List<Long> saved = new ArrayList<>();
  private final Map<Long, String> reasonsByPlace = new LinkedHashMap<>();
  private final Map<String, String> refusalsByQueue = new HashMap<>();
  private final Set<Key> refusedKeys = new HashSet<>();

  ClaimSending(Claim claim, List<Row> rows) {
    this.claim = claim;
    Map<Key, Integer> countsByKey = new HashMap<>();
    for (Row row : rows) {
      NewJob job = read(row);
      if (job != null) {
        var key = new Key(job.queue(), JobKey.hashOf(job.id()));
        int wave = countsByKey.merge(key, 1, Integer::sum) - 1;
        if (wave == waves.size() && wave < WAVES_MAX) {
          waves.add(new ArrayList<>());
        }
        if (wave < waves.size()) {
          waves.get(wave).add(new Valid(row, job, key));
        }
      }
    }
  }

  /** Gives why some row's fate is unknown, or null if the claim may be settled. */
  @Nullable String send(Tidewater client, OutboxTables tables) throws SQLException {
    for (int i = 0; i < waves.size(); i++) {
      if (i > 0) {
        tables.keepLock();
      }
      List<Valid> rows =
          waves.get(i).stream().filter(row -> !refusedKeys.contains(row.key())).toList();
      List<Receipt> receipts =
          client
              .passOn(
                  rows.stream().map(Valid::job).toList(),
                  rows.stream().map(this::originOf).toList())
              .join();
      for (int j = 0; j < rows.size(); j++) {
        if (!take(rows.get(j), receipts.get(j))) {
          return receipts.get(j).message();
        }
      }
    }
    return null;
  }

  List<Long> saved() {
    return saved;
  }

  /** Of the invalid rows. */
  Map<Long, String> reasonsByPlace() {
    return reasonsByPlace;
  }

  /** Of the queues whose rows must wait. */
  Map<String, String> refusalsByQueue() {
    return refusalsByQueue;
  }

  /** A sender with jobs in doubt always gets a mark, however many clients the shard has. */
  private Origin originOf(Valid valid) {
    return new Origin(
        claim.sender(), claim.firstSerial(), valid.row().serial(), Origin.Doubt.OTHER_JOBS);
  }

  /** False if the receipt decides nothing. */
  private boolean take(Valid valid, Receipt receipt) {
    String refusal = receipt.status() == Receipt.Status.NOT_SAVED ? receipt.code() : "";
    switch (refusal) {
      case Failure.INVALID -> setAside(valid.row(), receipt.message());
      case Failure.QUOTA_EXHAUSTED, Failure.FORBIDDEN -> {
        refusedKeys.add(valid.key());
        refusalsByQueue.put(valid.key().queue(), receipt.message());
      }
      default -> {
        return receipt.isSaved() && saved.add(valid.row().place());
      }
    }
    return true;
  }

  /** Null if the row is set aside. */
  private @Nullable NewJob read(Row row) {
    String problem = "a job must be at most " + OutboxTables.ROW_BYTES_MAX + " bytes as JSON";
    try {
      if (row.json() != null) {
        JobReader.Item item = READER.read(row.json());
        problem = item.problem();
        if (problem == null) {
          return item.job();
        }
      }
    } catch (BadJsonException e) {
      problem = String.valueOf(e.getMessage());
    }
    setAside(row, problem);
    return null;
  }

  private void setAside(Row row, String reason) {
    reasonsByPlace.put(row.place(), reason);
  }
}
