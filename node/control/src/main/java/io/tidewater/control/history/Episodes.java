package io.tidewater.control.history;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.tidewater.protocol.History.Episode;
import io.tidewater.protocol.History.Spell;
import io.tidewater.protocol.NodeStats.Cause;
import io.tidewater.protocol.Reading;
import io.tidewater.protocol.TypeName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the types in trouble, joins their sightings, and chooses which to remember. */
final class Episodes {
  static final int EPISODES_MAX = 200;
  static final int SPELLS_MAX = 12;

  /** A type that is in trouble again so soon has not recovered: one sample may miss it. */
  private static final long LULL_MILLIS = 20_000;

  /** Two sightings of a cause are one spell if at most two samples between them missed it. */
  private static final long SPELL_GAP_MILLIS = 35_000;

  /** By each rank, in one sample. */
  private static final int NEWCOMERS = 8;

  private Episodes() {}

  /** The watched types that are still in trouble, and the worst of the others. */
  static Stream<Reading> notable(List<Reading> readings, Set<TypeName> watched) {
    List<Reading> troubled =
        readings.stream().filter(row -> !row.isOfQueue() && row.isInTrouble()).toList();
    List<Reading> fresh = troubled.stream().filter(row -> !watched.contains(row.name())).toList();
    return Stream.concat(
        troubled.stream().filter(row -> watched.contains(row.name())),
        Readings.leaders(fresh, Readings.TYPE_RANKS, NEWCOMERS));
  }

  static Episode of(Reading type, Cause cause, long nowMillis) {
    return new Episode(
        type.name(),
        nowMillis - type.oldestAgeMillis(),
        nowMillis,
        cause == Cause.NONE || cause == Cause.UNKNOWN
            ? List.of()
            : List.of(new Spell(cause, nowMillis, nowMillis)),
        type.waiting(),
        type.oldestAgeMillis(),
        type.meanRunMicros());
  }

  static boolean isOpen(Episode episode, long nowMillis) {
    return nowMillis - episode.seenAtMillis() <= LULL_MILLIS;
  }

  /** In order of their beginnings. */
  static List<Episode> thin(Stream<Episode> episodes, long nowMillis) {
    List<Episode> kept = new ArrayList<>();
    for (Episode next :
        episodes
            .sorted(comparing(Episode::name).thenComparingLong(Episode::beganAtMillis))
            .toList()) {
      boolean goesOn =
          !kept.isEmpty()
              && kept.getLast().name().equals(next.name())
              && isOpen(kept.getLast(), next.beganAtMillis());
      kept.add(goesOn ? join(kept.removeLast(), next) : next);
    }
    while (kept.size() > EPISODES_MAX) {
      kept.remove(leastMissed(kept, nowMillis));
    }
    kept.sort(comparingLong(Episode::beganAtMillis));
    return List.copyOf(kept);
  }

  /**
   * One of the commonest kind, so that a thousand types with one trouble hide no other. Among them
   * it is the shortest, so the first of an incident stay, and then the smallest.
   */
  private static Episode leastMissed(List<Episode> all, long nowMillis) {
    List<Episode> alike = commonest(all, episode -> isOpen(episode, nowMillis));
    alike = commonest(alike, Episodes::lastCauseOf);
    alike = commonest(alike, episode -> episode.name().queue());
    return Collections.min(
        alike,
        Comparator.<Episode>comparingLong(
                each -> (each.seenAtMillis() - each.beganAtMillis()) / LULL_MILLIS)
            .thenComparingLong(Episode::waitingMax));
  }

  private static List<Episode> commonest(List<Episode> all, Function<Episode, Object> kind) {
    return Collections.max(
        all.stream().collect(groupingBy(kind, LinkedHashMap::new, toList())).values(),
        comparingInt(List::size));
  }

  private static Cause lastCauseOf(Episode episode) {
    return episode.causes().isEmpty() ? Cause.NONE : episode.causes().getLast().cause();
  }

  /** In order of their beginnings. */
  private static List<Spell> join(Stream<Spell> spells) {
    List<Spell> kept = new ArrayList<>();
    for (Spell next :
        spells.sorted(comparing(Spell::cause).thenComparingLong(Spell::firstAtMillis)).toList()) {
      boolean goesOn =
          !kept.isEmpty()
              && kept.getLast().cause() == next.cause()
              && next.firstAtMillis() - kept.getLast().lastAtMillis() <= SPELL_GAP_MILLIS;
      kept.add(goesOn ? extend(kept.removeLast(), next) : next);
    }
    kept.sort(comparingLong(Spell::firstAtMillis));
    while (kept.size() > SPELLS_MAX) {
      // The latest is spared, as it may only have begun.
      kept.remove(
          Collections.min(
              kept.subList(0, kept.size() - 1),
              comparingLong(spell -> spell.lastAtMillis() - spell.firstAtMillis())));
    }
    return List.copyOf(kept);
  }

  private static Spell extend(Spell first, Spell next) {
    return new Spell(
        first.cause(), first.firstAtMillis(), Math.max(first.lastAtMillis(), next.lastAtMillis()));
  }

  private static Episode join(Episode first, Episode next) {
    return new Episode(
        first.name(),
        first.beganAtMillis(),
        Math.max(first.seenAtMillis(), next.seenAtMillis()),
        join(Stream.concat(first.causes().stream(), next.causes().stream())),
        Math.max(first.waitingMax(), next.waitingMax()),
        Math.max(first.ageMillisMax(), next.ageMillisMax()),
        Math.max(first.meanRunMicrosMax(), next.meanRunMicrosMax()));
  }
}
