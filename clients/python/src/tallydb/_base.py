"""What the blocking client and the asyncio client share."""

import copy
import math
import os
from collections.abc import Sequence
from pathlib import Path
from typing import Self

from ._connection import Connection

# Timers fail on an endless wait. This is as long as the other libraries' can be.
MAX_TIMEOUT = 24 * 86_400


def _capped(seconds: float) -> float:
    if math.isnan(seconds):
        raise ValueError("a timeout must be a number")
    return float(min(seconds, MAX_TIMEOUT))


class BaseClient:
    def __init__(
        self,
        addresses: Sequence[str],
        *,
        # TLS gains encryption, and lets a token be sent. It is off because a cluster has none until
        # it is given certificates; turn it on for every cluster that has them. Neither its gain nor
        # its cost to a client was measured. See journal/security.md.
        tls: bool = False,
        ca: str | os.PathLike[str] | None = None,
        token: str | None = None,
        timeout: float = 30,
        silence_timeout: float = 3,
        history: str | None = None,
    ) -> None:
        """Returns at once, and connects in the background. After a fork, make a new client.

        Args:
            addresses: The gRPC addresses of some nodes, as host:port. Give several, to survive the
                loss of one.
            tls: Whether to use TLS. `ca` implies it.
            ca: A PEM file with the authority to trust, in place of the usual ones.
            token: For a secure cluster.
            timeout: How many seconds a call may take, with all its retries.
            silence_timeout: The client leaves a node that has owed answers for this many seconds,
                and has sent no useful one.
            history: The `history` that the program's timestamps and cursors are of. They may then lie
                in the gap that a restore or a recovery has left.
        """
        if isinstance(addresses, str) or not addresses:
            raise ValueError("give a list of addresses")
        tls = tls or ca is not None
        if token and not tls:
            raise ValueError("a token is sent only over TLS")
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("the token has a character that no header can hold, such as a newline")
        if history and not (history.isascii() and history.isprintable()):
            raise ValueError("the history has a character that no header can hold, such as a newline")
        roots = None if ca is None else Path(ca).read_bytes()
        self._timeout = _capped(timeout)
        self._connection = Connection(addresses, roots, tls, token, _capped(silence_timeout), history)

    def with_timeout(self, seconds: float) -> Self:
        """Gives a view of this client, on the same connection, whose calls have another timeout."""
        view = copy.copy(self)
        view._timeout = _capped(seconds)
        return view

    @property
    def address(self) -> str:
        """That of the node that the client is using."""
        return self._connection.address

    @property
    def history(self) -> str | None:
        """The history of the books that the client keeps to, or None until a node has answered."""
        return self._connection.history

    def close(self) -> None:
        """Ends the calls under way, and all later ones, with `Closed` or `OutcomeUnknown`."""
        self._connection.close()
