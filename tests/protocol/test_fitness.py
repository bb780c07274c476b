"""Which convictions count together, towards more than can be hostile."""

from swarmgrad.protocol.rules.state import roll
from swarmgrad.protocol.rules.trials import fitness


def test_convicts_who_have_left_do_not_count_with_their_replacements(court):
    state, rules = court.state.draft(), court.view.run.rules
    for _ in range(3):
        convicts = range(len(state.membership.members) - 3, len(state.membership.members))
        for peer in convicts:
            fitness.note_conviction(state, peer)
        assert not fitness.too_many_convicted(rules, state)
        for peer in convicts:
            roll.mark_away(state, peer, for_good=True)
        state.membership.members = [*state.membership.members, *state.membership.members[:3]]
