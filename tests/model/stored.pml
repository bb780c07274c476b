/* No step of format 7 is committed unless most honest voters of its block have the aggregate on disk.
 *
 * Member 0 is hostile, and signs `Stored` without holding anything. The others receive the aggregate, sync it,
 * sign and crash in any order, whether or not they have a seat. The voters change at any moment. The first try
 * may fail, and the second then has the same aggregate. A member may lag, and still work on the first.
 *
 * Mutants:
 *   SIGN_BEFORE_SYNC  a member signs for an aggregate that is only in its memory
 *   ANY_SIGNERS       signers without a seat count towards the quorum
 *   FIRST_VOTERS      the quorum is of the voters at the time of the plan
 *   MAJORITY          over half of the voters are enough
 *   NO_TRY            a signature does not name its try
 *   OWN_DEADLINE      a member deletes the aggregate at its own deadline, before the try has failed
 * WITNESS fails when the second try makes a step among other voters, to show that it can.
 */

#define MEMBERS 5
#define HOSTILE 1 /* sets of members are bit masks */
#define FOUNDERS 15
#define HAS(set, member) ((set) >> (member) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

#ifdef MAJORITY
#define QUORUM(set) (SIZE(set) / 2 + 1)
#else
#define QUORUM(set) (2 * SIZE(set) / 3 + 1)
#endif
#ifdef NO_TRY
#define SIGNERS (HOSTILE | said[0] | said[1])
#else
#define SIGNERS (HOSTILE | said[attempt])
#endif
#if defined(ANY_SIGNERS)
#define STORED (SIZE(SIGNERS) >= QUORUM(voters))
#elif defined(FIRST_VOTERS)
#define STORED (SIZE(SIGNERS & FOUNDERS) >= QUORUM(FOUNDERS))
#else
#define STORED (SIZE(SIGNERS & voters) >= QUORUM(voters))
#endif
#ifdef SIGN_BEFORE_SYNC
#define MAY_SIGN (memory | disk[mine])
#else
#define MAY_SIGN disk[mine]
#endif
#ifdef OWN_DEADLINE
#define MAY_DELETE (mine <= attempt)
#else
#define MAY_DELETE (mine < attempt)
#endif

byte voters = FOUNDERS;
bit attempt; /* the ledger's present try */
byte memory, disk[2], said[2]; /* the last two are by try */
bool unsaved;

proctype honest(byte me) {
    bit mine; /* the try that this member works on */
end:
    do
    :: memory = memory | 1 << me
    :: memory = memory & ~(1 << me) /* a crash */
    :: atomic { HAS(memory, me) -> disk[mine] = disk[mine] | 1 << me }
    :: atomic { HAS(MAY_SIGN, me) -> said[mine] = said[mine] | 1 << me }
    :: atomic { MAY_DELETE -> disk[mine] = disk[mine] & ~(1 << me); mine = attempt }
    od
}

init {
    atomic { run honest(1); run honest(2); run honest(3); run honest(4) }
    do
    :: voters = FOUNDERS
    :: voters = 29 /* member 4 takes the seat of member 1 */
    :: voters = 31
    :: attempt = 1
    :: atomic {
        STORED ->
        unsaved = 2 * SIZE((disk[0] | disk[1]) & voters) <= SIZE(voters & ~HOSTILE);
        assert(!unsaved);
#ifdef WITNESS
        assert(attempt == 0 || voters == FOUNDERS);
#endif
    }
    od
}
