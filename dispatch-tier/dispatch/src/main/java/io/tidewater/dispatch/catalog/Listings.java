package io.tidewater.dispatch.catalog;

import io.tidewater.dispatch.catalog.TypeEviction.Victims;
import io.tidewater.dispatch.memory.Memory;
import io.tidewater.dispatch.memory.Memory.Use;
import io.tidewater.dispatch.state.JobQueue;
import io.tidewater.dispatch.state.Nanos;
import io.tidewater.dispatch.state.Pool;
import io.tidewater.dispatch.state.Recount;
import io.tidewater.dispatch.state.Session;
import io.tidewater.dispatch.state.SessionTable;
import io.tidewater.protocol.Limits;
import io.tidewater.protocol.message.RelayMessage.ListCursor;
import io.tidewater.protocol.message.RelayMessage.ListTypes;
import io.tidewater.protocol.message.RelayMessage.Listed;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks shards again for the waiting types of which no record was kept, a page at a time, and only
 * as fast as workers get through them. While nothing can start, it asks nothing.
 */
public final class Listings {
  private static final int TYPES_PER_PAGE_MAX = 512;
  private static final int BYTES_PER_TYPE_MAX = Catalog.TYPE_BYTES + 2 * Limits.NAME_BYTES_MAX;
  private static final int OPEN_PER_SESSION_MAX = 64;
  private static final int LISTINGS_PER_TURN = 256;
  private static final int PASS_BYTES = 128 + 2 * Limits.NAME_BYTES_MAX;

  /** Between pages that push busy types out, for the sake of a worker that is idle. */
  private static final long STARVED_GAP = 20 * Nanos.MILLI;

  /** Likewise where workers are busy, so that types take turns. */
  private static final long TURN = Nanos.SECOND;

  /** The types of one pool or, with no pool, of a whole queue, for workers at other dispatchers. */
  private record Subject(JobQueue queue, @Nullable Pool pool) {
    List<String> types() {
      return pool == null ? List.of() : pool.key().types();
    }
  }

  private static final class Listing {
    final Subject subject;

    /** The sessions whose lists are to be gone through, after any pass that is under way. */
    final BitSet wanted = new BitSet(0);

    final Map<Integer, Pass> passes = new TreeMap<>();
    int openPages;
    int nextSession;
    long crowdedAt = Nanos.NEVER;

    /** Likewise, of the pages that could push any type out. */
    long forcedAt = Nanos.NEVER;

    Listing(Subject subject) {
      this.subject = subject;
    }
  }

  /** One way through one shard's list. */
  private static final class Pass {
    final Listing listing;
    final Session session;
    ListCursor cursor = ListCursor.START;
    int typesAsked;
    int typesTaken;
    boolean open;
    Victims victims = Victims.IDLE;

    Pass(Listing listing, Session session) {
      this.listing = listing;
      this.session = session;
    }
  }

  /** What became of a page's types that a worker here could run. */
  public enum Taken {
    ALL_KNOWN,
    ADMITTED,
    SOME_REFUSED
  }

  /** Makes records of a page's types. */
  public interface PageTaker {
    Taken take(Victims victims);
  }

  private final Memory memory;
  private final SessionTable sessions;
  private final TypeEviction eviction;
  private final SequencedMap<Subject, Listing> listings = new LinkedHashMap<>();
  private final Map<Long, Pass> openPages = new HashMap<>();
  private long passBytes;
  private long lastId;
  private boolean stirred;

  Listings(Memory memory, SessionTable sessions, TypeEviction eviction) {
    this.memory = memory;
    this.sessions = sessions;
    this.eviction = eviction;
  }

  /** The session may have jobs for the pool, or with none for the queue, in types unknown here. */
  void want(JobQueue queue, @Nullable Pool pool, Session session) {
    // Sparse pools are many, and their lists long, so they share one walk.
    Subject subject = new Subject(queue, pool != null && pool.isSparse() ? null : pool);
    Listing listing = listings.get(subject);
    if (listing == null) {
      listing = new Listing(subject);
      listings.putFirst(subject, listing);
      stirred = true;
    }
    listing.wanted.set(session.index());
  }

  /** The pool, or with none the queue, is being forgotten. */
  void forget(JobQueue queue, @Nullable Pool pool) {
    Listing listing = listings.remove(new Subject(queue, pool));
    if (listing != null) {
      List.copyOf(listing.passes.values()).forEach(this::end);
    }
  }

  /** Its round has ended. The next begins with the relay naming its types anew. */
  public void forget(Session session) {
    openPages.values().removeIf(pass -> pass.session == session && close(pass));
    for (Listing listing : listings.values()) {
      listing.wanted.clear(session.index());
      Pass pass = listing.passes.get(session.index());
      if (pass != null) {
        end(pass);
      }
    }
  }

  /** Returns false if no such page was asked for. */
  public boolean answered(Session session, Listed page, PageTaker taker, long now) {
    Pass pass = openPages.get(page.id());
    if (pass == null || pass.session != session) {
      return false;
    }
    openPages.remove(page.id());
    close(pass);
    stirred = true;
    Taken taken = taker.take(pass.victims);
    if (taken == Taken.SOME_REFUSED || (taken == Taken.ADMITTED && pass.victims != Victims.IDLE)) {
      pass.listing.crowdedAt = now;
      if (pass.victims == Victims.ANY) {
        pass.listing.forcedAt = now;
      }
    }
    // A page is asked for again until it is taken, or the same types could be left out each time.
    if (taken != Taken.SOME_REFUSED) {
      pass.typesTaken = pass.typesAsked;
      if (page.next() != null) {
        pass.cursor = page.next();
      } else if (pass.typesTaken >= pass.listing.subject.types().size()) {
        end(pass);
      }
    }
    return true;
  }

