"""Decides which outcomes a gateway confirms, after which the service does not send them again."""

import asyncio
import time
import weakref
from collections import deque
from typing import NamedTuple

from bilbrook.gateway_messages import Order
from bilbrook.outcome_future import OutcomeFuture

# A result reaches its callbacks in one iteration of the event loop, and needs one more for each
# `gather`, `wait`, `wait_for` or `shield` between its future and the awaiting task.
_DELIVERY_ITERATION_COUNT = 8
# The ingress disconnects a gateway that leaves an outcome unconfirmed for 5 s.
_OBSERVATION_TIMEOUT_S = 3.0


class _UnobservedOutcome(NamedTuple):
    sequence: int
    future: weakref.ref[OutcomeFuture]
    expiry_time_s: float


class _PendingConfirmation(NamedTuple):
    sequence: int
    barrier_sequence: int


def _is_undelivered(future: OutcomeFuture) -> bool:
    return not future.is_observed or future.is_withheld


class ConfirmationTracker:
    """Advances `confirmed_sequence` for one client, whose unresolved orders are `outstanding`.

    A combinator such as `gather` withholds an outcome from the application until its other orders
    have theirs. Those orders exist when it observes that outcome's future, so the confirmation
    waits for the last order that is outstanding then: its barrier. A combinator that also waits for
    something else delays the confirmation until it ends, even if the ingress disconnects meanwhile.

    The outcomes before `first_own_sequence` have no future, and so no barrier. Above the firm's
    quota, the service accepts no order of this client until they are confirmed.
    """

    def __init__(
        self,
        confirmed_sequence: int,
        first_own_sequence: int,
        outstanding: dict[int, tuple[Order, OutcomeFuture]],
    ) -> None:
        self.confirmed_sequence = confirmed_sequence
        self._last_inherited_sequence = first_own_sequence - 1
        self._outstanding = outstanding
        self._observed_sequence = confirmed_sequence
        self._scanned_sequence = 0
        self._barrier_sequence = 0
        self._unobserved: deque[_UnobservedOutcome] = deque()
        self._pending: deque[_PendingConfirmation] = deque()

    def add_resolved_future(self, sequence: int, future: OutcomeFuture) -> None:
        if _is_undelivered(future):
            expiry_time_s = time.monotonic() + _OBSERVATION_TIMEOUT_S
            self._unobserved.append(
                _UnobservedOutcome(sequence, weakref.ref(future), expiry_time_s)
            )

    def schedule_confirmation(self, delivered_sequence: int) -> None:
        """`delivered_sequence` is the last order that has an outcome."""
        observed_sequence = self._find_observed_sequence(delivered_sequence)
        if observed_sequence > self._observed_sequence:
            if self._observed_sequence < self._last_inherited_sequence:
                self.confirm_outcomes(min(observed_sequence, self._last_inherited_sequence))
            self._observed_sequence = observed_sequence
            self._advance_barrier()
            self._pending.append(_PendingConfirmation(observed_sequence, self._barrier_sequence))
        sequence = 0
        while self._pending and self._pending[0].barrier_sequence <= delivered_sequence:
            sequence = self._pending.popleft().sequence
        if sequence:
            self.confirm_outcomes(sequence)

    def _find_observed_sequence(self, delivered_sequence: int) -> int:
        while self._unobserved:
            sequence, reference, expiry_time_s = self._unobserved[0]
            future = reference()
            if (
                future is not None
                and sequence > self.confirmed_sequence
                and _is_undelivered(future)
                and (time.monotonic() < expiry_time_s or future.has_pending_combinator)
            ):
                return sequence - 1
            self._unobserved.popleft()
        return delivered_sequence

    def _advance_barrier(self) -> None:
        """Moves the barrier to the last order that is not cancelled, reading each order once."""
        for sequence, (_, future) in reversed(self._outstanding.items()):
            if sequence <= self._scanned_sequence:
                break
            if not future.cancelled():
                self._barrier_sequence = sequence
                break
        self._scanned_sequence = next(reversed(self._outstanding), self._scanned_sequence)

    def confirm_outcomes(
        self, last_sequence: int, iteration_count: int = _DELIVERY_ITERATION_COUNT
    ) -> None:
        """Lets frames confirm `last_sequence` after `iteration_count` event loop iterations."""
        if iteration_count > 0:
            loop = asyncio.get_running_loop()
            loop.call_soon(self.confirm_outcomes, last_sequence, iteration_count - 1)
        else:
            self.confirmed_sequence = max(self.confirmed_sequence, last_sequence)
