/*
 * Raft with the returning-replica rule, for spin. ./check runs it in several sizes, with and without
 * a planted mistake.
 *
 * A node set is a bit mask. An entry is its term and the membership stage in force. A vote or an
 * acknowledgement is recorded when it is sent and counted at any later time, which covers those in
 * flight. Any step may be put off for ever, which covers loss, partitions and nodes that are down.
 * Node 0 is the one whose disk is rolled back, unawares. Any node may reboot, stop gracefully, or
 * return with a disk that it knows to be empty.
 *
 * With GHOST, the process that node 0 was before its loss lives on, and votes and acknowledges.
 */

#ifndef N
#define N 3            /* nodes */
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#ifndef LOSSES
#define LOSSES 1       /* wipes and rollbacks */
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif
#ifndef FAREWELLS
#define FAREWELLS 0    /* graceful stops */
#endif
#ifndef WIPES
#define WIPES 0        /* known losses, of any number of nodes */
#endif
#ifndef FROM
#define FROM ((1 << N) - 1)  /* the voters at first */
#endif
#ifndef TO
#define TO FROM              /* the voters that leaders aim for */
#endif

#define OLD 0
#define ANNOUNCED 1
#define JOINT 2
#define CLOSING 3
#define NEW 4
#define ABANDONED 5

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2
#define UNCAST 0
#define FORFEITED 9

#define BIT(n) (1 << (n))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s, of) (2 * COUNT((s) & (of)) > COUNT(of))
#define MAX(x, y) ((x) > (y) -> (x) : (y))

/* AT(n, 0) stands before the first entry, and is 0. A place is a term and an index. */
#define AT(n, i) logs[(n) * (ENTRIES + 1) + (i)]
#define TERM_AT(n, i) (AT(n, i) >> 3)
#define STAGE(n) (AT(n, length[n]) & 7)
#define END(n) (TERM_AT(n, length[n]) * 8 + length[n])

#define FROM_DECIDES(s) ((s) != CLOSING && (s) != NEW)
#define TO_DECIDES(s) ((s) >= JOINT && (s) <= NEW)
#define VOTERS(s) ((FROM_DECIDES(s) -> FROM : 0) | (TO_DECIDES(s) -> TO : 0))
#define QUORUM(s, set) \
  ((!FROM_DECIDES(s) || MAJORITY(set, FROM)) && (!TO_DECIDES(s) || MAJORITY(set, TO)))
#define IS_VOTER(n) (VOTERS(STAGE(n)) & BIT(n))
#ifdef POLL_ONLY_VOTERS
#define NAMED(s) VOTERS(s)
#else
#define NAMED(s) ((s) == OLD -> FROM : ((s) == NEW -> TO : FROM | TO))
#endif

#ifdef ACK_UNSETTLED
#define MAY_ACK(n) true
#else
#define MAY_ACK(n) settled[n]
#endif
#ifdef VOTE_UNSETTLED
#define MAY_VOTE(n) true
#else
#define MAY_VOTE(n) settled[n]
#endif
#ifdef ANSWER_ONLY_SETTLED
#define MAY_ANSWER(n) settled[n]
#else
#define MAY_ANSWER(n) true
#endif

#define LATEST_STAGE(n) (bestEnd[n] > END(n) -> bestStage[n] : STAGE(n))
#ifdef POLL_A_MAJORITY
#define POLL_COMPLETE(n) QUORUM(LATEST_STAGE(n), answered[n] | BIT(n))
#elif defined(POLL_OWN_MEMBERSHIP)
#define POLL_COMPLETE(n) !(NAMED(STAGE(n)) & ~(answered[n] | BIT(n)))
#else
#define POLL_COMPLETE(n) !(NAMED(LATEST_STAGE(n)) & ~(answered[n] | BIT(n)))
#endif

#define UNBOUNDED 255
#define LOST_THROUGH(n) (lost[n] == 2 -> UNBOUNDED : (lost[n] == 1 -> floorOf[n] : 0))
#define UNACCOUNTED(n, m) \
  (((m) == (n) -> LOST_THROUGH(n) : heardLost[(n) * N + (m)]) > MAX(heardFloor[n], END(n)))
#if WIPES == 0 || defined(GO_ON_WITH_ONE_COPY)
#define LOST_MAJORITY(n) false
#else /* Three nodes, and no change of voters. */
#define LOST_MAJORITY(n) (UNACCOUNTED(n, 0) + UNACCOUNTED(n, 1) + UNACCOUNTED(n, 2) >= 2)
#endif

/* On disk. lost is 2 from a known loss until the node settles, and 1 until it reaches its floor. */
byte term[N], vote[N], length[N], floorOf[N], logs[N * (ENTRIES + 1)];
byte lost[N];

