# Sign-up, crowds and watchers

## The problem

At 5bb052e no way of letting the public in worked. A form needed the organizer's voting key on the web server. Printing 200 invitations for it left two of three newcomers idle. An open run took 73 steps to admit 14.

## Sign-up keys

The organizer signs a key together with two limits, and each invitation of that key carries this signature. Entering the key in the ledger first would save about 100 bytes for each member, but the page would not work until the organizer's peer had run.

The hard part is what to count on the roll, since [attackers come first](roll.md) and nobody knows how many lines a page has written. These options were compared by reasoning, and only the last was built.

| The roll counts | Why not |
|---|---|
| only those who have come | Three attackers who sign up first are 3 of 4 voters, and ban the founder |
| all of the key's uses | That is the 200 printed invitations again |
| only those who have come, and it grows by 15% a day | 1,800 members would take about 45 days |
| one day's allowance, at all times | Three friends behind a key for 20 a day would never vote |
| what is left of the day, until that ends | chosen |

So a vote waits for a day at most, unless printed invitations or another key's day hold it up. The price is a stronger assumption: 15% must hold of those who have come by the end of each day. An attacker who alone signs up for a whole day gets its seats.

A day is a fixed window that its first admission opens. A sliding one would never end for those who wait, as long as people trickle in. Two days' admissions can therefore come within minutes of each other. A run that has not begun used to make no blocks, so it now makes beats while a day is open.

## Places without a vote

No rule can seat three of 200 invited, since all three may be hostile. But the limit on their *work*, a tenth of the seats, was from when a gradient counted unchecked. Voters now repeat every one, so the limit became three places for each seat.

That alone failed. Voters repeat a gradient before they know whether it comes, and every lie costs an exchange, so a hostile crowd cut the goodput to a quarter for as long as it liked. So those who lie or give nothing are *doubted*, and share the old tenth.
We first meant to close the places for everybody after a wave of lies. That would have let a few keys idle an honest crowd.

What it costs:

- Honest inputs are no longer sure to be most of a slice while many wait for a vote. Every input is true, so what remains is [steering by choice](steering.md). That was not measured at such a share.
- Members without a vote check nothing, so they add little speed until they are seated: steps get larger and longer.
- Where few train, newcomers have only their share of the trainers' places.
- In an open run the voters may grow by a quarter in a layout, where it was a tenth. Neither pace stops somebody with many keys for longer than some dozens of steps.

## Watchers

A guest already follows the ledger and the model while it gets ready, so a watcher is a guest that never applies. Its pass is signed for another purpose, is never used up, and is revoked like a sign-up key.

A cap on watchers for each member would let the first few hold every place, as each dials twelve members. So they share one account of bytes instead. The last voter also took any guest for its successor and waited for it, so a watcher says what it is.
In an open run nothing makes it say so, and it is then served like any applicant.
