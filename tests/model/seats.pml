/* The seats of format 7: no fork, never down to one voter of two members, and no run that its leavers strand.
 *
 * Each block fixes the voters of the block after next. Agreement within a height is taken from agreement.pml,
 * so an honest voter signs one block for each height. Any block may hold any members' notices that they are
 * away, gone or back. Spare seats go to any members, which covers the real choice of the last ones heard.
 *
 * With HOSTILE=1, member 0 signs rival blocks too, and the floor is four seats. With DEAD=1, the last member
 * has just died: it still counts as heard, but not within the last tick.
 *
 * Mutants:
 *   OWN_VOTERS  a block's certificate is counted among the voters that the block itself chooses
 *   NO_FLOOR    the members that are there get the seats, however few they are
 *   ONE_SEAT    the seats may shrink to one while the run has two members
 *   ANY_HEARD   a list passes although its quorum has not been heard within the last tick
 *   GO_EARLY    a leaver stops as soon as a block has chosen voters without it
 * WITNESS fails once a member has given up its seat and stopped, to show that one can.
 */

#ifndef HOSTILE
#define HOSTILE 0 /* sets of members are bit masks */
#endif
#ifndef DEAD
#define DEAD 0
#endif
#define MEMBERS (4 + HOSTILE)
#define ALL ((1 << MEMBERS) - 1)
#define DIED (DEAD << (MEMBERS - 1))

#define HAS(set, member) ((set) >> (member) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define QUORUM(count) (2 * (count) / 3 + 1)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define HERE (ALL & ~away)
#define HONEST_NEEDED(set) (QUORUM(SIZE(set)) - SIZE((set) & HOSTILE))
#define CAN_FORK(one, other) (HONEST_NEEDED(one) + HONEST_NEEDED(other) <= SIZE(((one) | (other)) & ~HOSTILE))

#ifdef NO_FLOOR
#define FLOOR 1
#else
#define FLOOR (3 * HOSTILE + 1)
#endif
#ifdef ONE_SEAT
#define PAIR 1
#else
#define PAIR (SIZE(ALL & ~gone) > 1 -> 2 : 1)
#endif
#ifdef ANY_HEARD
#define ANSWERING HERE
#else
#define ANSWERING (HERE & ~DIED)
#endif
#ifdef GO_EARLY
#define NEEDED next
#else
#define NEEDED (voters | next)
#endif
#ifdef OWN_VOTERS
#define COUNTED chosen
#else
#define COUNTED voters
#endif

byte voters = ALL, next = ALL; /* of the next block, and of the one after it */
byte away, gone; /* as the ledger has it. Whoever is gone is away too */
byte stopped = DIED;
byte member, count, chosen;
bool forked, lone_voter, stranded;

inline choose_seats() {
    count = MAX(FLOOR, PAIR);
    count = MAX(count, SIZE(HERE));
    if
    :: SIZE(ANSWERING) >= QUORUM(count) ->
        chosen = HERE;
        for (member : 0 .. MEMBERS - 1) {
            if
            :: SIZE(chosen) < count -> chosen = chosen | 1 << member
            :: SIZE(chosen | ALL >> (member + 1) << (member + 1)) >= count /* later members can fill the rest */
            fi
        }
    :: else -> chosen = next
    fi
}

/* A notice counts from the next block on. */
active [MEMBERS] proctype peer() {
end:
    do
    :: d_step { !HAS(stopped, _pid) -> away = away | 1 << _pid }
    :: d_step { !HAS(stopped, _pid) -> away = away | 1 << _pid; gone = gone | 1 << _pid }
    :: d_step { !HAS(stopped, _pid) -> away = away & ~(1 << _pid); gone = gone & ~(1 << _pid) }
    :: d_step { HAS(away & ~NEEDED, _pid) -> stopped = stopped | 1 << _pid }
    :: d_step { HAS(stopped & ~DIED, _pid) -> stopped = stopped & ~(1 << _pid) }
    od
}

active proctype ledger() {
    do
    :: atomic {
        stranded = SIZE(voters & ~stopped) < QUORUM(SIZE(voters));
        assert(!stranded);
        choose_seats();
        /* The rival block chooses the present voters again. */
        forked = CAN_FORK(COUNTED, voters);
        assert(!forked);
        voters = next;
        next = chosen;
        lone_voter = SIZE(next) == 1 && SIZE(ALL & ~gone) > 1 && next != voters;
        assert(!lone_voter);
#ifdef WITNESS
        assert(stopped == DIED);
#endif
        member = 0; count = 0; chosen = 0
    }
    od
}
