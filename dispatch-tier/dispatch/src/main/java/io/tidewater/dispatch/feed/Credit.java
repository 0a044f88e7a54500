package io.tidewater.dispatch.feed;

import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.Session;
import java.util.Collection;

/**
 * Divides the memory for fresh jobs among sessions: a little to each, the rest by their traffic.
 */
final class Credit {
  /** Those who come first must leave some for those who come later. */
  private static final int SESSIONS_EXPECTED = 4;

  private final Memory memory;

  Credit(Memory memory) {
    this.memory = memory;
  }

  void divide(Collection<Session> sessions) {
    double inflow = 1;
    for (Session session : sessions) {
      inflow += session.inflowBytes();
    }
    long total = memory.creditBytesMax();
    for (Session session : sessions) {
      // More than the last second or so brought would only lie unused.
      double byTraffic = Math.min(0.5 * total / inflow, 2) * session.inflowBytes();
      session.wantCredit(baseBytes(sessions.size()) + (long) byTraffic);
      session.decayInflow();
    }
  }

  long baseBytes(int sessions) {
    return memory.creditBytesMax() / 2 / Math.max(sessions, SESSIONS_EXPECTED);
  }

  /** Whether it has used enough to be worth a message. */
  boolean isLow(Session session) {
    return grantable(session) > session.creditBytesWanted() / 8;
  }

  boolean canTopUp(Session session) {
    return grantable(session) > 0;
  }

  /** Whether it sits on credit that others lack. Only a new round can take credit back. */
  boolean isHoarding(Session session) {
    return session.inflowBytes() == 0
        && session.creditBytes() > session.creditBytesWanted() * 3 / 2
        && memory.bytesOf(Use.CREDIT) > memory.creditBytesMax() * 15 / 16;
  }

  /** Returns the bytes granted. */
  long topUp(Session session) {
    long bytes = grantable(session);
    memory.take(Use.CREDIT, bytes);
    session.countCredit(bytes);
    return bytes;
  }

  void revoke(Session session) {
    memory.free(Use.CREDIT, session.creditBytes());
    session.countCredit(-session.creditBytes());
  }

  private long grantable(Session session) {
    long room = Math.min(memory.roomBytes(), memory.creditBytesMax() - memory.bytesOf(Use.CREDIT));
    long wanted = session.recalled() ? 0 : session.creditBytesWanted() - session.creditBytes();
    return Math.max(0, Math.min(room, wanted));
  }
}
