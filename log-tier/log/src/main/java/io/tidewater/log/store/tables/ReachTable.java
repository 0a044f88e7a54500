package io.tidewater.log.store.tables;

import io.tidewater.log.store.entry.Note;
import io.tidewater.log.store.entry.ShardTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** How far the latest bulk changes may still reach. */
final class ReachTable implements ShardTable<Note.Reach> {
  private static final int REACHES_MAX = 2_048;

  private final SequencedMap<Long, Note.Reach> reaches = new LinkedHashMap<>();

  @Override
  public void apply(Note.Reach reach, long nowMillis) {
    reaches.putLast(reach.name(), reach);
    if (reaches.size() > REACHES_MAX) {
      reaches.pollFirstEntry();
    }
  }

  Note.@Nullable Reach get(long name) {
    return reaches.get(name);
  }

  @Override
  public List<Note.Reach> rows() {
    return List.copyOf(reaches.values());
  }
}
