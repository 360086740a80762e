"""Judges a session's plain data connection, on which the path can drop, repeat or forge messages.

It mirrors Java's `DataValidator`, and both run protocol/vectors/data-validator.json.
"""

import time

SILENCE_TIMEOUT_S = 1.0
_MAX_INLINE_LENGTH = 8 << 10
_MAX_LENGTH_BEFORE_KEY = 256 << 10
# A longer wait for one message may be a pause of the event loop, or the transfer of a long batch.
_MAX_COUNTED_WAIT_S = SILENCE_TIMEOUT_S / 2


class DataValidator:
    """Unauthenticated bytes are progress only as far as a relay sends them before a key."""

    def __init__(self) -> None:
        self._last_nonce = -1
        # The length of the ciphertexts since the last authenticated progress, without the first.
        self._later_ciphertext_length: int | None = None
        self._wait_start_time_s = 0.0
        self._message_wait_s = 0.0
        self._total_wait_s = 0.0

    def check_nonce(self, nonce: int) -> None:
        """Raises ConnectionError for a Sealed message that is repeated or reordered."""
        if nonce <= self._last_nonce:
            raise ConnectionError(f"Sealed with nonce {nonce} follows nonce {self._last_nonce}")
        self._last_nonce = nonce

    def add_ciphertext(self, length: int) -> bool:
        """Returns whether a ciphertext is progress. A short one directly precedes its key."""
        previous_length = self._later_ciphertext_length
        later_length = 0 if previous_length is None else previous_length + length
        self._later_ciphertext_length = later_length
        is_progress = length > _MAX_INLINE_LENGTH and later_length <= _MAX_LENGTH_BEFORE_KEY
        if is_progress:
            self._total_wait_s = 0
        return is_progress

    def record_authentic_progress(self) -> None:
        self._later_ciphertext_length = None
        self._total_wait_s = 0

    def start_wait(self) -> None:
        """Raises ConnectionError if the waits since the last progress exceed the timeout."""
        if self._total_wait_s > SILENCE_TIMEOUT_S:
            raise ConnectionError(f"no usable key or heartbeat for {SILENCE_TIMEOUT_S} s")
        self._wait_start_time_s = time.monotonic()

    def end_wait(self, is_from_data_connection: bool) -> None:
        """Only waits count, so that a slow consumer causes no timeout."""
        self._message_wait_s += time.monotonic() - self._wait_start_time_s
        if is_from_data_connection:
            self._total_wait_s += min(self._message_wait_s, _MAX_COUNTED_WAIT_S)
            self._message_wait_s = 0
