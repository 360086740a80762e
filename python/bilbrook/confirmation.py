"""Decides which outcomes a gateway confirms. The service sends those again only on request."""

import asyncio
from collections import deque

from bilbrook.gateway_messages import OutcomeBlock

# A result reaches its callbacks in one iteration of the event loop, and needs one more for each
# `gather`, `wait`, `wait_for` or `shield` between its future and the awaiting task.
_DELIVERY_ITERATION_COUNT = 8
# The service charges this for each block, beyond its encoded length.
_BLOCK_OVERHEAD_BYTES = 16


class ConfirmationTracker:
    """Advances `confirmed_sequence` for one client.

    While `is_automatic`, the latest blocks stay unconfirmed as far as the service allows, so that
    the gateway's next client receives the outcomes that the application may not have read.
    """

    def __init__(self, confirmed_sequence: int, *, is_automatic: bool) -> None:
        self.confirmed_sequence = confirmed_sequence
        self.is_automatic = is_automatic
        # The last gateway sequence number and the charged bytes of each unconfirmed block.
        self._blocks: deque[tuple[int, int]] = deque()
        self._unconfirmed_bytes = 0

    def add_delivered_block(self, block: OutcomeBlock) -> None:
        if self.is_automatic:
            charged_bytes = block.encoded_length + _BLOCK_OVERHEAD_BYTES
            self._blocks.append((block.sequences[-1], charged_bytes))
            self._unconfirmed_bytes += charged_bytes

    def schedule_confirmation(self, allowance_bytes: int) -> None:
        """Confirms the oldest blocks beyond `allowance_bytes`, after their futures' callbacks."""
        sequence = 0
        while self._unconfirmed_bytes > allowance_bytes and self._blocks:
            sequence, charged_bytes = self._blocks.popleft()
            self._unconfirmed_bytes -= charged_bytes
        if sequence:
            self._confirm_after_iterations(sequence, _DELIVERY_ITERATION_COUNT)

    def confirm_outcomes(self, last_sequence: int) -> None:
        self.is_automatic = False
        self.confirmed_sequence = max(self.confirmed_sequence, last_sequence)

    def will_confirm(self, sequence: int) -> bool:
        """Returns whether the confirmation of `sequence` needs no call by the application."""
        return self.is_automatic or sequence <= self.confirmed_sequence

    def _confirm_after_iterations(self, last_sequence: int, iteration_count: int) -> None:
        if iteration_count > 0:
            loop = asyncio.get_running_loop()
            loop.call_soon(self._confirm_after_iterations, last_sequence, iteration_count - 1)
        elif self.is_automatic:
            self.confirmed_sequence = last_sequence