/* In memory. */
bool settled[N];
byte kept[N], heardLost[N * N];
byte role[N], votes[N], commit[N], acked[N * N];
byte answered[N], heardTerm[N], heardFloor[N], bestEnd[N], bestStage[N];
byte readmitter[N], readmitAt[N], readmission[N];

/* A copy of node 0's disk, the budgets, and what the checks remember. */
byte oldTerm, oldVote, oldLast, oldLog[ENTRIES + 1];
bool copied;
byte losses, reboots, farewells, wipes;
bool led[TERMS + 1];
byte chosen[ENTRIES + 1], chosenIn[ENTRIES + 1];

/* The replaced process, and who knows of its successor. */
bool ghost, knows[N];
byte ghostTerm, ghostVote, ghostEnd;

byte a, b;
hidden byte i, j, set, calmFloor[N], electable;

inline stepDown(n) {
  role[n] = FOLLOWER; votes[n] = 0; commit[n] = 0;
  for (i : 0 .. N - 1) {
    acked[n * N + i] = 0;
    if :: readmitter[i] == n + 1 -> readmitter[i] = 0; readmitAt[i] = 0 :: else fi
  }
  skip
}

inline learnOfSuccessor(n, told) {
#if defined(GHOST) && !defined(NO_FENCE)
  if :: ghost && (told) && !knows[n] -> knows[n] = true; votes[n] = votes[n] & ~BIT(0) :: else fi
#else
  skip
#endif
}

#ifdef NO_WORD_OF_RUNS
#define TELLS(n) ((n) == 0)
#else
#define TELLS(n) knows[n]
#endif

inline enterTerm(n, t) {
#ifndef FAREWELL_OUTLIVES_TERM
  kept[n] = 0;
#endif
  term[n] = t; vote[n] = UNCAST; stepDown(n)
}

inline observe(n, t) {
  if :: t > term[n] -> enterTerm(n, t) :: else fi
}

inline forgetPoll(n) {
  answered[n] = 0; heardTerm[n] = 0; heardFloor[n] = 0; bestEnd[n] = 0; bestStage[n] = 0;
  for (i : 0 .. N - 1) { heardLost[n * N + i] = 0 }
  readmitter[n] = 0; readmitAt[n] = 0; readmission[n] = 0
}

inline settle(n, t, place) {
#ifndef KEEP_OLD_TERM
  observe(n, t);
#endif
#ifndef VOTE_IN_FLOOR_TERM
  if :: !settled[n] -> vote[n] = FORFEITED :: else fi;
#endif
#ifndef NO_FLOOR
  floorOf[n] = place;
#endif
#ifdef WHOLE_ONCE_SETTLED
  lost[n] = 0;
#else
  lost[n] = (lost[n] && END(n) < floorOf[n]);
#endif
  settled[n] = true;
  forgetPoll(n)
}

inline append(n, stage) {
  kept[n] = ((stage) == STAGE(n) -> kept[n] : 0);
  AT(n, length[n] + 1) = term[n] * 8 + (stage);
  length[n]++
}

inline restart(n) {
  stepDown(n); forgetPoll(n); kept[n] = 0; settled[n] = false
}

inline ackedThrough(n, index) {
  set = BIT(n);
  for (i : 0 .. N - 1) { if :: acked[n * N + i] >= index -> set = set | BIT(i) :: else fi }
}

/*
 * Liveness, as "no reachable state is stuck": were faults to stop now, every poll would complete,
 * floors would be replaced, and some node would win an election in a fresh term.
 */
inline checkNotStuck() {
  for (i : 0 .. N - 1) {
    calmFloor[i] = 0;
    for (j : 0 .. N - 1) {
      assert(i == j || settled[i] || MAY_ANSWER(j) || MAY_ANSWER(i));
      if :: j != i && IS_VOTER(j) -> calmFloor[i] = MAX(calmFloor[i], END(j)) :: else fi
    }
#ifdef FLOOR_FOR_EVER
    if :: settled[i] -> calmFloor[i] = floorOf[i] :: else fi
#else
    if :: settled[i] && END(i) >= floorOf[i] -> calmFloor[i] = floorOf[i] :: else fi
#endif
  }
  electable = false;
  for (i : 0 .. N - 1) {
    set = 0;
    for (j : 0 .. N - 1) {
      if :: END(i) >= END(j) && END(i) >= calmFloor[j] -> set = set | BIT(j) :: else fi
    }
    electable = electable || (IS_VOTER(i) && (set & BIT(i)) && QUORUM(STAGE(i), set))
  }
  assert(electable)
}

