package io.tidewater.simulator.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidewater.client.core.Sweep;
import io.tidewater.protocol.CutMark;
import io.tidewater.protocol.JobView;
import io.tidewater.protocol.Operation;
import io.tidewater.protocol.Selection;
import io.tidewater.simulator.history.Check;
import io.tidewater.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads backups of the {@link Workflows}' chains while they run, slowly. None may have a step as
 * well as one that follows from it, or lack a chain that had yet to start when it began.
 */
final class ChainBackups {
  private static final Sweep EXPORT =
      new Sweep(
          Operation.EXPORT,
          new Selection(Workflows.FINALS, "step", 0, Long.MAX_VALUE, List.of()),
          false);

  private final World world;

  /** By the keys of the steps that have been seen. A first step has no parent. */
  private final Map<String, String> parents = new HashMap<>();

  private final Map<String, String> chainsByStep = new HashMap<>();

  /** The IDs of first steps that are saved, and that no worker has tried to complete. */
  private final Set<String> unstarted = new TreeSet<>();

  private final Set<String> started = new HashSet<>();
  private final Set<String> maybeCancelled = new HashSet<>();
  private boolean isOver;

  ChainBackups(World world) {
    this.world = world;
  }

  void saved(String chain) {
    if (!started.contains(chain)) {
      unstarted.add(chain);
    }
  }

  /** Its payload is as in {@link Workflows}. */
  void saw(String key, String id, byte[] payload) {
    List<String> words = List.of(new String(payload, UTF_8).split(" "));
    if (words.size() > 2) {
      parents.put(key, words.get(2));
    }
    chainsByStep.put(key, words.size() > 2 ? chainOf(words.get(2)) : id);
  }

  void mayComplete(String key) {
    started.add(chainOf(key));
    unstarted.remove(chainOf(key));
  }

  void mayCancel(String key) {
    maybeCancelled.add(chainOf(key));
  }

  /** What is left is about to be purged. */
  void end() {
    isOver = true;
  }

  private String chainOf(String key) {
    return chainsByStep.getOrDefault(key, "");
  }

  void take(Client client) {
    Set<String> owed = new TreeSet<>(unstarted);
    client.when(
        client.core().backups().cut(),
        cut -> {
          if (cut != null) {
            world.count(cut.voided() == 0 ? "a cut stood at once" : "a cut was void at first");
            owed.retainAll(unstarted);
            var reading = new Reading(client, cut.name(), owed);
            // As when other shards are read first.
            client.after(
                world.random().nextLong(2_500), () -> reading.goOn(cut.cursor(CutMark::jobs)));
          }
        });
  }

  private final class Reading {
    private final Client client;
    private final long name;
    private final Set<String> owed;
    private final List<JobView> steps = new ArrayList<>();

    Reading(Client client, long name, Set<String> owed) {
      this.client = client;
      this.name = name;
      this.owed = owed;
    }

    void goOn(@Nullable String cursor) {
      if (cursor == null) {
        client.when(client.core().backups().end(name), _ -> judge());
        return;
      }
      client.when(
          client.core().sweep(EXPORT, 1 + world.random().nextInt(3), cursor),
          page -> {
            if (page != null && page.skipped() == 0) {
              page.jobs().stream().filter(JobView::isWhole).forEach(steps::add);
              client.after(world.random().nextLong(200), () -> renewAndGoOn(page.cursor()));
            } else {
              client.when(client.core().backups().end(name), _ -> {});
            }
          });
    }

    private void renewAndGoOn(@Nullable String cursor) {
      client.when(client.core().backups().renew(name, cursor), _ -> goOn(cursor));
    }

    private void judge() {
      if (isOver || steps.stream().anyMatch(step -> step.job().id().isEmpty())) {
        return;
      }
      world.count("a backup of chains was judged");
      steps.forEach(step -> saw(step.key().toString(), step.job().id(), step.job().payload()));
      Set<String> keys =
          steps.stream().map(step -> step.key().toString()).collect(Collectors.toSet());
      for (JobView step : steps) {
        String key = step.key().toString();
        owed.remove(chainOf(key));
        for (String older = parents.get(key); older != null; older = parents.get(older)) {
          Check.FOLLOW_UPS_EXACT.require(
              !keys.contains(older), () -> "a backup has " + key + ", and a step before it");
        }
      }
      owed.removeAll(maybeCancelled);
      Check.FOLLOW_UPS_EXACT.require(owed.isEmpty(), () -> "a backup lacks the chains " + owed);
    }
  }
}
