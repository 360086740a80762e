"""Joins the outcomes from the log and those of the session into one sequence."""

from collections.abc import Callable

from bilbrook import gateway_messages as messages
from bilbrook.confirmation import ConfirmationTracker
from bilbrook.gateway_messages import Outcome
from bilbrook.wire import Connection, Message, ServiceError


class OutcomesExpiredError(ServiceError):
    """Retention has deleted the outcomes of the orders in `gateway_sequences`."""

    def __init__(self, gateway_sequences: range) -> None:
        super().__init__(
            "the log no longer retains the outcomes of orders"
            f" {gateway_sequences[0]} to {gateway_sequences[-1]}"
        )
        self.gateway_sequences = gateway_sequences


class OutcomeReceiver:
    """Passes each outcome from `next_sequence` on to `deliver_outcome`, once and in sequence.

    It requests those that precede a session's first, and defers the session's own meanwhile.
    """

    def __init__(
        self,
        next_sequence: int,
        confirmation: ConfirmationTracker,
        deliver_outcome: Callable[[Outcome], None],
        report_expiry: Callable[[range], None],
    ) -> None:
        self.next_sequence = next_sequence
        self._confirmation = confirmation
        self._deliver_outcome = deliver_outcome
        self._report_expiry = report_expiry
        self._first_session_sequence = 0
        self._deferred_messages: list[Message] = []

    def start_session(self, connection: Connection, first_unconfirmed_sequence: int) -> None:
        self._first_session_sequence = first_unconfirmed_sequence
        self._deferred_messages.clear()
        self._request_missing_outcomes(connection)

    def process_message(self, connection: Connection, message: Message) -> None:
        """Takes an `Outcomes` or a `StoredOutcomes` message."""
        if message.template_id == messages.STORED_OUTCOMES:
            (first_sequence,) = message.unpack_fields("q")
            if first_sequence > self.next_sequence:
                self._report_expiry(range(self.next_sequence, first_sequence))
                self.next_sequence = first_sequence
            self._deliver_blocks(message)
            self._request_missing_outcomes(connection)
        else:
            self._deferred_messages.append(message)
        if self.next_sequence >= self._first_session_sequence:
            for deferred_message in self._deferred_messages:
                self._deliver_blocks(deferred_message)
            self._deferred_messages.clear()

    def _request_missing_outcomes(self, connection: Connection) -> None:
        if self.next_sequence < self._first_session_sequence:
            connection.send(
                messages.encode_outcome_request(self.next_sequence, self._first_session_sequence)
            )

    def _deliver_blocks(self, message: Message) -> None:
        for block in messages.decode_outcome_blocks(message.data):
            if block.sequences.start > self.next_sequence:
                raise ServiceError(
                    f"outcomes continue at order {block.sequences.start},"
                    f" expected {self.next_sequence}"
                )
            if new_sequences := range(self.next_sequence, block.sequences.stop):
                for sequence in new_sequences:
                    # The callback may confirm this outcome.
                    self.next_sequence = sequence + 1
                    self._deliver_outcome(block.get_outcome(sequence))
                self._confirmation.add_delivered_block(block)