/* Node a acts alone. */
inline act() {
  if
  :: d_step { /* Stand for election. */
       settled[a] && IS_VOTER(a) && END(a) >= floorOf[a] && role[a] != LEADER && term[a] < TERMS ->
       enterTerm(a, term[a] + 1); vote[a] = a + 1; role[a] = CANDIDATE; votes[a] = BIT(a)
     }
  :: d_step { /* Win: the only leader of its term, with all that earlier terms committed. */
       role[a] == CANDIDATE && QUORUM(STAGE(a), votes[a]) ->
       assert(!led[term[a]]);
       for (i : 1 .. ENTRIES) { assert(!chosen[i] || chosenIn[i] > term[a] || chosen[i] == AT(a, i)) }
       led[term[a]] = true; role[a] = LEADER; votes[a] = 0;
       if :: length[a] < ENTRIES -> append(a, STAGE(a)) :: else -> stepDown(a) fi
     }
  :: d_step { FROM == TO && role[a] == LEADER && length[a] < ENTRIES -> append(a, STAGE(a)) }
  :: FROM != TO && role[a] == LEADER && length[a] < ENTRIES && commit[a] == length[a] ->
     if
     :: STAGE(a) < NEW && (TO & BIT(a)) -> append(a, STAGE(a) + 1)
     :: STAGE(a) == ANNOUNCED -> append(a, ABANDONED)
     :: STAGE(a) == ABANDONED -> append(a, OLD)
     :: append(a, STAGE(a))
     fi
  :: d_step { /* Commit the latest entry of this term that a quorum has. */
       role[a] == LEADER && commit[a] < length[a] ->
       for (j : 1 .. length[a]) {
         ackedThrough(a, j);
         if :: TERM_AT(a, j) == term[a] && QUORUM(STAGE(a), set) && j > commit[a] ->
           commit[a] = j;
           for (i : 0 .. N - 1) { /* A copy that counts is not one known to be lost. */
             assert(!(set & BIT(i)) || !settled[i] || term[i] > term[a] || AT(i, j) == AT(a, j))
           }
         :: else fi
       }
       for (i : 1 .. commit[a]) {
         assert(!chosen[i] || chosen[i] == AT(a, i));
         if :: !chosen[i] || term[a] < chosenIn[i] -> chosenIn[i] = term[a] :: else fi;
         chosen[i] = AT(a, i);
         for (j : 0 .. N - 1) { assert(role[j] != LEADER || term[j] < term[a] || AT(j, i) == chosen[i]) }
       }
       for (i : 0 .. N - 1) {
         if :: readmitter[i] == a + 1 && readmitAt[i] <= commit[a] ->
           readmission[i] = term[a] * 8 + readmitAt[i]; readmitter[i] = 0; readmitAt[i] = 0
         :: else fi
       }
       skip
     }
  :: d_step { /* Everyone named by the most advanced log has answered. */
       answered[a] && POLL_COMPLETE(a) && !LOST_MAJORITY(a) -> settle(a, heardTerm[a], heardFloor[a])
     }
  :: d_step { readmission[a] -> settle(a, readmission[a] >> 3, readmission[a]) }
  :: reboots < REBOOTS ->
     if /* A leader sends entries while it writes them, so its last may not have reached its disk. */
     :: role[a] == LEADER && length[a] > commit[a] -> AT(a, length[a]) = 0; length[a]--
     :: true
     fi;
     d_step { reboots++; restart(a) }
  :: d_step {
       wipes < WIPES ->
       wipes++; restart(a); lost[a] = 2; term[a] = 0; vote[a] = UNCAST; floorOf[a] = 0; length[a] = 0;
       for (i : 1 .. ENTRIES) { AT(a, i) = 0 }
       skip
     }
#ifdef COPIES
  :: d_step {
       a == 0 && !copied && losses < LOSSES ->
       copied = true; oldTerm = term[0]; oldVote = vote[0]; oldLast = length[0];
       for (i : 1 .. ENTRIES) { oldLog[i] = AT(0, i) }
     }
  :: d_step { /* With no copy taken, the old disk is an empty one. */
       a == 0 && losses < LOSSES ->
       losses++; restart(0); term[0] = oldTerm; vote[0] = oldVote; length[0] = oldLast; floorOf[0] = 0;
       for (i : 1 .. ENTRIES) { AT(0, i) = oldLog[i]; oldLog[i] = 0 }
#ifdef BOOT_FILE /* Its first home vouches for the copy, though it has lived elsewhere since. */
       settled[0] = copied;
#endif
       copied = false; oldTerm = 0; oldVote = 0; oldLast = 0
     }
#else
  :: a == 0 && losses < LOSSES -> /* Cheaper: the old disk has any prefix, and no later vote. */
     select(b : 0 .. length[0]); skip;
     d_step {
#ifdef GHOST
       ghost = true; knows[0] = true; ghostTerm = term[0]; ghostVote = vote[0]; ghostEnd = END(0);
#endif
       losses++; restart(0); length[0] = b; term[0] = TERM_AT(0, b); vote[0] = UNCAST; floorOf[0] = 0;
       for (i : b + 1 .. ENTRIES) { AT(0, i) = 0 }
       skip
     }
#endif
  fi
}

