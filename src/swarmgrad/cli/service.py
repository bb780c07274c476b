"""Whether a peer stays after the last step, if its owner has not said."""

import os

from swarmgrad.node.home import Home


def stays_by_default(home: Home) -> bool:
    """The organizer's service does, since no finished peer can know that no member will be back.

    systemd names a service's main process. A peer that a script starts is not that, and the script may wait.
    """
    is_service = os.environ.get("SYSTEMD_EXEC_PID") == str(os.getpid())
    return is_service and home.identity().key == home.run().inviter
