package io.tidewater.dispatch.worker;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.lease.Inheritance;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.state.Adoptions;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.WorkerView.Running;
import io.tidewater.protocol.message.RelayMessage.ForeignLeases;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest.ListWorkers;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One page of the workers that wait here, or hold a lease from here or from a dispatcher that is
 * gone.
 */
final class WorkerList {
  private static final int LIMIT_MAX = 2_000;

  private final ListWorkers request;
  private final TreeMap<Long, WorkerView> page = new TreeMap<>();

  private WorkerList(ListWorkers request) {
    this.request = request;
  }

  static WorkerReply answer(
      ListWorkers request,
      Catalog catalog,
      Leases leases,
      Inheritance inheritance,
      long wallMillis,
      long now) {
    WorkerList list = new WorkerList(request);
    for (JobQueue queue : catalog.queues()) {
      queue
          .pools()
          .values()
          .forEach(pool -> pool.takers().forEach(taker -> list.add(taker, List.of())));
    }
    leases.forEachRunning(lease -> {
      if (!lease.taker().ended() || lease.taker().pool().key().polled()) {
        list.add(
            lease.taker(),
            List.of(new Running(lease.type().name(), 1, (now - lease.startedAt()) / Nanos.MILLI)));
      }
    });
    inheritance.all().stream()
        .filter(foreign -> !list.isAlsoAsked(foreign.holder(), catalog))
        .collect(groupingBy(foreign -> foreign.name().queue(), TreeMap::new, toList()))
        .forEach((queue, foreign) -> list.addInherited(queue, foreign, catalog, wallMillis, now));
    return new WorkerReply.Listed(request.requestId(), List.copyOf(list.page.values()));
  }

  private boolean isAlsoAsked(int node, Catalog catalog) {
    return request.queue().isEmpty()
        ? node != 0
        : catalog.peersOf(request.queue()).nodes().contains(node);
  }

  /** Shards do not know whose a lease is. Those that no worker speaks for make one with no name. */
  private void addInherited(
      String queue, List<ForeignLeases> foreign, Catalog catalog, long wallMillis, long now) {
    Map<String, Integer> counts = new TreeMap<>();
    Map<String, Long> ages = new TreeMap<>();
    for (ForeignLeases each : foreign) {
      counts.merge(each.name().type(), each.count(), Integer::sum);
      ages.merge(each.name().type(), Math.max(0, wallMillis - each.sinceMillis()), Math::max);
    }
    JobQueue known = catalog.find(queue);
    if (known != null) {
      Adoptions.attribute(
          known,
          counts,
          (taker, type, adoptedAt) ->
              // A worker speaks of a job once it has run for a second.
              add(
                  taker,
                  List.of(new Running(type, 1, (now - adoptedAt + Nanos.SECOND) / Nanos.MILLI))));
    }
    List<Running> rest =
        counts.entrySet().stream()
            .filter(type -> type.getValue() > 0)
            .map(type ->
                new Running(type.getKey(), type.getValue(), ages.getOrDefault(type.getKey(), 0L)))
            .toList();
    long id = WorkerTag.ofPoller(queue, "", "", 0).id();
    if (!rest.isEmpty() && makeRoomFor(id, queue)) {
      int slots = rest.stream().mapToInt(Running::count).sum();
      page.merge(id, new WorkerView(id, "", "", queue, slots, true, false, rest), WorkerView::plus);
    }
  }

  private void add(Taker taker, List<Running> jobs) {
    WorkerTag tag = taker.tag();
    String queue = taker.pool().queue().name();
    if (tag == null || !makeRoomFor(tag.id(), queue)) {
      return;
    }
    String address = tag.address().isEmpty() ? taker.worker().link().address() : tag.address();
    var view =
        new WorkerView(
            tag.id(),
            tag.name(),
            address,
            queue,
            tag.slots(),
            taker.pool().key().polled(),
            taker.worker().health().isFaulty(),
            jobs);
    page.merge(tag.id(), view, WorkerView::plus);
  }

  /** False if the worker does not belong on this page. */
  private boolean makeRoomFor(long id, String queue) {
    boolean full = page.size() >= Math.clamp(request.limit(), 1, LIMIT_MAX);
    if (id < request.fromId()
        || (full && id > page.lastKey())
        || !(request.queue().isEmpty() || request.queue().equals(queue))) {
      return false;
    }
    if (full && !page.containsKey(id)) {
      page.pollLastEntry();
    }
    return true;
  }
}