/* Node a hears from node b. */
inline hear() {
  if
#ifdef GHOST
  :: d_step {
       a == 0 && ghost && !knows[b] && role[b] == CANDIDATE && END(b) >= ghostEnd &&
       (term[b] > ghostTerm || (term[b] == ghostTerm && ghostVote == UNCAST)) ->
       ghostTerm = term[b]; ghostVote = b + 1; votes[b] = votes[b] | BIT(0)
     }
  :: d_step {
       a == 0 && ghost && !knows[b] && role[b] == LEADER && term[b] >= ghostTerm ->
       ghostVote = (term[b] > ghostTerm -> UNCAST : ghostVote);
       ghostTerm = term[b]; ghostEnd = END(b); acked[b * N] = length[b]
     }
#endif
  :: d_step { /* Vote. */
       role[b] == CANDIDATE && MAY_VOTE(a) && END(b) >= END(a) && END(b) >= floorOf[a] &&
       (term[b] > term[a] || (term[b] == term[a] && vote[a] == UNCAST)) ->
       learnOfSuccessor(b, TELLS(a));
       observe(a, term[b]); vote[a] = b + 1; votes[b] = votes[b] | BIT(a)
     }
  :: d_step { /* Take the leader's log. A leaving node is not sent the entry that closes it out. */
       role[b] == LEADER && term[b] >= term[a] && MAY_ACK(a) && acked[b * N + a] < length[b] &&
       (STAGE(b) != CLOSING && STAGE(b) != NEW || (TO & BIT(a))) ->
       learnOfSuccessor(a, TELLS(b) && readmitter[0] == b + 1 && readmitAt[0] <= length[b]);
       observe(a, term[b]); stepDown(a); length[a] = length[b]; acked[b * N + a] = length[b];
       for (i : 1 .. ENTRIES) { AT(a, i) = AT(b, i) }
       lost[a] = (lost[a] && END(a) < floorOf[a])
     }
  :: d_step { /* Leader a keeps b's farewell. One that is late is void by its round, as an ack is. */
       farewells < FAREWELLS && role[a] == LEADER && length[a] > 0 && settled[b] &&
       term[b] == term[a] && QUORUM(STAGE(a), BIT(a) | BIT(b)) ->
       farewells++; kept[a] = kept[a] | BIT(b);
#ifndef FAREWELL_NOT_LAST
       restart(b)
#endif
     }
  :: d_step { /* An answer to a's poll, which is repeated while a is below its floor. */
       (!settled[a] || END(a) < floorOf[a]) && !(answered[a] & BIT(b)) && MAY_ANSWER(b) ->
       learnOfSuccessor(b, a == 0);
       answered[a] = answered[a] | BIT(b);
       heardLost[a * N + b] = LOST_THROUGH(b);
       heardTerm[a] = MAX(heardTerm[a], term[b]);
       if :: IS_VOTER(b) -> heardFloor[a] = MAX(heardFloor[a], END(b)) :: else fi;
       if :: FROM != TO && END(b) > bestEnd[a] -> bestEnd[a] = END(b); bestStage[a] = STAGE(b) :: else fi;
#ifndef NO_VOIDING
       votes[b] = votes[b] & ~BIT(a); acked[b * N + a] = 0;
#endif
       if :: (kept[b] & BIT(a)) && !settled[a] -> readmission[a] = END(b) :: else fi;
#ifndef FAREWELL_TWICE
       kept[b] = kept[b] & ~BIT(a);
#endif
       if :: role[b] == LEADER && !settled[a] ->
#ifdef READMIT_AT_ONCE
         readmission[a] = END(b)
#else
         readmitter[a] = b + 1; readmitAt[a] = length[b] + 1
#endif
       :: else fi
     }
  fi
}

init {
  d_step { for (i : 0 .. N - 1) { settled[i] = true; term[i] = 1; vote[i] = FORFEITED } skip }
  atomic { /* Term 1 is led by the node that will forget, or by another. */
    if :: a = 0 :: a = 1 fi;
    role[a] = LEADER; led[1] = true; a = 0
  }
  do
  :: atomic {
       select(a : 0 .. N - 1);
       select(b : 0 .. N - 1);
       if
       :: a == b -> if :: act() :: true fi
       :: else -> if :: hear() :: true fi
       fi;
       a = 0; b = 0
     }
#if WIPES < 2 /* Otherwise it may rightly wait for an operator. */
  :: d_step { checkNotStuck() }
#endif
  od
}
