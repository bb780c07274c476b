"""My duties as a keeper of the coin. All follows from the ledger's state and my key, so nothing is saved."""

from swarmgrad.crypto import threshold
from swarmgrad.crypto.keys import Identity
from swarmgrad.protocol.rules.state.view import View
from swarmgrad.protocol.types.run import PeerId
from swarmgrad.protocol.types.statements import Dealing, WrongShare


class CoinKeeper:
    def __init__(self, identity: Identity) -> None:
        self._identity = identity
        self._dealt: dict[bytes, Dealing] = {}
        self._shares: dict[Dealing, int | None] = {}

    def _unseal(self, view: View, me: PeerId) -> dict[PeerId, int | None]:
        """By dealer. None for a wrong one."""
        key, curve, known = view.state.training.key, view.verifier.curve, self._shares
        if not key or me not in key.keepers:
            return {}
        for dealing in set(key.dealings.values()) - known.keys():
            opening = threshold.opening_of(curve, self._identity, dealing)
            known[dealing] = threshold.unseal(curve, dealing, key.keepers.index(me), opening)
        self._shares = {dealing: known[dealing] for dealing in key.dealings.values()}
        return {dealer: known[dealing] for dealer, dealing in key.dealings.items()}

    def part(self, view: View, me: PeerId, message: bytes) -> bytes | None:
        shares = self._unseal(view, me).values()
        if not shares or None in shares:
            return None
        return threshold.sign(view.verifier.curve, sum(filter(None, shares)), message)

    def complaints(self, view: View, me: PeerId) -> list[WrongShare]:
        key, curve = view.state.training.key, view.verifier.curve
        return [
            WrongShare(view.height, dealer, threshold.opening_of(curve, self._identity, key.dealings[dealer]))
            for dealer, share in sorted(self._unseal(view, me).items())
            if key and share is None
        ]

    def dealing(self, view: View, me: PeerId) -> Dealing | None:
        """The front of the keepers deal first, and more at each step that leaves the key unready."""
        key, members = view.state.training.next_key, view.state.membership.members
        if not key or me not in key.keepers[: key.lead * (2 + view.state.training.step - key.step)]:
            return None
        if (label := view.domain.dealing(key.seed, me)) not in self._dealt:
            bls_keys = [members[keeper].bls_key for keeper in key.keepers]
            dealt = threshold.deal(view.verifier.curve, self._identity, label, bls_keys, key.needed)
            self._dealt = {label: Dealing(view.height, *dealt)}
        return self._dealt[label]
