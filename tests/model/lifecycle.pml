/* The lifecycle of protocol/lifecycle.py: no fork after lost disks, and no run stranded by those who leave.
 *
 * Agreement is reduced to "a peer signs one block per height, and its disk remembers which". A block either
 * keeps the voters or deals new ones, and holds the entry of every start so far. Nobody lies here, but a lost
 * disk may come back with any earlier part of the ledger, and a peer may lag for ever.
 *
 * Mutants:
 *   ASK_VOTERS   a lost disk votes once all voters of its height have answered, one of them with its own disk
 *   ANY_ENTRY    an entry of an earlier start clears it
 *   GO_AT_DEAL   a leaver stops as soon as it has the block that frees its seat
 *   GO_UNNOTICED a member without a seat stops before a block has its notice
 *   ANY_LAYOUT   a layout may need the votes of members that have given notice
 * WITNESS fails when a lost disk votes again in a run that a voter has left, to show that this is reached.
 */

#define PEERS 3
#ifndef HEIGHTS
#define HEIGHTS 3
#endif
#ifndef LOSSES
#define LOSSES 2
#endif

#define HAS(set, peer) ((set) >> (peer) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define QUORATE(some, set) (SIZE((some) & (set)) >= 2 * SIZE(set) / 3 + 1)
#define SIGNERS(h, dealt) signers[8 * (h) + (dealt)]

byte voters[HEIGHTS + 1]; /* those that each block names for the next */
byte signers[8 * HEIGHTS]; /* for each parent, and each set of voters that a block may name */
byte tip, losses;
byte saved[PEERS]; /* the last block on each disk */
bool voted[PEERS]; /* on the block after that */
byte cleared_at[PEERS]; /* a lost disk follows until it has this block */
byte noticed_at[PEERS]; /* the block that holds its notice to leave */
byte stopped; /* sets of peers are bit masks */
#ifdef WITNESS
byte once_lost;
#endif

#define LOST(peer) (saved[peer] < cleared_at[peer])
#define LEVEL(peer) (!HAS(voters[saved[me]], peer) || saved[peer] <= saved[me])
#define SOUND(peer) (HAS(voters[saved[me]], peer) && !LOST(peer))
#define HOLDS(peer, h) (!HAS(stopped, peer) && saved[peer] >= (h))
#define SERVED(h) (HOLDS(0, h) || HOLDS(1, h) || HOLDS(2, h))
#define NOTICED(peer, h) (noticed_at[peer] > 0 && noticed_at[peer] <= (h))
#define AWAY(h) (NOTICED(0, h) | NOTICED(1, h) << 1 | NOTICED(2, h) << 2)
#define UNSEATED (saved[me] > 0 && !HAS(voters[saved[me] - 1] | voters[saved[me]], me))
#if defined(GO_AT_DEAL)
#define RELEASED (NOTICED(me, saved[me]) && !HAS(voters[saved[me]], me))
#elif defined(GO_UNNOTICED)
#define RELEASED (noticed_at[me] > 0 && UNSEATED)
#else
#define RELEASED (NOTICED(me, saved[me]) && UNSEATED)
#endif
#ifdef ANY_LAYOUT
#define ANSWERED(dealt) true
#else
#define ANSWERED(dealt) QUORATE(~AWAY(saved[me] + 1), dealt)
#endif

active [PEERS] proctype peer() {
    byte me = _pid, dealt;
    if :: me == 0 -> select(dealt : 1 .. 7); voters[0] = dealt; dealt = 0 :: else -> voters[0] fi;
end:
    do
    :: atomic { /* voting */
        saved[me] < HEIGHTS && HAS(voters[saved[me]], me) && !LOST(me) && !voted[me] ->
        select(dealt : 1 .. 7);
        if :: ANSWERED(dealt) :: else -> dealt = voters[saved[me]] fi;
        voted[me] = true;
        SIGNERS(saved[me], dealt) = SIGNERS(saved[me], dealt) | 1 << me;
#ifdef WITNESS
        assert(!(HAS(once_lost, me) && (stopped & voters[0])));
#endif
        if
        :: QUORATE(SIGNERS(saved[me], dealt), voters[saved[me]]) ->
            assert(saved[me] == tip || voters[saved[me] + 1] == dealt);
            if :: saved[me] == tip -> tip++; voters[tip] = dealt :: else fi;
            saved[me]++; voted[me] = false
        :: else
        fi;
        dealt = 0
    }
    :: d_step { SERVED(saved[me] + 1) -> saved[me]++; voted[me] = false } /* following */
    :: atomic { /* a lost disk, or an old copy that its marks give away */
        losses < LOSSES -> losses++;
        select(dealt : 0 .. saved[me]);
        saved[me] = dealt; dealt = 0; voted[me] = false;
#ifdef ANY_ENTRY
        cleared_at[me] = (cleared_at[me] -> cleared_at[me] : tip + 1);
#else
        cleared_at[me] = tip + 1;
#endif
#ifdef WITNESS
        once_lost = once_lost | 1 << me
#endif
    }
#ifdef ASK_VOTERS
    :: d_step { LOST(me) && LEVEL(0) && LEVEL(1) && LEVEL(2) && (SOUND(0) || SOUND(1) || SOUND(2)) -> cleared_at[me] = 0 }
#endif
    :: d_step { !noticed_at[me] -> noticed_at[me] = tip + 2 } /* the next block may be proposed already */
    :: atomic { !LOST(me) && RELEASED -> stopped = stopped | 1 << me; break }
    od
}

/* Those who remain are a quorum, and unless disks were lost one of them has the last block. */
active proctype watch() {
    bool carried; /* it stays false, and names the assertion */
end:
    atomic { voters[0] && stopped && !(QUORATE(~stopped, voters[tip]) && (losses || SERVED(tip))) -> assert(carried) }
}
