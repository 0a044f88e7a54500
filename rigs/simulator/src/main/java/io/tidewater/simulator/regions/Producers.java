package io.tidewater.simulator.regions;

import io.tidewater.client.core.ClientCore;
import io.tidewater.client.core.Failure;
import io.tidewater.protocol.EnqueueResult;
import io.tidewater.protocol.NewJob;
import io.tidewater.protocol.Policy;
import io.tidewater.protocol.PolicyChange;
import io.tidewater.protocol.batch.Awaits;
import io.tidewater.protocol.batch.PartId;
import io.tidewater.protocol.message.ControlRequest;
import io.tidewater.simulator.load.Client;
import io.tidewater.simulator.regions.Ledger.Kind;
import io.tidewater.simulator.regions.Ledger.Name;
import io.tidewater.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/** Gives the primary every kind of job, and edits its settings. */
final class Producers {
  private static final int KEYS = 4;
  private static final int EDITED_IDS = 3;

  private final World world;
  private final Shape shape;
  private final Client client;
  private final Ledger ledger;
  private final long[] nextInKey = new long[KEYS];
  private final long[] nextEdit = new long[EDITED_IDS];

  /** The first jobs of the keys and IDs that await an answer, or never got one. */
  private final Set<Name> busy = new HashSet<>();

  private int serial;
  private int weight;
  private boolean isOver;

  Producers(World world, Shape shape, Client client, Ledger ledger) {
    this.world = world;
    this.shape = shape;
    this.client = client;
    this.ledger = ledger;
  }

  void start() {
    sendNext();
    editNext();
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
      case 5 -> sendAndCancel(new Name(Kind.CANCELLED, 0, number));
      case 6, 7, 8, 9 -> sendInTurn(Kind.ORDERED, nextInKey);
      case 10 -> sendInTurn(Kind.EDITED, nextEdit);
      case 11 -> send(new Name(Kind.STEP, number, 1), 0);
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

  private void sendAndCancel(Name name) {
    Runnable cancel =
        () -> {
          if (!isOver) {
            ledger.ending(name);
            client.when(
                client.core().cancel(Jobs.QUEUE, Jobs.idOf(name)),
                gone -> {
                  if (gone != null && gone.isPresent()) {
                    ledger.ended(name, world.nowMillis());
                  }
                });
          }
        };
    send(name, jobOf(name, 4_000), _ -> client.after(world.random().nextLong(2_000), cancel));
  }

  private void sendBatch(int batch) {
    int parts = world.random().nextInt(1, 5);
    ledger.partsByBatch().put(batch, parts);
    Name last = new Name(Kind.FINAL, batch, 0);
    send(
        last,
        jobOf(last, 0).waiting(Awaits.of(parts), null),
        result -> {
          for (int part = 0; part < parts; part++) {
            Name name = new Name(Kind.PART, batch, part);
            String id = PartId.of(Objects.requireNonNull(result.batch()), part);
            send(name, jobOf(name, world.random().nextLong(2_500)).withId(id), _ -> {});
          }
        });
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
