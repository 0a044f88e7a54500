package io.tidewater.control;

import static io.tidewater.protocol.History.SAMPLE_MILLIS;

import io.tidewater.control.ControlMessage.Recall;
import io.tidewater.control.ControlMessage.Recalled;
import io.tidewater.control.history.EarlierCauses;
import io.tidewater.control.history.Histories;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Keeps the history going. The control group's nodes are its <em>keepers</em>, but need no leader
 * or majority for that: in each span they take turns to ask the others for news, and the first that
 * finds no sample takes it. Any node asks them likewise before it answers a client.
 */
final class Historian {
  private static final long TURN_MILLIS = 1_800;
  private static final long PATIENCE_MILLIS = 500;
  private static final int WAITING_MAX = 1_024;

  private final Platform platform;
  private final MapCache cache;
  private final Inquiries inquiries;
  private final HistoryCopy copy;
  private final long startedAtMillis;

  /** By keeper, the time of the last sample that it has sent. */
  private final Map<Integer, Long> heardThroughMillis = new HashMap<>();

  private final Set<Integer> awaited = new HashSet<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private long askedAtMillis;
  private long lastSpan;
  private boolean sampling;

  /** Blocking. */
  Historian(Platform platform, MapCache cache, Inquiries inquiries) {
    this.platform = platform;
    this.cache = cache;
    this.inquiries = inquiries;
    copy = new HistoryCopy(platform);
    startedAtMillis = platform.clock().monotonicMillis();
  }

  /** This node's own figures, with the causes that its restart made its dispatcher forget. */
  Figures recallCauses(Figures own) {
    if (own.causes().noneMatch(EarlierCauses::mayHideOne)) {
      return own;
    }
    long now = platform.clock().monotonicMillis();
    if (now - askedAtMillis > SAMPLE_MILLIS && waiting.isEmpty()) {
      // Only a keeper's copy is brought up to date unasked.
      afterNews(() -> {});
    }
    if (heardThroughMillis.isEmpty() && !cache.map().controlNodes().contains(platform.self())) {
      return own.withCauses(
          (_, cause, _) -> EarlierCauses.mayHideOne(cause) ? Cause.UNKNOWN : cause);
    }
    var earlier =
        new EarlierCauses(copy.history(), now - startedAtMillis, platform.clock().wallMillis());
    return own.withCauses(earlier::correct);
  }

  void ask(Link client, ControlRequest.GetHistory request) {
    long id = request.requestId();
    if (waiting.size() >= WAITING_MAX) {
      client.send(new Refusal.Redirect(id, 0, cache.version()));
    } else {
      afterNews(() ->
          client.send(
              mayBeBehind()
                  ? new Refusal.Redirect(id, 0, cache.version())
                  : new ControlReply.Past(
                      id, copy.history().after(request.afterMillis()).partialIf(!hasAllNews()))));
    }
  }

  /** A live keeper soon takes a sample itself, so a dead one holds up no answer for long. */
  private boolean mayBeBehind() {
    long ageMillis = platform.clock().wallMillis() - copy.history().endMillis();
    return ageMillis > 2 * SAMPLE_MILLIS && !hasAllNews();
  }

  private boolean hasAllNews() {
    return awaited.isEmpty() && copy.isSettled();
  }

  void receive(int from, Recall request) {
    platform
        .network()
        .send(
            from, new Recalled(request.afterMillis(), copy.history().after(request.afterMillis())));
  }

  void receive(int from, Recalled news) {
    long knownMillis = heardThroughMillis.getOrDefault(from, 0L);
    // The answer to this node's last life may leave a gap.
    if (news.afterMillis() <= knownMillis && copy.add(news.history())) {
      long throughMillis = Math.min(news.history().endMillis(), platform.clock().wallMillis());
      heardThroughMillis.put(from, Math.max(knownMillis, throughMillis));
      awaited.remove(from);
    }
  }

  void tick() {
    takeTurn();
    if (!waiting.isEmpty()
        && (hasAllNews()
            || platform.clock().monotonicMillis() - askedAtMillis >= PATIENCE_MILLIS)) {
      List<Runnable> due = List.copyOf(waiting);
      waiting.clear();
      due.forEach(Runnable::run);
    }
  }

  private void takeTurn() {
    int rank = cache.map().controlNodes().indexOf(platform.self());
    long span = (platform.clock().wallMillis() - rank * TURN_MILLIS) / SAMPLE_MILLIS;
    // A node that has only just started would find its peers silent.
    boolean isDue = span != lastSpan && lastSpan != 0;
    lastSpan = span;
    if (isDue && rank >= 0 && !cache.isOutdated()) {
      afterNews(this::sampleIfMissing);
    }
  }

  private void afterNews(Runnable action) {
    if (waiting.isEmpty()) {
      List<Integer> keepers = cache.map().controlNodes();
      askedAtMillis = platform.clock().monotonicMillis();
      heardThroughMillis.keySet().retainAll(keepers);
      awaited.clear();
      for (int keeper : keepers) {
        if (keeper != platform.self()) {
          awaited.add(keeper);
          platform.network().send(keeper, new Recall(heardThroughMillis.getOrDefault(keeper, 0L)));
        }
      }
    }
    waiting.add(action);
  }

  private void sampleIfMissing() {
    long nowMillis = platform.clock().wallMillis();
    if (sampling || copy.history().endMillis() / SAMPLE_MILLIS == nowMillis / SAMPLE_MILLIS) {
      return;
    }
    sampling = true;
    List<TypeName> watched = Histories.watched(copy.history());
    inquiries.takeCensus(
        watched,
        (stats, readings) -> {
          sampling = false;
          copy.add(Histories.of(nowMillis, stats, readings, watched, cache.topology()));
        });
  }
}
