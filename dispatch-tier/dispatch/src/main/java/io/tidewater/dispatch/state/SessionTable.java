package io.tidewater.dispatch.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The sessions, by shard and by a small index, so that a set of them is a few bits. */
public final class SessionTable {
  private final Map<Integer, Session> byShard = new LinkedHashMap<>();
  private final List<@Nullable Session> byIndex = new ArrayList<>();

  private final BitSet lapsed = new BitSet();

  /** The indexes of sessions whose rounds have ended, and which types still name. */
  public BitSet lapsed() {
    return lapsed;
  }

  public Session add(int shard, List<Session> speakers) {
    int index = byIndex.indexOf(null);
    if (index < 0) {
      index = byIndex.size();
      byIndex.add(null);
    }
    var session = new Session(shard, index, speakers);
    byIndex.set(index, session);
    byShard.put(shard, session);
    return session;
  }

  public void remove(Session session) {
    byIndex.set(session.index(), null);
    byShard.remove(session.shard());
  }

  public @Nullable Session ofShard(int shard) {
    return byShard.get(shard);
  }

  public Session at(int index) {
    return Objects.requireNonNull(byIndex.get(index));
  }

  public Collection<Session> all() {
    return byShard.values();
  }
}
