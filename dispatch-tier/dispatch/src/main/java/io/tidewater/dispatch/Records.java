package io.tidewater.dispatch;

import io.tidewater.dispatch.Memory.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Finds room for the records of workers, sessions and types, so that none is shut out for good. */
final class Records {
  /** Long enough for a worker that was refused to ask again. */
  private static final long EXPECTED_FOR = 12 * Nanos.SECOND;

  private final Memory memory;
  private final RandomGenerator random;
  private final List<Rota<?>> rotas = new ArrayList<>();
  private long expectedUntil;

  Records(Memory memory, RandomGenerator random) {
    this.memory = memory;
    this.random = random;
  }

  <T extends Tenant> Rota<T> newRota(Use use, long period, Rota.Rules<T> rules) {
    var rota = new Rota<>(use, period, rules, memory, random);
    rotas.add(rota);
    return rota;
  }

  /**
   * Whether a record of this size may now be taken. It may evict tenants of this and later kinds.
   */
  boolean makeRoom(Rota<?> rota, long bytes, long now) {
    boolean lacks = !rota.tidyFor(bytes, now) || bytes > memory.recordRoomBytes();
    if (lacks && memory.expect(rota.use(), bytes)) {
      expectedUntil = now + EXPECTED_FOR;
      // An earlier kind waits for its tick: a type must not evict the session that is naming it.
      rotas.stream()
          .filter(other -> other.use().compareTo(rota.use()) > 0)
          .forEach(later -> later.shed(now));
    }
    return rota.evictFor(bytes, now) && bytes <= memory.recordRoomBytes();
  }

  void tick(long now) {
    if (now >= expectedUntil) {
      memory.expectNothing();
    }
    rotas.forEach(rota -> rota.tick(now));
  }
}
