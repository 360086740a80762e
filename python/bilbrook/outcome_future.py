"""A future that reports when its outcome does not reach the application."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Any, Self

from bilbrook.gateway_messages import Outcome
from bilbrook.tracked_future import TrackedFuture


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


class OutcomeFuture(TrackedFuture[Outcome]):
    """Calls `on_failure` with the exception of any done callback.

    Calls `on_missed` with an outcome that is still unread when the future, or a `gather` that
    holds the outcome, is cancelled.
    `is_observed` is set once the future has been awaited, read or given a callback.
    """

    def __init__(
        self, on_failure: Callable[[BaseException], None], on_missed: Callable[[Outcome], None]
    ) -> None:
        super().__init__(loop=asyncio.get_running_loop())
        self._on_failure = on_failure
        self._on_missed = on_missed

    def set_result(self, outcome: Outcome, /) -> None:
        super().set_result(outcome)
        self.add_missed_reports([partial(self._on_missed, outcome)])

    def _wrap_callback(self, callback: Callable[[Self], object]) -> Callable[[Self], object]:
        return GuardedCallback(callback, self._on_failure)
