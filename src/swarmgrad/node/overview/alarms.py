"""What a peer's owner must hear of, although the peer goes on."""

from swarmgrad.node.events import Event, switch_runs

LISTED_RIVALS = 3
ERROR_SECONDS = 600
"""An error is shown until a block comes so much later."""


class Alarms:
    def __init__(self) -> None:
        self._rivals: dict[str, tuple[int, str]] = {}
        """By their signers."""
        self._left: dict[str, dict[str, tuple[int, str]]] = {}
        """The rivals of the runs that the folder has left."""
        self._dropped = self._error = ""
        self._error_time = 0.0

    def observe(self, event: Event) -> None:
        match event["event"]:
            case "rival":
                self._rivals[str(event["peers"])] = int(event["height"]), str(event["reason"])
            case "unfollowed":
                self._dropped = str(event["reason"])
            case "mishandled":
                self._error = f"some of this peer's work ended in an error, which is a bug: {event['reason']}"
                self._error_time = float(event["time"])
            case "committed" | "snapshot":
                recent = float(event["time"]) < self._error_time + ERROR_SECONDS
                self._dropped, self._error = "", self._error if recent else ""
            case "continued":
                self._rivals = switch_runs(self._left, event, self._rivals) or {}
                self._dropped = self._error = ""

    def standing(self) -> list[str]:
        """The highest rivals come first, since those who had the say early on can sign any number."""
        rivals = sorted(self._rivals.values(), reverse=True)[:LISTED_RIVALS]
        return [*(reason for _, reason in rivals), *filter(None, [self._dropped, self._error])]
