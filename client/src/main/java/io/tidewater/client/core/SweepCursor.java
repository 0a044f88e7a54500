package io.tidewater.client.core;

import io.tidewater.protocol.wire.Codec;
import io.tidewater.protocol.wire.Extension;
import io.tidewater.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a sweep has yet to do, in the order of the hashes. Those below the first position are done.
 *
 * @param boundMillis the bound that the sweep took from the cluster, if it did
 */
record SweepCursor(List<Position> positions, @Nullable Long boundMillis) {
  private static final byte[] FROM_START = {};
  static final SweepCursor START =
      new SweepCursor(List.of(new Position(0, FROM_START, null)), null);

  private static final Codec<Position> POSITIONS = Codec.of(Position.class);
  private static final Pattern FORM = Pattern.compile("2\\.([^~]+)(?:~(\\d{1,18}))?");

  /** Why some hashes are not taken in their turn. */
  enum Mark {
    DONE,
    /** Their shard was silent, so they come last. */
    PUT_OFF,
    /** Their shard had no say in the bound, which may therefore not be used on it. */
    LEFT_OUT
  }

  /**
   * From {@code hash} up to the next position's, jobs are done as far as a shard's own {@code
   * cursor}. Jobs keep their numbers in a split, so a child goes on where its parent had got to.
   */
  record Position(long hash, byte[] cursor, @Extension(5553) @Nullable Mark mark) {}

  /** Null if the text is no cursor. */
  static @Nullable SweepCursor parse(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return START;
    }
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    try {
      List<Position> positions =
          Stream.of(parts.group(1).split("\\.", -1))
              .map(part -> POSITIONS.decode(Base64.getUrlDecoder().decode(part)))
              .toList();
      long last = -1;
      for (Position position : positions) {
        if (position.hash <= last) {
          return null;
        }
        last = position.hash;
      }
      return new SweepCursor(
          positions, parts.group(2) == null ? null : Long.valueOf(parts.group(2)));
    } catch (MalformedException | IllegalArgumentException e) {
      return null;
    }
  }

  String print() {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return positions.stream()
        .map(position -> encoder.encodeToString(POSITIONS.encode(position)))
        .collect(Collectors.joining(".", "2.", boundMillis == null ? "" : "~" + boundMillis));
  }

  /** Null for the first that is taken in its turn. */
  @Nullable Position first(@Nullable Mark mark) {
    return positions.stream().filter(position -> position.mark == mark).findFirst().orElse(null);
  }

  long lastHashOf(Position position) {
    return positions.stream()
        .mapToLong(next -> next.hash - 1)
        .filter(hash -> hash >= position.hash)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** With a new bound, in which those hashes had no say. */
  SweepCursor under(Bounds.Bound bound) {
    List<Position> anew =
        positions.stream()
            .map(at -> at.mark == Mark.LEFT_OUT ? new Position(at.hash, at.cursor, null) : at)
            .toList();
    SweepCursor cursor = new SweepCursor(anew, bound.millis());
    for (Bounds.Span silent : bound.silent()) {
      cursor = cursor.marked(silent.firstHash(), silent.lastHash(), Mark.LEFT_OUT);
    }
    return cursor;
  }

  /** Marks those of these hashes that are not done. */
  SweepCursor marked(long firstHash, long lastHash, Mark mark) {
    List<Position> changed = new ArrayList<>();
    for (Position at : cutAround(firstHash, lastHash)) {
      boolean changes = at.hash >= firstHash && at.hash <= lastHash && at.mark != Mark.DONE;
      Position next =
          changes ? new Position(at.hash, mark == Mark.DONE ? FROM_START : at.cursor, mark) : at;
      boolean followsDone = changed.isEmpty() || changed.get(changed.size() - 1).mark == Mark.DONE;
      if (next.mark != Mark.DONE || !followsDone) {
        changed.add(next);
      }
    }
    return new SweepCursor(changed, boundMillis);
  }

  /** These hashes, which are one shard's, are done as far as its own cursor. */
  SweepCursor advanced(Position from, long lastHash, byte[] cursor) {
    List<Position> changed = cutAround(from.hash, lastHash);
    changed.removeIf(at -> at.hash > from.hash && at.hash <= lastHash);
    changed.replaceAll(at -> at.hash == from.hash ? new Position(at.hash, cursor, from.mark) : at);
    return new SweepCursor(changed, boundMillis);
  }

  private List<Position> cutAround(long firstHash, long lastHash) {
    List<Position> cut = new ArrayList<>(positions);
    cutAt(cut, firstHash);
    if (lastHash != Long.MAX_VALUE) {
      cutAt(cut, lastHash + 1);
    }
    return cut;
  }

  private static void cutAt(List<Position> positions, long hash) {
    int before = (int) positions.stream().filter(at -> at.hash <= hash).count();
    Position whole = before == 0 ? null : positions.get(before - 1);
    if (whole != null && whole.hash < hash) {
      positions.add(before, new Position(hash, whole.cursor, whole.mark));
    }
  }
}