  public boolean isEmpty() {
    return listings.isEmpty();
  }

  public void tick() {
    stirred = true;
  }

  public void flush(long now) {
    if (!stirred) {
      return;
    }
    stirred = false;
    for (int left = Math.min(listings.size(), LISTINGS_PER_TURN); left > 0; left--) {
      Listing listing = listings.firstEntry().getValue();
      listings.putLast(listing.subject, listing);
      advance(listing, now);
      if (listing.wanted.isEmpty() && listing.passes.isEmpty()) {
        listings.remove(listing.subject);
      }
    }
  }

  /** Shards take turns. */
  private void advance(Listing listing, long now) {
    BitSet all = (BitSet) listing.wanted.clone();
    listing.passes.keySet().forEach(all::set);
    List<Integer> order =
        new ArrayList<>(all.stream().filter(i -> i >= listing.nextSession).boxed().toList());
    all.stream().filter(i -> i < listing.nextSession).forEach(order::add);
    for (int index : order) {
      Session session = sessions.at(index);
      Pass pass = listing.passes.get(index);
      if ((pass != null && pass.open) || session.openLists() >= OPEN_PER_SESSION_MAX) {
        continue;
      }
      int count = pageSize(listing.subject);
      Victims victims = victimsFor(listing, count, now);
      if (victims == null) {
        return;
      }
      if (pass == null) {
        if (!payForPass(listing)) {
          continue;
        }
        pass = new Pass(listing, session);
        listing.passes.put(index, pass);
        listing.wanted.clear(index);
      }
      pass.victims = victims;
      listing.nextSession = index + 1;
      ask(pass, count);
    }
  }

  void recount(Recount recount) {
    listings
        .values()
        .forEach(each -> recount.add(Use.SESSIONS, (long) PASS_BYTES * each.passes.size()));
  }

  /** One for each pool and shard could fill the memory, and leave no room to finish any. */
  private boolean payForPass(Listing listing) {
    boolean paid =
        (listing.passes.isEmpty() || passBytes < memory.limitBytes() / 32)
            && memory.tryTake(Use.SESSIONS, PASS_BYTES);
    passBytes += paid ? PASS_BYTES : 0;
    return paid;
  }

  private int pageSize(Subject subject) {
    long fits = memory.recordBudgetBytes(Use.TYPES) / 8 / BYTES_PER_TYPE_MAX;
    int named = subject.types().isEmpty() ? Integer.MAX_VALUE : subject.types().size();
    return Math.clamp(fits, 1, Math.min(named, TYPES_PER_PAGE_MAX));
  }

  /** What a page may push out; null if none is to be asked for now. */
  private @Nullable Victims victimsFor(Listing listing, int count, long now) {
    long sinceCrowded = now - listing.crowdedAt;
    if (sinceCrowded < STARVED_GAP) {
      return null;
    }
    long bytes = (listing.openPages + 1L) * count * BYTES_PER_TYPE_MAX;
    // With plenty of jobs here, most types are busy, and the search for idle ones would be long.
    boolean hasPlenty = memory.bytesOf(Use.BUFFER) > memory.bufferBytesMax() / 2;
    if (bytes <= memory.recordRoomBytes(Use.TYPES)
        || (!hasPlenty && eviction.makeRoom(bytes, Victims.IDLE, now))) {
      return Victims.IDLE;
    }
    JobQueue queue = listing.subject.queue();
    Pool pool = listing.subject.pool();
    if (pool == null || listing.openPages > 0) {
      return null;
    }
    boolean starved = pool.hasIdleWorker() && queue.openPulls() == 0;
    boolean working = queue.starts() + queue.startsPerSecond() > 0;
    if (starved) {
      return working || now - listing.forcedAt >= TURN ? Victims.ANY : null;
    }
    return working && sinceCrowded >= TURN ? Victims.SERVED_ONCE : null;
  }

  private void ask(Pass pass, int count) {
    Subject subject = pass.listing.subject;
    List<String> named = subject.types();
    int from = pass.typesTaken;
    pass.typesAsked = Math.min(named.size(), from + count);
    pass.open = true;
    pass.listing.openPages++;
    pass.session.countOpenLists(1);
    subject.queue().countOpenPulls(1);
    openPages.put(++lastId, pass);
    pass.session.list(
        new ListTypes(
            lastId,
            subject.queue().name(),
            named.subList(from, pass.typesAsked),
            pass.cursor,
            count));
  }

  private static boolean close(Pass pass) {
    pass.open = false;
    pass.listing.openPages--;
    pass.session.countOpenLists(-1);
    pass.listing.subject.queue().countOpenPulls(-1);
    return true;
  }

  private void end(Pass pass) {
    if (pass.listing.passes.remove(pass.session.index(), pass)) {
      memory.free(Use.SESSIONS, PASS_BYTES);
      passBytes -= PASS_BYTES;
    }
  }
}
