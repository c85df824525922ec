"""When to send a request again, and what its failure says about a write."""

import random
import time
from typing import Any

from ._errors import Error, IdConflict, OutcomeUnknown, Unavailable
from .v1.stream_pb2 import StreamAnswer

# A pause is random up to a bound, which doubles from the first to the last ("full jitter").
FIRST_PAUSE = 0.01
LAST_PAUSE = 1.0


class Retries:
    """The history of one call's tries."""

    __slots__ = ("_bound", "_deadline", "_in_doubt", "_is_write")

    def __init__(self, is_write: bool, timeout: float) -> None:
        self._is_write = is_write
        self._deadline = time.monotonic() + timeout
        self._bound = FIRST_PAUSE
        self._in_doubt = False

    def seconds_left(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def judge(self, result: Any) -> Any:
        """Passes a try's result on, unless it says nothing of the tries before it."""
        # The ledger does not remember `unknown_hold`, so an earlier try may yet find the hold.
        if (
            self._in_doubt
            and isinstance(result, StreamAnswer)
            and "unknown_hold" in (result.receipt.reason, result.hold_receipt.reason)
        ):
            return OutcomeUnknown("there is no such hold yet, but an earlier try is in doubt")
        return result

    def pause_after(self, error: Error) -> float:
        """Says how long to wait before the next try, or raises the error that ends the call."""
        self._in_doubt |= isinstance(error, OutcomeUnknown)
        pause = random.uniform(0, self._bound)
        self._bound = min(2 * self._bound, LAST_PAUSE)
        if error.is_transient and pause < self.seconds_left():
            return pause
        # Once any try may have taken effect, no later refusal can say that nothing happened. The
        # exception is a conflict, which shows that another write has the id.
        if self._is_write and self._in_doubt and not isinstance(error, IdConflict):
            raise OutcomeUnknown(error.detail)
        if isinstance(error, OutcomeUnknown):
            raise Unavailable(error.detail)
        raise error
