package io.tidewater.control;

import io.tidewater.control.StatsTree.Wanted;
import io.tidewater.platform.Platform;
import io.tidewater.protocol.ClusterMap;
import io.tidewater.protocol.ClusterStats;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeList;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.message.ControlReply;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.protocol.message.Link;
import io.tidewater.protocol.message.Refusal;
import io.tidewater.protocol.message.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Answers clients' questions that need nodes' stats. Questions that come together share a
 * gathering.
 */
final class Inquiries {
  private static final int WAITING_MAX = 1_024;

  private record Scope(boolean wholeCluster, Wanted wanted) {}

  private record Question(Consumer<Figures> answer) {}

  private final Platform platform;
  private final MapCache cache;
  private final StatsTree tree;

  /** Has a key while a gathering runs. Later questions wait for the next, so none gets old news. */
  private final Map<Scope, List<Question>> waiting = new HashMap<>();

  Inquiries(Platform platform, MapCache cache, StatsTree tree) {
    this.platform = platform;
    this.cache = cache;
    this.tree = tree;
  }

  void ask(Link client, ControlRequest.GetStats request) {
    Scope all = new Scope(request.wholeCluster(), Wanted.stats(request.withTypes(), ""));
    Consumer<Figures> reply =
        figures ->
            client.send(figures.toReply(request.requestId(), cache.topology(), nodesIn(all)));
    Scope narrow = new Scope(all.wholeCluster(), Wanted.stats(true, request.queue()));
    if (request.queue().equals(TypeList.BY_QUEUE)) {
      ask(narrow, request, client, reply);
      return;
    }
    // Questions about different queues share a gathering, unless it has had to leave types out.
    ask(
        all,
        request,
        client,
        figures -> {
          if (request.queue().isEmpty() || figures.listsEveryType()) {
            reply.accept(figures.within(request.queue()));
          } else {
            ask(narrow, request, client, reply);
          }
        });
  }

  void ask(Link client, ControlRequest.OkToStop request) {
    for (int node : request.nodes()) {
      if (cache.topology().member(node) == null) {
        client.send(Operations.unknownNode(request.requestId(), node));
        return;
      }
    }
    Set<Integer> stopping = new HashSet<>(request.nodes());
    ask(
        new Scope(true, new Wanted(false, "", /* checksDisks= */ true, null)),
        request,
        client,
        figures ->
            client.send(
                new ControlReply.StopVerdict(
                    request.requestId(),
                    new StopCheck(figures, stopping, cache.topology()).objections())));
  }

  private void ask(Scope scope, Request request, Link client, Consumer<Figures> answer) {
    Question question = new Question(answer);
    List<Question> next = waiting.get(scope);
    if (next == null) {
      gather(scope, List.of(question));
    } else if (next.size() < WAITING_MAX) {
      next.add(question);
    } else {
      client.send(new Refusal.Redirect(request.requestId(), 0, cache.version()));
    }
  }

  /** One at a time. */
  void takeCensus(List<TypeName> watched, BiConsumer<ClusterStats, List<Reading>> done) {
    Scope all = new Scope(true, new Wanted(false, "", false, watched));
    Consumer<Figures> answer =
        figures ->
            done.accept(
                figures.toReply(0, cache.topology(), nodesIn(all)).stats(),
                figures.readingsOrNone());
    gather(all, List.of(new Question(answer)));
  }

  private void gather(Scope scope, List<Question> questions) {
    waiting.put(scope, new ArrayList<>());
    Set<Integer> asked = new TreeSet<>(nodesIn(scope));
    asked.removeIf(this::isDown);
    asked.add(platform.self());
    tree.gather(
        List.copyOf(asked),
        scope.wanted(),
        figures -> {
          questions.forEach(question -> question.answer().accept(figures));
          List<Question> next = waiting.remove(scope);
          if (next != null && !next.isEmpty()) {
            gather(scope, next);
          }
        });
  }

  private boolean isDown(int node) {
    ClusterMap.Member member = cache.topology().member(node);
    // The mark is only as fresh as the control group, so a small cluster asks everyone anyway.
    return member != null && member.down() && cache.map().members().size() > StatsTree.FAN_OUT;
  }

  private List<Integer> nodesIn(Scope scope) {
    return scope.wholeCluster()
        ? cache.map().members().stream().map(ClusterMap.Member::id).toList()
        : List.of(platform.self());
  }
}
