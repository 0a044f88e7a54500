package io.tidewater.cli;

import io.tidewater.client.Admin;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobPage;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Selection;
import io.tidewater.protocol.batch.Batch;
import io.tidewater.protocol.batch.BatchHandle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the batches within a batch. A part's ID names only its own, so no shard can tell. */
final class BatchTree {
  private static final int JOBS_PER_PAGE = 1_000;

  private interface Listing {
    JobPage page(Selection selection, int limit, @Nullable String cursor);
  }

  private BatchTree() {}

  /** The selection for its batch and for each within that, the innermost first. */
  static List<Selection> withInnerBatches(Admin admin, Selection selection) {
    BatchHandle root = selection.batch();
    if (root == null) {
      return List.of(selection);
    }
    var all = new Selection(selection.queue(), "", 0, Long.MAX_VALUE, List.of());
    List<BatchHandle> batches = new ArrayList<>(List.of(root));
    for (int i = 0; i < batches.size(); i++) {
      Selection parts = all.ofBatch(batches.get(i));
      Set<BatchHandle> inner = new LinkedHashSet<>();
      // One that dies meanwhile goes from the first listing to the second.
      addOwnBatches(admin::listWaiting, parts, inner);
      addOwnBatches(admin::listDead, parts, inner);
      batches.addAll(inner);
    }
    return batches.reversed().stream().map(selection::ofBatch).toList();
  }

  private static void addOwnBatches(Listing listing, Selection parts, Set<BatchHandle> found) {
    String cursor = null;
    do {
      JobPage page = listing.page(parts, JOBS_PER_PAGE, cursor);
      for (JobView part : page.jobs()) {
        Batch own = part.job().batch();
        if (own != null && own.progress().completed() != own.progress().parts()) {
          found.add(own.handle(part.job().queue(), JobKey.hashOf(part.job().id())));
        }
      }
      cursor = page.cursor();
    } while (cursor != null);
  }
}
