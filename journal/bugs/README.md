# Bugs

Each bug has a file here. Those that are not listed below are fixed, or their mechanism is gone. A title may also cover a part that is fixed:
the paragraph that begins with **Open.** or **Limit.** says what remains. Each listed file names a strict expected failure that shows it, or says that it has none.
A limit has an argument that no fix is possible.

## Open

- [Liars could certify the wrong root of one faulty machine](liars-join-a-faulty-root.md)
- [Two members with addresses that cannot reach each other slow the run (NE3)](unlinked-pair-gets-no-relay.md)
- [Batches come too late from a source behind NAT (PO2)](source-behind-nat-starves-crews.md)
- [One passing error can stop a peer's model for good (RV6)](one-error-stops-the-model.md)
- [Several liars can have a relay pass on megabytes a second](many-liars-fill-an-untimed-uplink.md)
- [Members at one step can get different ids from `migrate`](migrations-differ-by-cached-state.md)
- [When fewer members came than expected, the optimizer changed in silence (US1)](short-steps-change-the-optimizer.md)
- [Momentum moves a weight in the steps that give it no gradient](momentum-moves-idle-weights.md)
- [A newcomer got its seat before it knew any address but its inviter's (RC3)](seated-newcomer-knows-no-address.md)
- [Members who come and go within a minute take the quorum with them](quick-turnover-loses-the-quorum.md)
- [A stored plain run on unlike processors pauses after the upgrade](mixed-processors-pause-after-migration.md)
- [A try waits for its deadline although its crew has left](try-waits-for-a-crew-that-left.md)
- [Members that come and go slow rounds down, and very quick changes stop steps](turnover-slows-steps.md)
- [Spare invitations keep newcomers idle](spare-invitations-idle-newcomers.md)
- [A peer that is away when the run ends never gets the final model](absent-at-the-end.md)
- [Attackers can slow the swarm a great deal](attackers-slow-the-swarm.md)
- [A volunteer could build the task from another configuration file](configuration-files-unchecked.md)
- [When a run diverges, some peers never stop and never learn why](diverged-peers-wait.md)
- [Some scripts failed at `init` with a misleading message](misleading-script-errors.md)
- [A newcomer may never catch up](newcomer-never-catches-up.md)
- [Founding made a script delete its newest checkpoints, and its false clock can hang a gradient](false-date-deletes-files.md)
- [With very few dialable members, each is linked to everybody](relays-link-to-everybody.md)
- [Rot in a task's files can reach a signed gradient](rot-reaches-a-gradient.md)
- [BLS signing is not strictly constant in time](signing-time-varies.md)
- [A peer can take more memory than `init` says](memory-limit-taken-for-free-memory.md)
- [A watching archive does not find its gaps at an archive behind NAT](archive-behind-nat.md)
- [A bit that flips while Muon or a flag writes new parameters can be signed](rot-in-the-moments-is-signed.md)
- [A peer that waits for data does not vote](waiting-for-data-stops-votes.md)
- [Peers fetch several times the data that they train on](fetches-grow-with-checkers.md)
- [A lone relay whose disk was full stopped peers that cannot punch (Z27)](full-relay-stops-the-swarm.md)
- [A script's helper module kept a damaged file, and its honest peer was banned](helper-keeps-damaged-file.md)
- [A volunteer with another version of a script's helper was admitted and then banned](helper-not-in-digest.md)
- [Rare hidden state in a task escapes founding](rare-hidden-state.md)
- [A member on 0.3.0 is not told to upgrade for a new successor](old-member-gets-no-advice.md)
- [A slowdown of all machines fails try after try](slowdown-fails-tries.md)
- [On slow lines, some members get a step late](missed-slices-wait-behind-the-next-step.md)
- [A slow majority sets the pace](slow-majority-sets-the-pace.md)
- [A run waits once 65,536 batches are missing](missing-batches-stop-the-run.md)
- [`verify` of an unmigrated folder checks no evidence for its bans](old-bans-are-not-verified.md)
- [Format 7 misses time limits that format 6 met](slower-to-react.md)
- [A run never begins if fewer than `min_peers` come (US3)](too-few-for-min-peers.md)
- [A run of seven pauses with four members awake](seven-members-need-five.md)
- [An idle newcomer is shown as catching up (US6)](idle-newcomer-seems-behind.md)
- [Short steps make the last step and the time left too small (US7)](short-steps-hide-the-time-left.md)
- [Seven faults of the dashboard](seven-dashboard-faults.md)

## Limits of the design

- [Calls of a single tool that a table wrote as JSON keep their null arguments](formats-read-differently.md)
- [A leaver took the last copy of the data with it (NE2, BA1, BA7)](leaver-takes-the-last-copy.md)
- [Enrolment passed for a sign of life, and for a vote (I7, F2)](last-arrival-seats-the-dead.md)
- [A widened task compares in float32 after a library's cast by `dtype`](single-times-lose-their-digits.md)
- [A tie or a large feature got honest machines convicted in float64](ties-convict-in-float64.md)
- [A passing spell of errors gave up sound batches, or ended the run](errors-give-up-sound-batches.md)
- [What only a script's loop did was dropped without a word (SC5, SC8, FR6)](only-the-loop-does-it.md)
- [Peers fetch several times the data that they train on](fetches-grow-with-checkers.md)
- [Two ledgers of one run went on side by side without a word](rival-ledger-unnoticed.md)
- [Attackers can slow the swarm a great deal](attackers-slow-the-swarm.md)
- [A flaky machine signed wrong results, and one whose fault repeats still does](flaky-machine-signs.md)
- [The only voter can vouch for an old disk of its own, and train a second ledger](folder-vouches-for-itself.md)
- [A run whose founders leave before its first step cannot begin](founders-leave-before-the-start.md)
- [A lone relay whose disk was full stopped peers that cannot punch](full-relay-stops-the-swarm.md)
- [When all the others stop, they can hand over to a voter that has just died](handover-to-a-dead-voter.md)
- [The last voter leaves without waiting for its successor](last-voter-leaves-its-successor.md)
- [A member can make its neighbours dial a third party](members-aim-dials.md)
- [An old disk that was restored at a reboot still counts as a witness for others (K2, a limit of the design)](old-disks-as-witnesses.md)
- [A peer notices the end of a long outage late](outage-noticed-late.md)
- [Past voters can sign a second ledger for an empty disk (a limit of the design)](past-voters-sign-another-ledger.md)
- [The swarm pauses for good after many lost disks and one silent voter](pause-after-many-lost-disks.md)
- [An honest peer was banned when both of its passes erred alike](both-passes-err-alike.md)
- [Rare hidden state in a task escapes founding](rare-hidden-state.md)
- [One reboot during a handover stopped a run whose voters were all up](reboot-during-a-handover.md)
- [An unused invitation reads the data and the model without joining](unused-invitation-reads-the-run.md)
- [A calm swarm learns rare classes worse than one process](rare-classes-are-clipped.md)
- [With very few dialable members, each is linked to everybody](relays-link-to-everybody.md)
- [A newcomer can follow the ledger of a liar that once was the only voter](lost-disk-follows-a-past-only-voter.md)
- [A pair of members pauses while one is away](pair-pauses-while-one-is-away.md)
