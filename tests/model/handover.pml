/* No fork across a change of voters.
 *
 * agreement.pml shows that voters who agree on who votes decide one block. Here that is reduced to
 * "an honest peer signs one block per height", and each peer works out the voters from its own chain.
 * Heights run in lockstep. That loses nothing, as a peer's moves at one height depend on no later one.
 *
 * Peer 0 is hostile and signs both blocks. Peers 4 and 5 wait to join. With a quorum above two thirds, one
 * change alone cannot split this swarm even under a wrong rule, so a layout may make three.
 *
 * A layout takes effect two heights after its block. A ban or a redraw takes effect at the next height.
 * A layout that waits for its roll call is the same to this model as a later block that schedules it.
 * An interlude puts off a layout that is due, since an exchange is under way.
 *
 * Mutants:
 *   OWN_VOTERS   a block's certificate is counted among the voters that the block itself schedules
 *   OWN_CLOCK    a peer may take up a scheduled layout before its height
 *   OWN_EXCHANGE a peer puts off a layout by what it sees of the exchange, and not by the block
 * WITNESS fails when a block commits after a ban and a new layout, to show that one can.
 */

#define PEERS 6
#ifndef HEIGHTS
#define HEIGHTS 4
#endif
#define HOSTILE 1 /* sets of peers are bit masks */
#define FOUNDERS 15
#define JOINERS 48
#define ABSENT 8

#define HAS(set, peer) ((set) >> (peer) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define CERTIFIED(block, set) (SIZE(signers[block] & (set)) >= 2 * SIZE(set) / 3 + 1)

mtype = { nothing, ban, join, evict, join_and_evict, redraw, interlude }
#define JOINED(change) (change == join || change == join_and_evict -> JOINERS : 0)
#define EVICTED(change) (change == evict || change == join_and_evict -> ABSENT : 0)
#define LAYOUT(set, change) (((set) | JOINED(change)) & ~EVICTED(change))

#ifdef OWN_VOTERS
#define COUNTED(block) LAYOUT(voters[peer], content[block])
#else
#define COUNTED(block) voters[peer]
#endif

byte voters[PEERS] = FOUNDERS; /* of this height, in each peer's view */
mtype scheduled[PEERS] = nothing; /* by the last block, for the next height */
mtype content[2]; /* of the two rival blocks */
byte signers[2];
bool committed[2];
byte height, peer, block;

inline commit() {
    committed[block] = true;
    assert(!(committed[0] && committed[1]));
#ifdef WITNESS
    assert(voters[peer] != (LAYOUT(FOUNDERS, join_and_evict) & ~HOSTILE));
#endif
    if
    :: content[block] == interlude
#ifdef OWN_EXCHANGE
    :: content[block] == nothing
#endif
    :: content[block] != interlude ->
        voters[peer] = LAYOUT(voters[peer], scheduled[peer]) & ~(content[block] == ban -> HOSTILE : 0);
        if :: content[block] == redraw -> voters[peer] = LAYOUT(voters[peer], join_and_evict) :: else fi;
        scheduled[peer] = content[block];
    fi;
#ifdef OWN_CLOCK
    if :: voters[peer] = LAYOUT(voters[peer], scheduled[peer]) :: skip fi
#endif
}

active proctype swarm() {
    for (height : 1 .. HEIGHTS) {
        atomic {
            for (block : 0 .. 1) {
                if
                :: content[block] = nothing
                :: content[block] = ban
                :: content[block] = join
                :: content[block] = evict
                :: content[block] = join_and_evict
                :: content[block] = redraw
                :: content[block] = interlude
                fi;
                signers[block] = HOSTILE;
                committed[block] = false
            }
        }
        /* Even a peer that is no voter may sign: it is for those who count to leave it out. */
        for (peer : 1 .. PEERS - 1) {
            if
            :: signers[0] = signers[0] | 1 << peer
            :: signers[1] = signers[1] | 1 << peer
            :: skip
            fi
        }
        for (peer : 1 .. PEERS - 1) {
end_no_certificate:
            atomic {
                if
                :: CERTIFIED(0, COUNTED(0)) -> block = 0
                :: CERTIFIED(1, COUNTED(1)) -> block = 1
                fi;
                commit()
            }
        }
        atomic { signers[0] = 0; signers[1] = 0; content[0] = nothing; content[1] = nothing; block = 0 }
    }
}
