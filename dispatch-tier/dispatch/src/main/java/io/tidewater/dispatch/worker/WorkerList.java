package io.tidewater.dispatch.worker;

import io.tidewater.dispatch.catalog.Catalog;
import io.tidewater.dispatch.lease.Leases;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.protocol.WorkerTag;
import io.tidewater.protocol.WorkerView;
import io.tidewater.protocol.WorkerView.Running;
import io.tidewater.protocol.message.WorkerReply;
import io.tidewater.protocol.message.WorkerRequest.ListWorkers;
import java.util.List;
import java.util.TreeMap;

/** One page of the workers that wait here, or hold a lease from here. */
final class WorkerList {
  private static final int LIMIT_MAX = 2_000;

  private final ListWorkers request;
  private final TreeMap<Long, WorkerView> page = new TreeMap<>();

  private WorkerList(ListWorkers request) {
    this.request = request;
  }

  static WorkerReply answer(ListWorkers request, Catalog catalog, Leases leases, long now) {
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
    return new WorkerReply.Listed(request.requestId(), List.copyOf(list.page.values()));
  }

  private void add(Taker taker, List<Running> jobs) {
    WorkerTag tag = taker.tag();
    String queue = taker.pool().queue().name();
    boolean full = page.size() >= Math.clamp(request.limit(), 1, LIMIT_MAX);
    if (tag == null
        || tag.id() < request.fromId()
        || (full && tag.id() > page.lastKey())
        || !(request.queue().isEmpty() || request.queue().equals(queue))) {
      return;
    }
    if (full && !page.containsKey(tag.id())) {
      page.pollLastEntry();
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
}
