package io.tidewater.log.lead.batches;

import io.tidewater.log.batch.BatchMessage;
import io.tidewater.log.batch.BatchMessage.Seen;
import io.tidewater.log.lead.HashRange;
import io.tidewater.log.lead.Proposals;
import io.tidewater.log.store.IdMatches;
import io.tidewater.log.store.Namesakes;
import io.tidewater.log.store.ShardStore;
import io.tidewater.log.store.StoreReads;
import io.tidewater.log.store.entry.JobRef;
import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.finished.Search;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.JobKey;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.batch.BatchHandle;
import io.tidewater.protocol.batch.PartId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Answers roll calls about the parts whose IDs are this shard's. It goes by what is applied, and
 * answers after a commit, so no confirmed change is missing. A part may be in any queue.
 */
final class RollAnswers {
  /** Their askers repeat the rest. */
  private static final int WAITING_MAX = 65_536;

  private static final int PARTS_PER_READ = 4_096;

  /** Memory is searched queue by queue, on the shard's thread. */
  private static final int PROBES_PER_READ = 65_536;

  private record Asker(int node, int shard) {}

  private record Asked(Asker asker, long question, BatchHandle batch, int part) {}

  private final ShardStore store;
  private final StoreReads reads;
  private final Proposals proposals;
  private final HashRange hashRange;
  private final BooleanSupplier isOnlyCopy;
  private final Platform platform;
  private final SequencedSet<Asked> waiting = new LinkedHashSet<>();
  private boolean reading;

  RollAnswers(
      ShardStore store,
      Proposals proposals,
      HashRange hashRange,
      BooleanSupplier isOnlyCopy,
      Platform platform) {
    this.store = store;
    this.proposals = proposals;
    this.hashRange = hashRange;
    this.isOnlyCopy = isOnlyCopy;
    this.platform = platform;
    reads = new StoreReads(store).promptly();
  }

  void receive(int node, BatchMessage.Ask ask) {
    var asker = new Asker(node, ask.from());
    for (BatchMessage.Question question : ask.questions()) {
      for (int i = 0; i < question.parts().length && waiting.size() < WAITING_MAX; i++) {
        waiting.add(
            new Asked(asker, question.number(), question.batch(), (int) question.parts()[i]));
      }
    }
  }

  void flush() {
    if (reading || waiting.isEmpty()) {
      return;
    }
    int count = Math.clamp(PROBES_PER_READ / (1 + store.hot().queues().size()), 1, PARTS_PER_READ);
    Map<BatchHandle, String> handles = new HashMap<>();
    Map<Asked, String> ids = new LinkedHashMap<>();
    while (ids.size() < count && !waiting.isEmpty()) {
      Asked next = waiting.removeFirst();
      ids.put(
          next, PartId.of(handles.computeIfAbsent(next.batch, BatchHandle::toString), next.part));
    }
    reading = true;
    reads.findIdsInEveryQueue(
        ids.values().stream().distinct().toList(),
        Namesakes.Wanted.latest(_ -> false),
        matches -> readStandIns(tracesOf(ids, matches)));
  }

  /** It leaves out a part that is another shard's, or may have a record that a peer will mend. */
  private Map<Asked, PartTraces> tracesOf(Map<Asked, String> ids, IdMatches matches) {
    Map<BatchHandle, LongHashSet> completed = new HashMap<>();
    ids.keySet().forEach(asked -> completed.computeIfAbsent(asked.batch, _ -> new LongHashSet()));
    for (Note.EndsOwed row : store.notes().endsOwed()) {
      for (Note.EndsOwed.Parts each : row.batches()) {
        LongHashSet parts = completed.get(each.batch());
        if (parts != null) {
          LongStream.of(each.parts()).forEach(parts::add);
        }
      }
    }

    Map<Asked, PartTraces> traces = new LinkedHashMap<>();
    ids.forEach((asked, id) -> {
      long hash = JobKey.hashOf(id);
      List<JobRef> damaged = matches.damagedInEveryQueue(id, hash);
      boolean awaitsMend = !damaged.isEmpty() || store.hasHotPlaceholder();
      if (hashRange.serves(hash) && (!awaitsMend || isOnlyCopy.getAsBoolean())) {
        List<JobRef> records =
            Stream.concat(matches.inEveryQueue(id, hash).stream(), damaged.stream()).toList();
        boolean isNoted = Objects.requireNonNull(completed.get(asked.batch)).contains(asked.part);
        traces.put(asked, new PartTraces(id, records, isNoted));
      }
    });
    return traces;
  }

  private void readStandIns(Map<Asked, PartTraces> traces) {
    List<JobRef> unread =
        traces.values().stream().flatMap(PartTraces::unexplained).distinct().toList();
    reads.load(
        unread,
        loaded -> {
          if (!isOnlyCopy.getAsBoolean()) {
            traces
                .values()
                .removeIf(part ->
                    part.unexplained().anyMatch(each -> !loaded.containsKey(each.sequence())));
          }
          traces.values().forEach(part -> part.explainBy(loaded));
          readFinished(traces);
        });
  }

  private void readFinished(Map<Asked, PartTraces> traces) {
    long now = platform.clock().wallMillis();
    List<Search> searches =
        traces.values().stream()
            .filter(PartTraces::showNoEnd)
            .map(part -> new Search(part.id, List.of(), null, Long.MAX_VALUE, now))
            .toList();
    if (searches.isEmpty() || store.finished().nextNumber() == 0) {
      answer(traces, List.of());
    } else {
      store.finished().findEnds(searches, ends -> answer(traces, ends));
    }
  }

  private void answer(Map<Asked, PartTraces> traces, List<JobView> finished) {
    reading = false;
    Map<String, List<JobView>> byId =
        finished.stream().collect(Collectors.groupingBy(view -> view.job().id()));
    Map<Asker, List<Seen>> byAsker = new LinkedHashMap<>();
    traces.forEach((asked, part) ->
        byAsker
            .computeIfAbsent(asked.asker, _ -> new ArrayList<>())
            .add(part.asSeen(asked.question, asked.part, byId.getOrDefault(part.id, List.of()))));
    proposals.afterCommit(() ->
        byAsker.forEach((to, parts) ->
            platform.network().send(to.node, new BatchMessage.Answer(to.shard, parts))));
  }
}
