"""Why a call failed. A decline is no error: see `Receipt`."""

from typing import Any, ClassVar


class Error(Exception):
    """A call failed. Only after `OutcomeUnknown` may it have changed anything, or do so later."""

    code: str
    """The same as over HTTP, such as "id_conflict"."""
    is_transient: ClassVar[bool] = False
    """Whether the same request may succeed later. The client has already tried until its timeout."""

    def __init__(self, detail: str, field: str | None = None) -> None:
        super().__init__(detail)
        self.detail = detail
        self.field = field
        """With `Invalid`, the field at fault, such as "legs[1].amount"."""


class OutcomeUnknown(Error):
    """The write may have happened, or may yet. Send it again unchanged."""

    code = "outcome_unknown"
    is_transient = True


class Unavailable(Error):
    code = "unavailable"
    is_transient = True


class Overloaded(Error):
    code = "overloaded"
    is_transient = True


class ClockUncertain(Error):
    code = "clock_uncertain"
    is_transient = True


class Invalid(Error):
    code = "invalid"


class TooLarge(Error):
    code = "too_large"


class NotFound(Error):
    code = "not_found"


class IdConflict(Error):
    """The id is already that of a different write."""

    code = "id_conflict"


class HistoryChanged(Error):
    """The cluster was replaced, restored or recovered, and what the caller knows may be of the old one."""

    code = "history_changed"


class Fenced(Error):
    """A final backup has handed the books to another cluster. Send the request there."""

    code = "fenced"


class Unauthenticated(Error):
    code = "unauthenticated"


class Forbidden(Error):
    code = "forbidden"


class Closed(Error):
    """The client has been closed."""

    code = "closed"


_BY_CODE = {kind.code: kind for kind in Error.__subclasses__()}


def from_code(code: str, detail: str, field: str | None = None) -> Error:
    error = _BY_CODE.get(code, Error)(detail, field or None)
    error.code = code
    return error


def older_node(sign: str, field: str) -> Invalid:
    """A node drops the fields that it does not know, so an older one's answer is not to what was asked."""
    return Invalid(f"the node {sign}, so it is older than this library. Upgrade the cluster first", field)


def from_problem(problem: Any) -> Error:
    return from_code(problem.code, problem.detail, problem.field)


def is_cut_short(answer: Any) -> bool:
    """Whether it is that of a batch which a retry may take further."""
    # A problem with a field is that of an item which waits for an invalid one.
    problems = (it.problem for it in answer.results.results if it.HasField("problem"))
    return any(from_problem(it).is_transient and not it.field for it in problems)
