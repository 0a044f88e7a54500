package io.tidewater.log.store.index;

import static io.tidewater.log.store.index.TenantTable.MEMBERS_PER_ROW;

import io.tidewater.protocol.Tenants;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Goes round the tenants of one lane by number, and finds the first plain cold jobs of each. It
 * keeps nothing about a tenant: jobs that are used up are marked in their spills' tables. It
 * blocks, and is used once.
 */
public final class TenantWalk {
  /** Marks keep what was learnt, so the next walk gets further. */
  private static final int PASSED_MAX = 1 << 16;

  /**
   * Where a lane's turns stand.
   *
   * @param after the tenant that had the last one
   * @param from no job with a lower number waits
   * @param untenantedFrom likewise, of the jobs with no tenant
   * @param below jobs from this number on may still be hot
   * @param isApart whether a tenant's jobs wait in another lane. It is asked in the background
   */
  public record Start(
      long after, long from, long untenantedFrom, long below, LongPredicate isApart) {}

  /** Keeps a job out of later walks, while it is set. */
  public static final class Mark {
    private final TenantTable.Marks marks;
    private final int member;

    private Mark(TenantTable.Marks marks, int member) {
      this.marks = marks;
      this.member = member;
    }

    public void set() {
      marks.set(member);
    }

    public void clear() {
      marks.clear(member);
    }
  }

  /** Only a plain job with a tenant has a mark. */
  public record Found(Rows.Stored job, @Nullable Mark mark) {}

  /** A tenant's first jobs. {@code hasMore} if others may follow them. */
  public record Line(long tenant, List<Found> jobs, boolean hasMore) {}

  /**
   * The lines that one walk found, in turn.
   *
   * @param isWhole whether it went all the way round
   * @param untenantedNext the jobs with no tenant that it did not give lie from here on
   * @param apart the tenants that it met whose jobs wait in other lanes. It has marked all of those
   */
  public record Lap(List<Line> lines, boolean isWhole, long untenantedNext, List<Long> apart) {}

  private record Chosen(long sequence, Mark mark) {}

  /** One tenant's members in one spill, as far as they are unread. */
  private static final class Run {
    final Spilled in;
    final int end;
    int next;

    Run(Spilled in, int next, int end) {
      this.in = in;
      this.next = next;
      this.end = end;
    }
  }

  /** One tenant's jobs. */
  private final class Taker {
    final long tenant;
    final ArrayDeque<Run> runs = new ArrayDeque<>(2);
    final List<Chosen> chosen = new ArrayList<>(1);
    boolean hasMore = true;

    Taker(long tenant) {
      this.tenant = tenant;
    }

    int take(int count) throws IOException {
      int taken = tenant == Tenants.NONE ? takeUntenanted(count) : 0;
      while (taken < count && !runs.isEmpty()) {
        Run run = runs.element();
        run.next = run.in.marks.nextClear(run.next, run.end);
        if (run.next == run.end) {
          runs.remove();
        } else if (run.in.choose(run.next++, chosen)) {
          taken++;
        }
      }
      hasMore = taken == count;
      return taken;
    }
  }

  /** The lane's runs in one spill, in order, but for those that are used up. */
  private final class Spilled {
    final int place;
    final SlotTable table;
    final TenantTable tenants;
    final TenantTable.Marks marks;
    long tenant;
    @Nullable Run run;
    private int runRow = -1;
    private @Nullable Columns runs;
    private int memberRow = -1;
    private @Nullable Columns members;

    Spilled(int place, SlotTable table, TenantTable tenants) {
      this.place = place;
      this.table = table;
      this.tenants = tenants;
      marks = tenants.marks();
    }

    /** Goes to the first run from this tenant on, and returns whether there is one. */
    boolean seek(long from) throws IOException {
      for (int row = tenants.rowFrom(lane, from); row < tenants.runRows(); row++) {
        int end = tenants.firstMemberOf(row + 1);
        if (marks.nextClear(tenants.firstMemberOf(row), end) < end && seekIn(row, from)) {
          return true;
        }
        if (tenants.endsPast(row, lane)) {
          break;
        }
      }
      return false;
    }

    private boolean seekIn(int row, long from) throws IOException {
      if (runs == null || row != runRow) {
        byte[] bytes = slots.read(table, tenants.startOfRuns(row), tenants.startOfRuns(row + 1));
        runs = new Columns(bytes, TenantTable.RUN_COLUMNS);
        runRow = row;
      }
      for (int at = TenantTable.search(runs, lane, from);
          at < runs.rows() && runs.get(TenantTable.LANE, at) == lane;
          at++) {
        int start =
            at == 0 ? tenants.firstMemberOf(row) : (int) runs.get(TenantTable.MEMBERS_END, at - 1);
        int end = (int) runs.get(TenantTable.MEMBERS_END, at);
        int first = marks.nextClear(start, end);
        if (first < end) {
          tenant = runs.get(TenantTable.TENANT, at);
          run = new Run(this, first, end);
          return true;
        }
      }
      return false;
    }

