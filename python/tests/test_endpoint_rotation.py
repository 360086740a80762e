import pytest

from bilbrook.credentials import Endpoint
from bilbrook.endpoint_rotation import EndpointRotation


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-feed-tries-every-worker-of-silent-relay.md",
)
def test_other_nodes_and_hosts_precede_second_worker() -> None:
    addresses = [("relay-1", "a"), ("relay-2", "old"), ("relay-2", "new"), ("relay-3", "c")]
    endpoints = [Endpoint(node, host, port) for node, host in addresses for port in (1, 2, 3)]
    rotation = EndpointRotation(endpoints)

    index = 0
    hosts = []
    for _ in range(3):
        index = rotation.select_next_index(index)
        hosts.append(endpoints[index].host)

    assert hosts == ["old", "c", "new"]
