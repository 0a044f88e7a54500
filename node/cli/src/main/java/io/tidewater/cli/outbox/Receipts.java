package io.tidewater.cli.outbox;

import io.tidewater.client.Tidewater;
import io.tidewater.client.core.ClientCore;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.RowReceipt;
import io.tidewater.protocol.Topology;
import io.tidewater.protocol.wire.Codec;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lists the receipts of rows as it deletes them, and has the cluster release those. Whichever relay
 * works goes on with that list.
 */
final class Receipts {
  private static final Codec<RowReceipt> CODEC = Codec.of(RowReceipt.class);
  private static final Duration RELEASE_GAP = Duration.ofMillis(100);
  private static final int PER_RELEASE_MAX = 20_000;
  private static final int PER_REQUEST_MAX = 2_000;

  /** A row that is still there keeps its receipt. {@code IS TRUE} gets a hash, and not a join. */
  private static final String LIST =
      """
      INSERT INTO tidewater_outbox_receipts (receipts)
      SELECT array_agg(receipt) FROM unnest(?::bytea[]) WITH ORDINALITY AS sent (receipt, rank)
      WHERE receipt <> '' AND (rank IN (SELECT rank::bigint FROM gone)) IS TRUE HAVING count(*) > 0
      """;

  private static final String NEXT =
      """
      WITH head AS (SELECT * FROM tidewater_outbox_receipts WHERE number > ? ORDER BY number LIMIT 200),
      summed AS (SELECT *, sum(cardinality(receipts)) OVER (ORDER BY number) - cardinality(receipts) AS before FROM head)
      SELECT number, receipts FROM summed WHERE before < ? ORDER BY number
      """;

  private record Listed(long number, List<RowReceipt> receipts) {}

  private record Release(long[] numbers, CompletableFuture<Boolean> done) {}

  private final Sql sql;
  private final OutboxTables tables;
  private final Tidewater client;
  private final Pace releases = new Pace();

  /** Only the lock's holder adds to the list, so searches need not visit its deleted rows. */
  private long releasedThrough = Long.MIN_VALUE;

  private @Nullable Release open;

  Receipts(Sql sql, OutboxTables tables, Tidewater client) {
    this.sql = sql;
    this.tables = tables;
    this.client = client;
  }

  private static byte[] encode(@Nullable RowReceipt receipt) {
    return receipt == null ? new byte[0] : CODEC.encode(receipt);
  }

  /** Gives how many of the rows were still there. */
  int settle(List<Sending.Decided> rows) throws SQLException {
    byte[][] receipts = rows.stream().map(row -> encode(row.receipt())).toArray(byte[][]::new);
    return tables.remove(rows, LIST, (Object) receipts);
  }

  /** Goes on without waiting for the cluster. Gives why a release has failed, or null. */
  @Nullable String release() throws SQLException {
    Release last = open;
    if (last != null) {
      if (!last.done().isDone()) {
        return null;
      }
      open = null;
      if (last.done().isCompletedExceptionally()) {
        return ClusterContact.causeOf(last.done().exceptionNow());
      }
      sql.execute("DELETE FROM tidewater_outbox_receipts WHERE number = ANY (?)", last.numbers());
      releasedThrough = last.numbers()[last.numbers().length - 1];
    }
    if (releases.takeTurn(RELEASE_GAP)) {
      begin(sql.list(NEXT, Receipts::listedOf, releasedThrough, PER_RELEASE_MAX));
    }
    return null;
  }

  private void begin(List<Listed> lists) {
    if (!lists.isEmpty()) {
      List<RowReceipt> all =
          lists.stream()
              .flatMap(list -> list.receipts().stream())
              .sorted(Comparator.comparingLong(RowReceipt::jobHash))
              .toList();
      open =
          new Release(
              lists.stream().mapToLong(Listed::number).toArray(),
              client.call(core -> core.topology().thenCompose(map -> releaseAll(core, map, all))));
    }
  }

  private static CompletableFuture<Boolean> releaseAll(
      ClientCore core, Topology topology, List<RowReceipt> receipts) {
    List<CompletableFuture<Boolean>> requests = new ArrayList<>();
    for (List<RowReceipt> ofShard :
        receipts.stream().collect(Collectors.groupingBy(r -> shardOf(r, topology))).values()) {
      for (int from = 0; from < ofShard.size(); from += PER_REQUEST_MAX) {
        int to = Math.min(ofShard.size(), from + PER_REQUEST_MAX);
        requests.add(releaseInTurn(core, ofShard.subList(from, to)));
      }
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> true);
  }

  /** A shard that has been split since releases only the first of them. */
  private static CompletableFuture<Boolean> releaseInTurn(ClientCore core, List<RowReceipt> left) {
    return left.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : core.releaseReceipts(left.getFirst().jobHash(), left)
            .thenCompose(reply -> releaseInTurn(core, left.subList(reply.count(), left.size())));
  }

  private static int shardOf(RowReceipt receipt, Topology topology) {
    ClusterMap.Shard shard = topology.shardOf(receipt.jobHash());
    return shard == null ? 0 : shard.id();
  }

  private static Listed listedOf(ResultSet row) throws SQLException {
    byte[][] encoded = (byte[][]) row.getArray(2).getArray();
    return new Listed(row.getLong(1), Arrays.stream(encoded).map(CODEC::decode).toList());
  }
}
