/* A live member is never evicted if the window holds a block that an honest leader wrote.
 *
 * A layout is scheduled at the end of each window, and takes effect two blocks later. It evicts members
 * that no block in the window shows present, as far as the floor of roll.pml lets it. Presences are signed, so
 * a hostile leader can omit them but not forge them.
 * The last member joins with the first layout, in the middle of a window.
 *
 * Mutants:
 *   LAST_BLOCK_ONLY   absence is judged by the window's last block
 *   NO_GRACE          a member is judged on a window that began before it joined
 *   INCOMPLETE_BLOCK  an honest leader lacks a presence: it came late, or the leader had to propose a
 *                     hostile leader's locked block again
 * WITNESS fails when anyone is evicted, to show that someone can be.
 */

#define MEMBERS 4
#define WINDOW 3
#define WINDOWS 4
#define NEWCOMER (1 << (MEMBERS - 1)) /* sets of members are bit masks */

#define HAS(set, member) ((set) >> (member) & 1)

/* The ledger. */
byte members = NEWCOMER - 1, joining, leaving;
byte judged; /* members since the window began */
byte shown;

/* What really happened in this window. */
byte live; /* never failed to send a presence while a member */
bool honest_leader;

byte window, height, member, sent, listed, absent;

inline any_subset(subset, set) {
    subset = 0;
    for (member : 0 .. MEMBERS - 1) {
        if :: HAS(set, member) -> subset = subset | 1 << member :: skip fi
    }
}

inline commit_block() {
    any_subset(sent, members);
    live = live & (sent | ~members);
    if
    :: any_subset(listed, sent)
    :: honest_leader = true; listed = sent
#ifdef INCOMPLETE_BLOCK
    :: honest_leader = true; any_subset(listed, sent)
#endif
    fi;
#ifdef LAST_BLOCK_ONLY
    shown = 0;
#endif
    shown = shown | listed;
    sent = 0; listed = 0
}

inline schedule_layout() {
#ifdef NO_GRACE
    judged = members;
#endif
    absent = members & judged & ~shown;
    /* Which of the absent go first does not matter, so every choice is tried. */
    any_subset(leaving, absent);
    joining = (window == 1 -> NEWCOMER : 0);
    assert(!honest_leader || (leaving & live) == 0);
#ifdef WITNESS
    assert(leaving == 0);
#endif
    absent = 0
}

active proctype ledger() {
    for (window : 1 .. WINDOWS) {
        atomic { judged = members; shown = 0; live = (1 << MEMBERS) - 1; honest_leader = false }
        for (height : 1 .. WINDOW) {
            atomic {
                if
                :: height == 2 -> members = (members | joining) & ~leaving; joining = 0; leaving = 0
                :: else
                fi;
                commit_block()
            }
        }
        atomic { schedule_layout() }
    }
}
