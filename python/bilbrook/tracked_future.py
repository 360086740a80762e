"""Follows an outcome through any number of `gather` futures until the application reads it.

`asyncio` has no public way to find a future's reader, so this module inspects the calling frame.
"""

import asyncio
import contextvars
import functools
import sys
import weakref
from collections.abc import Callable, Generator
from types import CellType, FrameType
from typing import Any, Self, TypeVar, cast

_Result = TypeVar("_Result")
_GATHER_PREFIXES = ("gather.",)
_WAIT_PREFIXES = ("_wait.",)
_WITHHOLDING_PREFIXES = (*_GATHER_PREFIXES, *_WAIT_PREFIXES)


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
    # Each holds the future of one `gather`, which exists only after its callbacks were added.
    _gather_cells: tuple[CellType, ...] = ()
    # Each holds the future on which the task of one `wait` is suspended.
    _wait_cells: tuple[CellType, ...] = ()
    _reading_gather: "weakref.ref[TrackedFuture[Any]] | None" = None

    @property
    def is_withheld(self) -> bool:
        """Whether the result is in an unobserved future or a combinator that has not returned."""
        if self._reading_gather and (gather_future := self._reading_gather()):
            return gather_future.is_withheld
        return (self._combinator_count > 0 or not self.is_observed) and bool(self._missed_reports)

    @property
    def has_pending_combinator(self) -> bool:
        """Whether the result is in a combinator that has neither returned nor raised."""
        if self._reading_gather and (gather_future := self._reading_gather()):
            return gather_future.has_pending_combinator
        # A cell still holds None if `gather` raised for a later argument.
        gather_futures = (cell.cell_contents for cell in self._gather_cells)
        failed_count = sum(future is None or future.done() for future in gather_futures)
        # If `wait` raised for an argument, it neither awaits its future nor removes its callback.
        waiters = (cell.cell_contents for cell in self._wait_cells)
        failed_count += sum(not (waiter._callbacks or waiter.cancelled()) for waiter in waiters)
        return self.is_withheld and self._combinator_count > failed_count

    def done(self) -> bool:
        is_done = super().done()
        # Since Python 3.12, `gather` adds no callback to a resolved future.
        if is_done and (caller := _find_asyncio_caller("gather")):
            self.classify_callback(caller.f_locals["_done_callback"])
        return is_done

    def __await__(self) -> Generator[Any, None, _Result]:
        # For a resolved future, the base class does not call the overridden `result`.
        yield from super().__await__()
        return self.result()

    def result(self) -> _Result:
        result = super().result()
        self.is_observed = True
        self._gather_cells = ()  # Breaks the reference cycle through the children of a `gather`.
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
        # `wait` removes its callback when it returns or raises, even if that has already run.
        if _has_prefix(callback, _WITHHOLDING_PREFIXES):
            self._combinator_count -= 1
            ended_cells = _find_cells(callback, "waiter")
            self._wait_cells = tuple(cell for cell in self._wait_cells if cell not in ended_cells)
            self.is_observed |= self.done() and sys.exception() is None
        return super().remove_done_callback(self._wrap_callback(callback))

    def add_missed_reports(self, reports: list[Callable[[], None]]) -> None:
        if not self._has_application_callback:
            self._missed_reports = self._missed_reports or []
            self._missed_reports.extend(reports)

    def classify_callback(self, callback: Callable[[Self], object]) -> None:
        # A combinator may end without passing on the result.
        self.is_observed |= not _is_combinator_callback(callback)
        if isinstance(getattr(callback, "__self__", None), asyncio.Task):
            self._has_awaiting_task = True
        elif _is_combinator_callback(callback):
            self._combinator_count += _has_prefix(callback, _WITHHOLDING_PREFIXES)
            if _has_prefix(callback, _GATHER_PREFIXES):
                self._gather_cells += _find_cells(callback, "outer")
            elif _has_prefix(callback, _WAIT_PREFIXES):
                self._wait_cells += _find_cells(callback, "waiter")
        else:
            self._has_application_callback = True
            self._missed_reports = None

    def _wrap_callback(self, callback: Callable[[Self], object]) -> Callable[[Self], object]:
        return callback


def _find_cells(function: Callable[..., object], variable_name: str) -> tuple[CellType, ...]:
    cells = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
    return tuple(cell for name, cell in cells if name == variable_name)


def _has_prefix(callback: object, prefixes: tuple[str, ...]) -> bool:
    qualified_name = str(getattr(callback, "__qualname__", ""))
    return qualified_name.startswith(prefixes) and _is_combinator_callback(callback)


def _is_combinator_callback(callback: object) -> bool:
    # Up to Python 3.11, `wait_for` adds a partial.
    function = callback.func if isinstance(callback, functools.partial) else callback
    return getattr(function, "__module__", None) == asyncio.gather.__module__


def _find_asyncio_caller(qualified_name: str) -> FrameType | None:
    """Returns the frame that called this function's caller, if it is asyncio's `qualified_name`."""
    caller = sys._getframe(2)
    if caller.f_code.co_qualname != qualified_name:
        return None
    return caller if caller.f_globals.get("__name__") == asyncio.gather.__module__ else None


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
