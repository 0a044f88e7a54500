package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.LeaseToken;

/** Keeps a subscription's slot filled by a lease that is not running here, until it is reported. */
public final class Strays {
  private static final int BYTES = 64;

  private final Memory memory;
  private final Agenda agenda;

  public Strays(Memory memory, Agenda agenda) {
    this.memory = memory;
    this.agenda = agenda;
  }

  /** Without the memory the slot counts as free, which at worst makes a job wait at the worker. */
  public void add(Taker taker, LeaseToken token) {
    if (!taker.ended()
        && !taker.worker().strays().containsKey(token.leaseId())
        && memory.tryRecord(Use.WORKERS, BYTES)) {
      taker.worker().strays().put(token.leaseId(), taker);
      taker.fillSlot();
    }
  }

  public void reported(Worker worker, LeaseToken token) {
    Taker taker = worker.strays().isEmpty() ? null : worker.strays().remove(token.leaseId());
    if (taker != null) {
      memory.free(Use.WORKERS, BYTES);
      taker.freeSlot();
      agenda.refresh(taker);
    }
  }

  public void forget(Taker taker) {
    var strays = taker.worker().strays();
    int before = strays.size();
    if (before > 0 && !taker.pool().key().polled()) {
      strays.values().removeIf(holder -> holder == taker);
      memory.free(Use.WORKERS, (long) BYTES * (before - strays.size()));
    }
  }
}
