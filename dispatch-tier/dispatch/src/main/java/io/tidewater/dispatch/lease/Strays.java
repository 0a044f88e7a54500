package io.tidewater.dispatch.lease;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Adoptions;
import io.tidewater.dispatch.state.Agenda;
import io.tidewater.dispatch.state.JobType;
import io.tidewater.dispatch.state.Taker;
import io.tidewater.dispatch.state.Worker;
import io.tidewater.protocol.LeaseToken;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Keeps a subscription's slot filled by a lease that is not running here, until it is reported. */
public final class Strays {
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
        && memory.tryRecord(Use.WORKERS, Worker.STRAY_BYTES)) {
      taker.worker().strays().put(token.leaseId(), taker);
      taker.fillSlot();
    }
  }

  /** Follows {@link #add}, for a job that has run for long. */
  public void adopt(Taker taker, LeaseToken token, @Nullable JobType type, long now) {
    if (taker.worker().strays().get(token.leaseId()) == taker) {
      taker.openAdoptions(memory).addStray(token.leaseId(), type, now);
    }
  }

  /** See {@link Adoptions#setForeign}. */
  public void setForeign(
      Taker taker,
      Map<String, Integer> byType,
      Function<String, @Nullable JobType> types,
      long now) {
    if (!byType.isEmpty() || taker.adoptions() != null) {
      taker.openAdoptions(memory).setForeign(byType, types, now);
    }
  }

  public void reported(Worker worker, LeaseToken token, long now) {
    Taker taker = worker.strays().isEmpty() ? null : worker.strays().remove(token.leaseId());
    if (taker != null) {
      memory.free(Use.WORKERS, Worker.STRAY_BYTES);
      if (taker.adoptions() != null) {
        taker.adoptions().removeStray(token.leaseId(), now);
      }
      taker.freeSlot();
      agenda.refresh(taker);
    }
  }

  public void forget(Taker taker, long now) {
    if (taker.adoptions() != null) {
      taker.adoptions().clear(now);
    }
    var strays = taker.worker().strays();
    int before = strays.size();
    if (before > 0 && !taker.pool().key().polled()) {
      strays.values().removeIf(holder -> holder == taker);
      memory.free(Use.WORKERS, (long) Worker.STRAY_BYTES * (before - strays.size()));
    }
  }
}
