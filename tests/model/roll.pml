/* No sequence of joins, nights, leaves and omissions gives the hostile a third of the seats, or strands a run.
 *
 * Peers are counted, not named, and agreement within a height is taken from agreement.pml. One founder has
 * invited PLANNED - 1 others. The adversary picks every move, including the honest peers' own: who joins when,
 * who sleeps, who leaves, and whom the leaders leave out of their blocks. It holds at most 15% of the roll and
 * the unused invitations together, and may use all of its invitations first.
 *
 * Mutants:
 *   NO_FLOOR      those present get the seats, however few they are
 *   NO_PLAN       unused invitations do not count
 *   NO_ROLL_CALL  a layout begins without an answer from a quorum of its own voters
 *   ANY_EXPIRY    honest members expire even if the hostile are then over 15% of the roll
 * WITNESS fails when absentees fill the floor of a roll that has shrunk, to show that this is reached.
 */

#ifndef PLANNED
#define PLANNED 20
#endif

#define HOSTILE(members) (15 * (members) / 100)
#define FLOOR(members) (3 * (HOSTILE(members) + (HOSTILE(members) + 5) / 6) + 1)
#define QUORUM(voters) (2 * (voters) / 3 + 1)

/* Honest members: seated and awake, seated and asleep, without a seat, and waiting to be on the roll. */
byte awake = 1, asleep, unseated, waiting;
/* Hostile members: seated, without a seat, and waiting. */
byte bad, lurking, bad_waiting;
byte unused = PLANNED - 1, counted;

#define VOTERS (awake + asleep + bad)
#define ROLL (VOTERS + unseated + lurking)
#define WAITING (waiting + bad_waiting)
#define ALL_BAD (bad + lurking + bad_waiting)
#define INVITED (ROLL + WAITING + unused)
/* A block needs a quorum. The hostile vote when it suits them. */
#define BLOCKS (awake + bad >= QUORUM(VOTERS))

#ifdef NO_PLAN
#define SIZE ROLL
#define GATHERED true
#else
#define SIZE (ROLL + (counted < unused + WAITING -> counted : unused + WAITING))
#define GATHERED (ROLL + WAITING >= FLOOR(INVITED))
#endif

#ifdef NO_FLOOR
#define SEATS 1
#else
#define SEATS FLOOR(SIZE)
#endif

#ifdef NO_ROLL_CALL
#define ANSWERED true
#else
#define ANSWERED (next_awake + next_bad >= QUORUM(next_awake + next_asleep + next_bad))
#endif

/* The coming layout, and how many of its seats absentees fill. */
byte next_awake, next_asleep, next_bad, honest, hostile;

inline reseat() {
    honest = awake + asleep + unseated;
    hostile = bad + lurking;
    select(next_awake : 0 .. honest);
    select(next_bad : 0 .. hostile);
    /* Whoever is not shown present counts as absent, so the floor is filled with the sleeping. */
    next_asleep = (next_awake + next_bad < SEATS -> SEATS - next_awake - next_bad : 0);
    if
    :: next_awake + next_asleep <= honest && ANSWERED ->
        awake = next_awake; asleep = next_asleep; unseated = honest - awake - asleep;
        bad = next_bad; lurking = hostile - bad;
        assert(3 * bad < VOTERS);
        /* The old voters could go on, so the new ones must be able to. */
        assert(awake + bad >= QUORUM(VOTERS));
#ifdef WITNESS
        assert(!(asleep > 0 && bad > 0 && INVITED < PLANNED));
#endif
    :: else
    fi;
    next_awake = 0; next_asleep = 0; next_bad = 0; honest = 0; hostile = 0
}

#ifdef ANY_EXPIRY
#define MAY_SHRINK true
#else
#define MAY_SHRINK (ALL_BAD <= HOSTILE(INVITED - 1))
#endif

active proctype collective() {
end:
    do
    :: d_step { awake > 0 -> awake--; asleep++ }
    :: d_step { asleep > 0 -> asleep--; awake++ }
    :: d_step { BLOCKS && unused > 0 -> unused--; waiting++ }
    :: d_step { BLOCKS && unused > 0 && ALL_BAD < HOSTILE(INVITED) -> unused--; bad_waiting++ }
    :: d_step {
        BLOCKS && WAITING > 0 && GATHERED ->
        unseated = unseated + waiting; lurking = lurking + bad_waiting;
        waiting = 0; bad_waiting = 0; counted = unused
    }
    /* A member expires or leaves for good, an invitation is withdrawn, or an attacker is banned. */
    :: d_step { BLOCKS && unseated > 0 && MAY_SHRINK -> unseated-- }
    :: d_step { BLOCKS && unused > 0 && MAY_SHRINK -> unused-- }
    :: d_step { BLOCKS && bad > 0 -> bad--; assert(3 * bad < VOTERS) }
    :: atomic { BLOCKS -> reseat() }
    od
}
