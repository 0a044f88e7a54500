package io.tidewater.log.lead.expiry;

import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.IdHolders;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.lead.expiry.DeadLetterDeadlines.Stretch;
import io.tidewater.log.lead.stats.Counters;
import io.tidewater.log.store.Sequences;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.ScopedId;
import io.tidewater.protocol.Clock;
import io.tidewater.protocol.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Deletes the dead letters that are past {@code keep_dead_ms}, as an operator would. */
public final class DeadLetterAging {
  private static final int LETTERS_PER_STRETCH = 1_024;
  private static final int LOADED_BYTES_MAX = 4 << 20;

  /** A stretch is read whole, so it is not read for each of its letters in turn. */
  private static final long REVISIT_MILLIS = 500;

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final IdHolders idHolders;
  private final Counters counters;
  private final DeadLetterDeadlines deadlines;
  private final Clock clock;
  private boolean busy;

  public DeadLetterAging(
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      IdHolders idHolders,
      Counters counters,
      DeadLetterDeadlines deadlines,
      Clock clock) {
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.idHolders = idHolders;
    this.counters = counters;
    this.deadlines = deadlines;
    this.clock = clock;
    reads = new StoreReads(store);
  }

  public void tick() {
    Stretch due =
        busy || !proposals.hasRoomForJobs() ? null : deadlines.takeDue(clock.wallMillis());
    if (due != null) {
      busy = true;
      // The deadline that was just forgotten may be that of a death that is yet to be applied.
      proposals.afterCommit(() -> read(due));
    }
  }

  private void read(Stretch stretch) {
    long[] letters =
        new Sequences(store)
            .list(Sequences.Kind.DEAD, stretch.from(), stretch.to(), LETTERS_PER_STRETCH);
    if (letters.length == 0) {
      deadlines.drop(stretch);
    } else if (letters.length == LETTERS_PER_STRETCH
        && letters[letters.length - 1] + 1 < stretch.to()) {
      deadlines.splitAt(letters[letters.length - 1] + 1, clock.wallMillis());
    }
    reads.find(letters, found -> examine(found.values()));
  }

  private void examine(Collection<JobRef> letters) {
    List<JobRef> toLoad = new ArrayList<>();
    long bytes = 0;
    for (JobRef applied : letters) {
      JobRef letter = proposals.current(applied);
      if (letter == null || !isOverdue(letter)) {
        continue;
      }
      if (!idHolders.deletionNeedsId(letter)) {
        idHolders.delete(letter);
        count(letter);
        // So that its stretch is dropped, if that is now empty.
        revisit(letter, 0);
      } else if (bytes < LOADED_BYTES_MAX) {
        bytes += letter.length();
        toLoad.add(applied);
      } else {
        deadlines.note(letter.sequence(), clock.wallMillis());
      }
    }

    reads.load(
        toLoad,
        loaded -> {
          Map<Long, ScopedId> ids = new TreeMap<>();
          loaded.forEach((sequence, job) -> ids.put(sequence, ScopedId.of(job.queue(), job.id())));
          toLoad.forEach(letter -> revisit(letter, 0));
          deleteHolding(ids, loaded);
        });
  }

  private void deleteHolding(Map<Long, ScopedId> ids, Map<Long, Job> loaded) {
    reads.findIds(
        ids.values().stream().distinct().toList(),
        proposals.latestLetters().and(ids::containsKey),
        found -> {
          ids.forEach((sequence, id) -> {
            List<JobRef> sameId = proposals.withId(id, found.withUnreadable(id));
            for (JobRef letter : sameId) {
              if (letter.sequence() == sequence && isOverdue(letter)) {
                idHolders.delete(letter, Objects.requireNonNull(loaded.get(sequence)), sameId);
                count(letter);
              }
            }
          });
          busy = false;
        });
  }

  /** One that cannot go yet is noted for later. */
  private boolean isOverdue(JobRef letter) {
    long deadline = deadlines.of(letter);
    boolean goes = deadline <= clock.wallMillis() && hashRange.serves(letter.hash());
    if (!goes) {
      revisit(letter, deadline);
    }
    return goes;
  }

  private void revisit(JobRef letter, long atMillis) {
    deadlines.note(letter.sequence(), Math.max(atMillis, clock.wallMillis() + REVISIT_MILLIS));
  }

  private void count(JobRef letter) {
    counters.of(letter.name()).countAgedOut();
  }
}
