"""Follows an outcome through any number of `gather` futures until the application reads it.

`asyncio` has no public way to find a future's reader, so this module inspects the calling frame.
"""

import asyncio
import contextvars
import functools
import sys
import weakref
from collections.abc import Callable, Generator
from types import FrameType
from typing import Any, Self, TypeVar, cast

_Result = TypeVar("_Result")
# The names of `as_completed`'s callbacks, before and since Python 3.13.
_QUEUING_PREFIXES = ("as_completed.", "_AsCompletedIterator.")
_WITHHOLDING_PREFIXES = ("gather.", "_wait.")


class TrackedFuture(asyncio.Future[_Result]):
    """Calls the `missed_reports` of its unread outcomes if it is cancelled after its resolution.

    A task that is cancelled between the resolution and its wake-up never gets the result.
    """

    # These are class attributes because `_track_gather` calls no constructor.
    is_observed = False
    _missed_reports: list[Callable[[], None]] | None = None
    _has_application_callback = False
    _has_awaiting_task = False
    _combinator_count = 0
    _reading_gather: "weakref.ref[TrackedFuture[Any]] | None" = None

    @property
    def is_withheld(self) -> bool:
        """Whether a combinator that has not returned keeps the result from the application."""
        if self._reading_gather and (gather_future := self._reading_gather()):
            return gather_future.is_withheld
        return self._combinator_count > 0 and bool(self._missed_reports)

    def __await__(self) -> Generator[Any, None, _Result]:
        # For a resolved future, the base class does not call the overridden `result`.
        yield from super().__await__()
        return self.result()

    def result(self) -> _Result:
        result = super().result()
        self.is_observed = True
        reports, self._missed_reports = self._missed_reports, None
        if reports and not self._has_awaiting_task:
            caller = _find_asyncio_caller("gather.<locals>._done_callback")
            if caller and asyncio.isfuture(gather_future := caller.f_locals.get("outer")):
                tracked_future = _track_gather(gather_future)
                tracked_future.add_missed_reports(reports)
                self._reading_gather = weakref.ref(tracked_future)
        return result

    def cancel(self, msg: object = None) -> bool:
        reports, self._missed_reports = self._missed_reports, None
        if not reports:
            return super().cancel(msg)
        self.is_observed = True
        for report_missed_outcome in reports:
            report_missed_outcome()
        # Unless a child accepts the cancellation, `gather` would return the outcomes as well.
        return not self._has_awaiting_task and bool(_find_asyncio_caller("_GatheringFuture.cancel"))

    def add_done_callback(
        self, callback: Callable[[Self], object], /, *, context: contextvars.Context | None = None
    ) -> None:
        self.classify_callback(callback)
        super().add_done_callback(
            self._wrap_callback(callback),
            context=contextvars.copy_context() if context is None else context,
        )

    def remove_done_callback(self, callback: Callable[[Self], object], /) -> int:
        # `wait` removes its callback when it returns, even if that has already run.
        self._combinator_count -= _has_prefix(callback, _WITHHOLDING_PREFIXES)
        return super().remove_done_callback(self._wrap_callback(callback))

    def add_missed_reports(self, reports: list[Callable[[], None]]) -> None:
        if not self._has_application_callback:
            self._missed_reports = self._missed_reports or []
            self._missed_reports.extend(reports)

    def classify_callback(self, callback: Callable[[Self], object]) -> None:
        # `as_completed` only queues the future, and reads it when the application asks for it.
        self.is_observed |= not _has_prefix(callback, _QUEUING_PREFIXES)
        if isinstance(getattr(callback, "__self__", None), asyncio.Task):
            self._has_awaiting_task = True
        elif _is_combinator_callback(callback):
            self._combinator_count += _has_prefix(callback, _WITHHOLDING_PREFIXES)
        else:
            self._has_application_callback = True
            self._missed_reports = None

    def _wrap_callback(self, callback: Callable[[Self], object]) -> Callable[[Self], object]:
        return callback


def _has_prefix(callback: object, prefixes: tuple[str, ...]) -> bool:
    return str(getattr(callback, "__qualname__", "")).startswith(prefixes)


def _is_combinator_callback(callback: object) -> bool:
    # Up to Python 3.11, `wait_for` adds a partial.
    function = callback.func if isinstance(callback, functools.partial) else callback
    return getattr(function, "__module__", None) == asyncio.gather.__module__


def _find_asyncio_caller(qualified_name: str) -> FrameType | None:
    """Returns the frame that called this function's caller, if it runs `qualified_name`."""
    caller = sys._getframe(2)
    return caller if caller.f_code.co_qualname == qualified_name else None


@functools.cache
def _create_tracked_class(gather_class: type) -> type:
    return type(gather_class.__name__, (TrackedFuture, gather_class), {})


def _track_gather(future: asyncio.Future[Any]) -> TrackedFuture[Any]:
    """Makes the future of a `gather` a `TrackedFuture`, which keeps its other behaviour."""
    if isinstance(future, TrackedFuture):
        return future
    future.__class__ = _create_tracked_class(future.__class__)
    tracked_future = cast(TrackedFuture[Any], future)
    for callback, _ in future._callbacks or ():
        tracked_future.classify_callback(callback)
    return tracked_future
