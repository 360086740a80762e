"""A future that reports the exceptions of its callbacks, which asyncio would only log."""

import asyncio
import contextvars
from collections.abc import Callable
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
    """Calls `on_failure` with the exception of any done callback."""

    def __init__(self, on_failure: Callable[[BaseException], None]) -> None:
        super().__init__(loop=asyncio.get_running_loop())
        self._on_failure = on_failure

    def add_done_callback(
        self, callback: Callable[[Self], object], /, *, context: contextvars.Context | None = None
    ) -> None:
        super().add_done_callback(
            GuardedCallback(callback, self._on_failure),
            context=contextvars.copy_context() if context is None else context,
        )

    def remove_done_callback(self, callback: Callable[[Self], object], /) -> int:
        return super().remove_done_callback(GuardedCallback(callback, self._on_failure))
