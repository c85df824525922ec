"""When to send a request again, and what its failure says about a write."""

import random
import time
from typing import Any

from ._errors import Error, IdConflict, OutcomeUnknown, Unavailable, is_cut_short
from .v1.stream_pb2 import StreamAnswer

# A pause is random up to a bound, which doubles from the first to the last ("full jitter").
FIRST_PAUSE = 0.01
LAST_PAUSE = 1.0


class Retries:
    """The history of one call's tries. This is the one place that knows whether the call is in doubt."""

    __slots__ = ("_batch", "_bound", "_deadline", "_in_doubt", "_is_write", "_last")

    def __init__(self, is_write: bool, timeout: float) -> None:
        self._is_write = is_write
        self._deadline = time.monotonic() + timeout
        self._bound = FIRST_PAUSE
        self._in_doubt = False
        self._last: Any = None
        # The last answer that had a batch's results, with what the earlier ones add.
        self._batch: StreamAnswer | None = None

    def seconds_left(self) -> float:
        return max(0.0, self._deadline - time.monotonic())

    def pause_after(self, result: Any) -> float | None:
        """Takes a try's answer or error. Says how long to wait before the next try, if there is to be one."""
        if isinstance(result, StreamAnswer):
            if result.HasField("results"):
                self._note_batch(result)
            # The ledger does not remember `unknown_hold`, so an earlier try may yet find the hold.
            elif self._in_doubt and "unknown_hold" in (result.receipt.reason, result.hold_receipt.reason):
                result = OutcomeUnknown("there is no such hold yet, but an earlier try is in doubt")
        self._last = result
        self._in_doubt |= isinstance(result, OutcomeUnknown)
        if isinstance(result, Error):
            may_pass = result.is_transient
        else:
            may_pass = result is self._batch and is_cut_short(result)
        if not may_pass:
            return None
        pause = random.uniform(0, self._bound)
        self._bound = min(2 * self._bound, LAST_PAUSE)
        return pause if pause < self.seconds_left() else None

    def conclude(self) -> Any:
        """Gives the call's answer, or raises its error."""
        if self._batch is not None:
            for item in self._batch.results.results:
                if self._in_doubt and _is_refused(item):
                    item.problem.code = OutcomeUnknown.code
                    item.problem.ClearField("field")
            return self._batch
        last = self._last
        if not isinstance(last, Error):
            return last
        # Once any try may have taken effect, no later refusal can say that nothing happened. The
        # exception is a conflict, which shows that another write has the id.
        if self._is_write and self._in_doubt and not isinstance(last, IdConflict):
            raise OutcomeUnknown(last.detail)
        if isinstance(last, OutcomeUnknown):
            raise Unavailable(last.detail)
        raise last

    def _note_batch(self, answer: StreamAnswer) -> None:
        """A refusal undoes neither an item's earlier receipt nor the doubt about it."""
        if self._batch is not None:
            for item, earlier in zip(answer.results.results, self._batch.results.results, strict=False):
                if _is_refused(item) and (
                    earlier.HasField("receipt") or earlier.problem.code == OutcomeUnknown.code
                ):
                    item.CopyFrom(earlier)
        self._batch = answer


def _is_refused(item: Any) -> bool:
    """Whether an item has a problem that speaks only for its own try."""
    return bool(item.HasField("problem") and item.problem.code != IdConflict.code)
