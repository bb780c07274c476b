/* One height of agreement: no two blocks ever both get a precommit certificate.
 *
 * The adversary is built in, so that it needs no states of its own:
 *  - Hostile voters have already signed everything. A certificate lacks only honest votes.
 *  - Any leader may be hostile: any block may be proposed to anyone, with any real justification.
 *  - A vote stays in the network for ever, and anyone may see any certificate at any time, or never.
 *  - Time-outs fire at any moment.
 */

#ifndef VOTERS
#define VOTERS 4
#endif
#ifndef HOSTILE
#define HOSTILE 1
#endif
#ifndef ROUNDS
#define ROUNDS 3
#endif
#ifndef QUORUM
#define QUORUM (2 * VOTERS / 3 + 1)
#endif
#ifndef LOSSES
#define LOSSES 0 /* how many honest voters lose their disk, each once and one after the other */
#endif
/* Switches:
 *   CRASHES           voters restart from their disks, any number of times
 *   FENCED            the stricter way back from a lost disk (see `hear`)
 *   CLOSING           with FENCED: a witness gives up its round as it answers, and may then be asked only once
 *   NO_LOCK, STALE_JUSTIFICATION, LATE_PRECOMMIT, VOTE_BEFORE_DISK, NO_RECOVERY    mutants
 *   NO_GATE, ASK_ONCE                                                          mutants of FENCED
 *   EARLY_LOSS        a narrower search: nobody else moves before the first disk is lost
 *   WITNESS           fail when a voter that lost its disk precommits again, to show that it can
 */

#if defined(CRASHES) && LOSSES > 0
#error "check crashes and lost disks apart"
#endif

#define HONEST (VOTERS - HOSTILE)
#define NEEDED (QUORUM - HOSTILE)

/* A ballot is a round, from 1, and one of two blocks. 0 is none. */
#define BALLOT(round, block) (2 * (round) + (block))
#define ROUND(ballot) ((ballot) / 2)
#define BLOCK(ballot) ((ballot) % 2)
#define BALLOTS BALLOT(ROUNDS + 1, 0)
#define PREPARED(ballot) (prevotes[ballot] >= NEEDED)

typedef Memory {
    byte round = 1;
    byte lock;
    bool prevoted; /* in this round */
    bool precommitted
}

typedef Voter {
    Memory now;
    Memory disk;
    bool answered /* to the question that the returning voter is asking */
}

/* What the network remembers of a voter that may not remember it itself. */
typedef Trace {
    short prevotes_sent; /* one bit for each ballot */
    short precommits_sent;
    byte round
}

/* Who could yet vote in a round that it has left. Anyone else's repeated vote would be counted twice,
 * which errs on the side of finding a fork. */
#if defined(VOTE_BEFORE_DISK) || defined(LATE_PRECOMMIT)
#define FORGETFUL HONEST
#define MAY_GO_BACK(v) true
#else
#define FORGETFUL LOSSES
#define MAY_GO_BACK(v) ((v) < LOSSES && ((v) >= losses || RETURNING(v)))
#endif
#ifdef CRASHES
#define OLDEST(v) voter[v].disk
#else
#define OLDEST(v) voter[v].now
#endif

Voter voter[HONEST];
Trace said[FORGETFUL + 1];
byte prevotes[BALLOTS], precommits[BALLOTS];
bool committed[2];

byte losses; /* voter losses - 1 is the one returning */
byte question; /* 0: nobody is returning; 1: asking for rounds and locks; 2: asking again behind the fence */
byte answers, fence;
#ifdef CLOSING
byte closed; /* the lowest round that a witness has given up */
#endif

/* The move being made. These are zero between moves. */
byte me, ballot;
hidden short i;
hidden byte j, count, allowed;
hidden Voter spare;

#define NOW voter[me].now
#define BACK voter[losses - 1].now
#define RETURNING(v) (question > 0 && (v) == losses - 1)

inline copy(to, from) {
    to.round = from.round; to.lock = from.lock;
    to.prevoted = from.prevoted; to.precommitted = from.precommitted
}

