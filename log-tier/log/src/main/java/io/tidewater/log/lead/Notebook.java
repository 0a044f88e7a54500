package io.tidewater.log.lead;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.resend.Notes;
import java.util.function.Supplier;

/** A leader's {@link Note}s, which it logs in the cluster's format. */
record Notebook(Proposals proposals, Supplier<Policies> policies) {
  /** As the decisions so far leave them. */
  Notes read() {
    return proposals.notes();
  }

  /** It commits with the change before it. */
  void write(Note note) {
    if (policies.get().topology().map().hasFormat(5)) {
      proposals.note(note);
    } else if (!(note instanceof Note.BulkCall call && call.latestTry() == 0 && call.jobs() == 0)) {
      // A mark has no place for a bulk call's end, and would only take a sender's room.
      proposals.mark(read().formatFour().markFor(note));
    }
  }
}
