# Guests in the ring

**Status: current.** The rules are in `rules/ring.py`, `rules/calls.py` and `rules/crews.py`.

## Why guests cost no odds

A call fixes two sets before its seed is known: the n members that are ready, and the guests, who are the rest of the census. The seed then puts all of them in one random order. The need is that of a ring of n members with f hostile ones.

1. The census has at most f hostile members, so at least n − f of the ready ones are honest. Choose n − f of those, and call them the *posts*. This choice does not depend on the seed.
2. Strike out everybody but the posts and the hostile, whether these are guests or not. What is left of a random order is a random order. It has n − f honest members and at most f hostile ones, which is just the ring that the need was computed for.
3. Suppose that hostile members alone are enough: some stretch has s of them and g gaps, and s is at least need(g). No post has signed and no post is a guest, so each post in the stretch is one of the g gaps.
4. So the smaller ring has a stretch with s hostile members and at most g honest ones. The need never falls as the gaps rise, so that is one of the events whose chances the need has added up.

Nothing here depends on who is awake later, or on who is dealt into a crew. A member that joins after the call is no guest, since it could choose its number and so its place. A hashed ring's hash covers the set of guests too, so each order that attackers look at still costs them one hash.

`tests/protocol/test_odds.py` goes through every order of small rings with guests of both kinds, and counts the chance for each ring of a long run by another formula.