inline enter(state, later) {
    if
    :: later > state.round -> state.round = later; state.prevoted = false; state.precommitted = false
    :: else
    fi
}

inline adopt(state, certificate) {
    if
    :: ROUND(certificate) > ROUND(state.lock) -> state.lock = certificate; enter(state, ROUND(certificate))
    :: else
    fi
}

/* Only a vote forces a write. A crash may undo a time-out or an adopted lock. */
inline save() {
#if defined(CRASHES) && !defined(VOTE_BEFORE_DISK)
    copy(voter[me].disk, NOW)
#else
    skip
#endif
}

/* A vote that is sent again counts once. */
inline send(tally, record) {
    if
    :: me < FORGETFUL && (record & (1 << ballot))
    :: else ->
        if :: MAY_GO_BACK(me) -> record = record | (1 << ballot) :: else fi;
        if :: tally < NEEDED -> tally++ :: else fi
    fi
}

inline any_block() { if :: ballot = BALLOT(NOW.round, 0) :: ballot = BALLOT(NOW.round, 1) fi }

inline prevote() {
    allowed = NOW.lock == 0 || BLOCK(NOW.lock) == BLOCK(ballot);
#if defined(NO_LOCK)
    allowed = true;
#elif defined(STALE_JUSTIFICATION)
    for (i : 1 .. NOW.round - 1) { allowed = allowed || PREPARED(BALLOT(i, BLOCK(ballot))) }
#else
    for (i : ROUND(NOW.lock) .. NOW.round - 1) { allowed = allowed || PREPARED(BALLOT(i, BLOCK(ballot))) }
#endif
    if
    :: allowed -> NOW.prevoted = true; save(); send(prevotes[ballot], said[me].prevotes_sent)
    :: else
    fi
}

inline precommit() {
    NOW.lock = ballot; NOW.precommitted = true; save();
    send(precommits[ballot], said[me].precommits_sent);
    committed[BLOCK(ballot)] = committed[BLOCK(ballot)] || precommits[ballot] >= NEEDED;
    assert(!(committed[0] && committed[1]));
#ifdef WITNESS
    assert(me >= losses)
#endif
}

inline time_out() {
    count = NEEDED;
#if defined(FENCED) && !defined(NO_GATE)
    /* A round is left only once a quorum has reached it, so nobody is far ahead unknown to the rest. */
    count = 0;
    for (i : 0 .. HONEST - 1) {
        count = count + (voter[i].now.round >= NOW.round || (i < LOSSES && said[i].round >= NOW.round))
    }
#endif
    if :: count >= NEEDED -> enter(NOW, NOW.round + 1) :: else fi
}

inline ask(next) {
    question = next; answers = 0;
#ifdef CLOSING
    closed = (next == 1 -> ROUNDS : 0);
#endif
    for (i : 0 .. HONEST - 1) { voter[i].answered = false }
}

inline lose_disk() {
#ifdef FENCED
    said[me].round = NOW.round;
#endif
    NOW.round = 1; NOW.lock = 0; NOW.prevoted = false; NOW.precommitted = false;
    losses++;
#ifndef NO_RECOVERY
    ask(1)
#endif
}

/* The returning voter sits out the round that it has reached. */
inline resume() { BACK.prevoted = true; BACK.precommitted = true; fence = 0; ask(0) }

/* The returning voter hears voter `me`. Hostile voters have already answered "round 1, no lock".
 *
 * The plain rule asks once. Someone who answers "no lock" may lock afterwards, and complete a
 * certificate with the precommit that was forgotten. The fenced rule asks again, and counts only
 * those who have left every round that it first heard of: their locks in those rounds are final.
 */
