package io.tidewater.simulator.regions;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.OrderedId;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.Schedule;
import io.tidewater.protocol.TypeName;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.load.Client;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Gives the primary every kind of job, and edits its settings. */
final class Producers {
  static final long TICK_MILLIS = 300;

  private static final int KEYS = 4;
  private static final int EDITED_IDS = 3;

  private final World world;
  private final Shape shape;
  private final Region primary;
  private final Client client;
  private final Ledger ledger;
  private final long[] nextInKey = new long[KEYS];
  private final long[] nextEdit = new long[EDITED_IDS];

  /** The first jobs of the keys and IDs that await an answer, or never got one. */
  private final Set<Name> busy = new HashSet<>();

  private int serial;
  private int weight;
  private boolean isOver;

  Producers(World world, Shape shape, Region primary, Ledger ledger) {
    this.world = world;
    this.shape = shape;
    this.primary = primary;
    client = primary.clients().program();
    this.ledger = ledger;
  }

  void start() {
    primary.set(
        new TypeName(Jobs.QUEUE, TypeName.ANY),
        Policy.EMPTY.withRetries(Collections.nCopies(50, 100L)));
    primary.set(
        Jobs.typeOf(Kind.KEPT), Policy.EMPTY.withRemember(600_000L).withKeepFinished(600_000L));
    primary.set(Jobs.typeOf(Kind.PLAIN), Policy.EMPTY.withConcurrency(20));
    NewJob tick = Jobs.of(new Name(Kind.TICK, 0, 0), 0, 0).withId("");
    var schedule = new Schedule("", Schedule.DEFAULT_ZONE, TICK_MILLIS, tick);
    primary
        .call(core -> core.control(id -> new ControlRequest.PutSchedule(id, "tick", schedule)))
        .join();
    sendNext();
    editNext();
  }

  /** So that many are under way at once. */
  void sendWorkflows(int count) {
    for (int i = 0; i < count; i++) {
      sendBatch(++serial);
      sendChain(++serial);
    }
  }

  void stop() {
    isOver = true;
  }

  private void sendNext() {
    if (isOver) {
      return;
    }
    client.after(world.random().nextLong(2_000 / shape.jobsPerSecond() + 1), this::sendNext);
    int number = ++serial;
    switch (world.random().nextInt(16)) {
      case 0, 1, 2 -> send(new Name(Kind.HELD, 0, number), world.chance(0.3) ? 500 : 0);
      case 3 -> send(new Name(Kind.KEPT, 0, number), 0);
      case 4 -> send(new Name(Kind.DOOMED, 0, number), 0);
      case 5 -> {
        Name name = new Name(Kind.CANCELLED, 0, number);
        sendAndCancel(name, Jobs.idOf(name));
      }
      case 6, 7, 8, 9 -> sendInTurn(Kind.ORDERED, nextInKey);
      case 10 -> sendInTurn(Kind.EDITED, nextEdit);
      case 11 -> sendChain(number);
      case 12 -> sendBatch(number);
      default -> send(new Name(Kind.PLAIN, 0, number), world.chance(0.2) ? 2_000 : 0);
    }
  }

  private NewJob jobOf(Name name, long delayMillis) {
    return Jobs.of(name, delayMillis, world.random().nextInt(shape.payloadBytesMax()));
  }

  private void send(Name name, long delayMillis) {
    send(name, jobOf(name, delayMillis), _ -> {});
  }

  private void send(Name name, NewJob job, Consumer<EnqueueResult> onceSaved) {
    client
        .core()
        .enqueue(
            job,
            new ClientCore.EnqueueListener() {
              @Override
              public void saved(String id, EnqueueResult result) {
                ledger.saved(name, world.nowMillis());
                client.after(0, () -> onceSaved.accept(result));
              }

              @Override
              public void failed(String id, Failure failure) {}
            });
  }

  /** Each waits for the last to be saved, so their order is known and has no gap. */
  private void sendInTurn(Kind kind, long[] next) {
    int group = world.random().nextInt(next.length);
    Name line = new Name(kind, group, 0);
    if (busy.add(line)) {
      Name name = new Name(kind, group, ++next[group]);
      NewJob job =
          kind == Kind.EDITED
              ? jobOf(name, world.chance(0.5) ? 1_500 : 0).withOptions(0, /* newRunsAgain= */ true)
              : jobOf(name, 0);
      send(name, job, _ -> busy.remove(line));
    }
  }

  private void sendChain(int chain) {
    Name first = new Name(Kind.STEP, chain, 1);
    String id = Jobs.idOf(first);
    NewJob job = jobOf(first, world.random().nextLong(1_000));
    send(
        first,
        job.withId(world.chance(0.3) ? OrderedId.whole("chains" + chain % KEYS, id) : id),
        _ -> {});
  }

  private void sendAndCancel(Name name, String id) {
    Runnable cancel =
        () -> {
          if (!isOver) {
            ledger.ending(name);
            client.when(
                client.core().cancel(Jobs.QUEUE, id),
                gone -> {
                  if (gone != null && gone.isPresent()) {
                    ledger.ended(name, world.nowMillis());
                  }
                });
          }
        };
    send(
        name,
        jobOf(name, 4_000).withId(id),
        _ -> client.after(world.random().nextLong(2_000), cancel));
  }

  private void sendBatch(int batch) {
    boolean mayFail = world.chance(0.3);
    List<Name> parts = new ArrayList<>();
    for (int part = world.random().nextInt(4); part >= 0; part--) {
      parts.add(partOf(batch, part, mayFail));
    }
    ledger.partsByBatch().put(batch, parts);
    Name last = new Name(Kind.FINAL, batch, 0);
    var after = mayFail ? Awaits.After.FINISHED : Awaits.After.COMPLETED;
    send(
        last,
        jobOf(last, 0)
            .waiting(new Awaits(parts.size(), after, Awaits.TIMEOUT_MILLIS_DEFAULT), null),
        result -> {
          for (Name name : parts) {
            String id = PartId.of(Objects.requireNonNull(result.batch()), (int) name.number());
            if (name.kind() == Kind.CANCELLED) {
              sendAndCancel(name, id);
            } else {
              long delayMillis = name.kind() == Kind.HELD ? 0 : world.random().nextLong(2_500);
              send(name, jobOf(name, delayMillis).withId(id), _ -> {});
            }
          }
        });
  }

  /** Part 1 may be a chain's first step, as that has its number. */
  private Name partOf(int batch, int part, boolean mayFail) {
    if (mayFail && world.chance(0.5)) {
      return new Name(world.chance(0.5) ? Kind.DOOMED : Kind.CANCELLED, batch, part);
    }
    if (part == 1 && world.chance(0.3)) {
      return new Name(Kind.STEP, batch, part);
    }
    return new Name(world.chance(0.3) ? Kind.HELD : Kind.PART, batch, part);
  }

  private void editNext() {
    if (isOver) {
      return;
    }
    int mine = ++weight;
    Policy policy = Policy.EMPTY.withWeight((double) mine).withPaused(world.chance(0.7));
    var change = new PolicyChange(policy, List.of());
    client.when(
        client
            .core()
            .control(id -> new ControlRequest.ChangePolicy(id, Jobs.typeOf(Kind.HELD), change)),
        reply -> {
          if (reply != null) {
            ledger.weights().put(mine, world.nowMillis());
          }
          client.after(world.random().nextLong(200, 3_000), this::editNext);
        });
  }
}