    /** Returns false if the member does not wait. */
    boolean choose(int member, List<Chosen> into) throws IOException {
      if (members == null || member / MEMBERS_PER_ROW != memberRow) {
        memberRow = member / MEMBERS_PER_ROW;
        members =
            new Columns(
                slots.read(table, tenants.memberRows(), memberRow), TenantTable.MEMBER_COLUMNS);
      }
      long sequence = table.first() + members.get(TenantTable.DISTANCE, member % MEMBERS_PER_ROW);
      if (!table.mayBePlain(sequence)) {
        marks.set(member);
        passed++;
        return false;
      }
      if (sequence < start.from()) {
        return false;
      }
      ranks.addLong(
          (long) place << Integer.SIZE | members.get(TenantTable.RANK, member % MEMBERS_PER_ROW));
      return into.add(new Chosen(sequence, new Mark(marks, member)));
    }
  }

  private final SlotTables slots;
  private final List<SlotTable> tables;
  private final int lane;
  private final Start start;
  private final List<Spilled> spills = new ArrayList<>();
  private final List<Taker> takers = new ArrayList<>();
  private final LongArrayList ranks = new LongArrayList();
  private final List<Found> untenanted = new ArrayList<>();
  private final List<Long> apart = new ArrayList<>();
  private long untenantedNext;
  private int passed;

  /** To be made on the store's thread. */
  TenantWalk(SlotTables slots, List<SlotTable> all, int lane, Start start) {
    this.slots = slots;
    this.lane = lane;
    this.start = start;
    tables = all;
    untenantedNext = Math.max(start.from(), start.untenantedFrom());
  }

  /** Finds up to so many jobs: one for each tenant, and more if there are fewer tenants. */
  public Lap walk(int count) throws IOException {
    for (int place = SlotTables.indexFrom(tables, start.from()); place < tables.size(); place++) {
      SlotTable table = tables.get(place);
      TenantTable tenants = table.tenants();
      if (tenants != null && table.first() < start.below() && tenants.lanes().contains(lane)) {
        spills.add(new Spilled(place, table, tenants));
      }
    }
    boolean isWhole =
        visit(start.after() + 1, Long.MAX_VALUE, count)
            && meet(new Taker(Tenants.NONE), count)
            && visit(Tenants.NONE + 1, start.after(), count);
    List<Taker> deep = isWhole ? takers : List.of();
    for (int left = count - takers.size(); left > 0 && !deep.isEmpty(); ) {
      int each = Math.ceilDiv(left, deep.size());
      for (Taker taker : deep) {
        left -= taker.take(each);
      }
      deep = deep.stream().filter(taker -> taker.hasMore).toList();
    }
    return new Lap(lines(), isWhole, untenantedNext, apart);
  }

  /** Returns whether it came to the end of this range of tenants. */
  private boolean visit(long first, long last, int count) throws IOException {
    PriorityQueue<Spilled> next =
        new PriorityQueue<>(
            Comparator.comparingLong((Spilled spill) -> spill.tenant)
                .thenComparingInt(spill -> spill.place));
    for (Spilled spill : first <= last ? spills : List.<Spilled>of()) {
      if (spill.seek(first)) {
        next.add(spill);
      }
    }
    while (!next.isEmpty() && next.element().tenant <= last) {
      Taker taker = new Taker(next.element().tenant);
      while (!next.isEmpty() && next.element().tenant == taker.tenant) {
        Spilled spill = next.remove();
        taker.runs.add(Objects.requireNonNull(spill.run));
        if (spill.seek(taker.tenant + 1)) {
          next.add(spill);
        }
      }
      if (!meet(taker, count)) {
        return false;
      }
    }
    return true;
  }

  /** Takes a tenant's first job, unless the walk is over. */
  private boolean meet(Taker taker, int count) throws IOException {
    if (takers.size() == count || passed >= PASSED_MAX) {
      return false;
    }
    if (start.isApart().test(taker.tenant)) {
      taker.runs.forEach(run -> run.in.marks.set(run.next, run.end));
      passed += taker.runs.size();
      apart.add(taker.tenant);
    } else if (taker.take(1) > 0) {
      takers.add(taker);
    }
    return true;
  }

  /** They are in no run, so that a spill with no tenants needs no table of them. */
  private int takeUntenanted(int count) throws IOException {
    int wanted = untenanted.size() + count;
    for (int place = SlotTables.indexFrom(tables, untenantedNext);
        place < tables.size() && tables.get(place).first() < start.below();
        place++) {
      SlotTable table = tables.get(place);
      if (table.untenantedLanes().contains(lane)
          && !slots.visitPlain(
              table,
              lane,
              untenantedNext,
              (row, at) -> {
                if (row.tenantAt(at) == Tenants.NONE && table.mayBePlain(row.sequenceAt(at))) {
                  untenanted.add(new Found(row.get(at), null));
                }
                return untenanted.size() < wanted;
              })) {
        untenantedNext = untenanted.getLast().job().slot().sequence() + 1;
        return count;
      }
      untenantedNext = table.last() + 1;
    }
    return count - (wanted - untenanted.size());
  }

  private List<Line> lines() throws IOException {
    Long2ObjectHashMap<Rows.Stored> rows = new Long2ObjectHashMap<>();
    slots
        .readRanked(tables, ranks.toLongArray())
        .forEach(row -> rows.put(row.slot().sequence(), row));
    List<Line> lines = new ArrayList<>(takers.size());
    for (Taker taker : takers) {
      List<Found> jobs =
          taker.tenant == Tenants.NONE ? untenanted : new ArrayList<>(taker.chosen.size());
      for (Chosen job : taker.chosen) {
        jobs.add(new Found(Objects.requireNonNull(rows.get(job.sequence())), job.mark()));
      }
      lines.add(new Line(taker.tenant, jobs, taker.hasMore));
    }
    return lines;
  }
}