inline hear() {
    voter[me].answered = true; answers++;
    adopt(BACK, NOW.lock); enter(BACK, NOW.round);
#ifdef CLOSING
    if
    :: question == 1 ->
        NOW.prevoted = true; NOW.precommitted = true;
        closed = (NOW.round < closed -> NOW.round : closed)
    :: else
    fi;
#endif
    if
    :: answers < NEEDED
#if defined(CLOSING)
    :: answers == NEEDED && question == 1 && closed >= BACK.round -> BACK.round++; resume()
    :: answers == NEEDED && question == 1 && closed < BACK.round -> fence = BACK.round; ask(2)
#elif defined(ASK_ONCE)
    :: answers == NEEDED -> BACK.round++; resume()
#elif defined(FENCED)
    :: answers == NEEDED && question == 1 -> fence = BACK.round; ask(2)
#endif
    :: else -> resume()
    fi
}

/* Two reductions that merge states with the same future. First, drop votes that can no longer matter. */
#define MAY_VOTE(voted) (MAY_GO_BACK(i) || OLDEST(i).round + voted <= ROUND(j))
inline drop_spent(tally, record, voted, settled) {
    count = tally;
    for (i : 0 .. HONEST - 1) {
        count = count + MAY_VOTE(voted)
    }
    if :: count < NEEDED || settled -> tally = 0 :: else fi;
    for (i : 0 .. FORGETFUL - 1) {
        if :: tally % NEEDED == 0 || !MAY_VOTE(voted) -> record = record & ~(1 << j) :: else fi
    }
}

/* Second, voters that never forget are interchangeable, so keep them sorted. */
#define KEY(m) (m.round << 6 | m.lock << 2 | m.prevoted << 1 | m.precommitted)
#define RANK(v) (KEY(v.now) << 11 | KEY(v.disk) << 1 | v.answered)
inline move(to, from) { copy(to.now, from.now); copy(to.disk, from.disk); to.answered = from.answered }

inline reduce() {
    for (j : BALLOT(1, 0) .. BALLOTS - 1) {
        drop_spent(prevotes[j], said[i].prevotes_sent, OLDEST(i).prevoted, false);
        drop_spent(precommits[j], said[i].precommits_sent, OLDEST(i).precommitted, committed[BLOCK(j)])
    }
    for (i : FORGETFUL + 1 .. HONEST - 1) {
        j = i;
        do
        :: j > FORGETFUL && RANK(voter[j - 1]) > RANK(voter[j]) ->
            move(spare, voter[j]); move(voter[j], voter[j - 1]); move(voter[j - 1], spare); j--
        :: else -> break
        od
    }
}

active proctype swarm() {
    do
    :: atomic {
        do :: me < HONEST - 1 -> me++ :: break od;
        if
        :: RETURNING(me) -> goto idle
#ifdef EARLY_LOSS
        :: losses == 0 && me > 0 -> goto idle
#endif
        :: else
        fi;
        if
        :: !NOW.prevoted -> any_block(); d_step { prevote(); skip }
        :: !NOW.precommitted ->
            any_block();
            if :: PREPARED(ballot) -> d_step { precommit(); skip } :: else -> goto idle fi
        :: ballot = BALLOT(ROUND(NOW.lock) + 1, 0);
            do
            :: ballot < BALLOTS -> ballot++
            :: ballot < BALLOTS && PREPARED(ballot) -> break
            :: else -> goto idle
            od;
            skip; /* Spin cannot break out of a loop into a d_step */
#ifdef LATE_PRECOMMIT
            d_step { precommit(); skip };
#endif
            d_step { adopt(NOW, ballot) }
        :: NOW.round < ROUNDS -> d_step { time_out(); skip }
        :: me == losses && losses < LOSSES && question == 0 -> d_step { lose_disk(); skip }
        :: question > 0 && !voter[me].answered && NOW.round > fence -> d_step { hear(); skip }
#ifdef CRASHES
        :: d_step { copy(NOW, voter[me].disk) }
#ifdef VOTE_BEFORE_DISK
        :: d_step { copy(voter[me].disk, NOW) }
#endif
#endif
        fi;
        d_step { reduce(); skip };
        skip;
idle:   me = 0; ballot = 0
    }
    od
}
