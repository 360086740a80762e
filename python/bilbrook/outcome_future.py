"""A future that reports when its outcome does not reach the application."""

import asyncio
import contextvars
import inspect
from collections.abc import Callable, Generator
from dataclasses import dataclass, field
from typing import Any, Self

from bilbrook.gateway_messages import Outcome


@dataclass
class GuardedCallback:
    """Calls `callback`, and passes any exception to `on_failure` before it propagates."""

    callback: Callable[[Any], object]
    on_failure: Callable[[BaseException], None] = field(compare=False)

    def __call__(self, argument: object) -> None:
        try:
            self.callback(argument)
        except BaseException as error:
            self.on_failure(error)
            raise


class OutcomeFuture(asyncio.Future[Outcome]):
    """Calls `on_failure` with the exception of any done callback.

    Calls `on_missed` with an outcome that is still unread when the future is cancelled.
    `is_observed` is set once the future has been awaited, read or given a callback.
    """

    def __init__(
        self, on_failure: Callable[[BaseException], None], on_missed: Callable[[Outcome], None]
    ) -> None:
        super().__init__(loop=asyncio.get_running_loop())
        self._on_failure = on_failure
        self._on_missed = on_missed
        self._has_unread_outcome = False
        self._combining_task: asyncio.Task[object] | None = None
        self._has_application_callback = False
        self._has_awaiting_task = False
        self.is_observed = False

    def __await__(self) -> Generator[Any, None, Outcome]:
        # For a resolved future, the base class does not call the overridden `result`.
        yield from super().__await__()
        return self.result()

    def set_result(self, outcome: Outcome, /) -> None:
        super().set_result(outcome)
        self._has_unread_outcome = not self._has_application_callback

    def result(self) -> Outcome:
        task, loop = self._combining_task, self.get_loop()
        if (
            self._has_unread_outcome
            and task
            and loop.is_running()
            and not asyncio.current_task(loop)
        ):
            # `gather` reads the outcome, and then schedules the task's wake-up.
            loop.call_soon(self._report_if_cancelled, task, task.cancelling())
        self._has_unread_outcome = False
        self.is_observed = True
        return super().result()

    def cancel(self, msg: object = None) -> bool:
        # A task that is cancelled between the resolution and its wake-up never gets the outcome.
        if self._has_unread_outcome:
            self._on_missed(self.result())
            # Unless a child accepts the cancellation, `gather` would return the outcome as well.
            return self._combining_task is not None and not self._has_awaiting_task
        return super().cancel(msg)

    def add_done_callback(
        self, callback: Callable[[Self], object], /, *, context: contextvars.Context | None = None
    ) -> None:
        # `as_completed` only queues the future, and reads it when the application asks for it.
        self.is_observed |= not getattr(callback, "__qualname__", "").startswith("as_completed.")
        if isinstance(getattr(callback, "__self__", None), asyncio.Task):
            self._has_awaiting_task = True
        elif not inspect.isfunction(callback) or callback.__module__ != asyncio.gather.__module__:
            self._has_application_callback = True
            self._has_unread_outcome = False
        elif callback.__qualname__.startswith("gather."):
            self._combining_task = asyncio.current_task(self.get_loop())
        super().add_done_callback(
            GuardedCallback(callback, self._on_failure),
            context=contextvars.copy_context() if context is None else context,
        )

    def remove_done_callback(self, callback: Callable[[Self], object], /) -> int:
        return super().remove_done_callback(GuardedCallback(callback, self._on_failure))

    def _report_if_cancelled(self, task: asyncio.Task[object], cancellation_count: int) -> None:
        if task.cancelling() > cancellation_count:
            self._on_missed(self.result())
