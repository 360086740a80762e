"""The order in which a client tries its endpoints."""

from collections import Counter
from collections.abc import Sequence

from bilbrook.credentials import Endpoint


class EndpointRotation:
    """Tries each node before a second worker of any, since a silent node costs a whole timeout."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        self._endpoints = endpoints
        self._failed_indexes: set[int] = set()

    def clear_failures(self) -> None:
        self._failed_indexes.clear()

    def select_next_index(self, failed_index: int) -> int:
        count = len(self._endpoints)
        self._failed_indexes.add(failed_index)
        if len(self._failed_indexes) == count:
            self.clear_failures()
        failure_counts = Counter(self._endpoints[index].node for index in self._failed_indexes)
        indexes = ((failed_index + distance) % count for distance in range(1, count + 1))
        return min(
            (index for index in indexes if index not in self._failed_indexes),
            key=lambda index: failure_counts[self._endpoints[index].node],
        )
