/* An honest peer that begins the next height on a proposal gives no evidence against itself, and keeps its lock.
 *
 * Two rival blocks are proposed for this height, in any order and any number of times. Work on top of a block,
 * such as a tile, may come out differently each time that it is begun. The disk holds one record of votes.
 * A restart draws a new nonce, so it forgets what was signed.
 *
 * Mutants:
 *   NO_PARENT   statements do not name the block that they build on
 *   RETURN      a peer that has left a proposal for its rival may run ahead again
 *   VOTE_AHEAD  a peer may vote at the next height before this one's commit is on its disk
 * WITNESS fails when work on both rivals has been signed, to show that it can be.
 */

#define NONE 2
#ifdef NO_PARENT
#define SLOT(parent) 0
#else
#define SLOT(parent) parent
#endif

/* On disk. */
bit record_is_ahead, commit_saved;
byte saved_lock = NONE;

/* In memory. */
byte ahead = NONE, committed = NONE, work[2] = NONE;
bit ran_ahead, begun;

/* What the others have seen. */
byte precommitted = NONE;

inline begin(parent) {
  byte result;
  if :: result = 0 :: result = 1 fi;
  assert(work[SLOT(parent)] == NONE || work[SLOT(parent)] == result);
  work[SLOT(parent)] = result;
  result = 0
}

active proctype peer() {
  byte block;
  do
  :: atomic { committed == NONE -> /* A proposal comes. */
      if :: block = 0 :: block = 1 fi;
      if
      :: !ran_ahead -> ran_ahead = 1; ahead = block; begin(block)
#ifdef RETURN
      :: ran_ahead && ahead != block -> ahead = block; begin(block)
#endif
      :: skip
      fi;
      block = 0 }
  :: atomic { committed == NONE && !record_is_ahead && saved_lock == NONE ->
      if :: saved_lock = 0 :: saved_lock = 1 fi;
      assert(precommitted == NONE || precommitted == saved_lock);
      precommitted = saved_lock }
  :: atomic { committed == NONE -> if :: committed = 0 :: committed = 1 fi }
  :: committed != NONE -> commit_saved = 1
  :: atomic { commit_saved && committed != NONE && !begun -> /* Adopt the work, or begin afresh. */
      begun = 1;
      if :: ahead != committed -> begin(committed) :: else fi }
#ifdef VOTE_AHEAD
  :: atomic { ahead != NONE -> record_is_ahead = 1; saved_lock = NONE }
#endif
  :: atomic { begun -> record_is_ahead = 1; saved_lock = NONE }
  :: atomic { /* A restart. A record for a later height tells nothing about this one. */
      ahead = NONE; work[0] = NONE; work[1] = NONE; ran_ahead = 0; begun = 0;
      if :: !commit_saved -> committed = NONE; record_is_ahead = 0 :: else fi }
#ifdef WITNESS
  :: assert(work[0] == NONE || work[1] == NONE)
#endif
  od
}
