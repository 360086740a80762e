"""A loop that calls `submit` without `await` must meet the ingress's confirmation timeout."""

import asyncio

import pytest
from test_confirmation import read_confirmed_sequence, run_script_in_virtual_time
from test_standby import ScriptedCluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-python-submit-loop-times-out.md"
)
def test_confirms_outcome_during_submit_loop() -> None:
    async def script(cluster: ScriptedCluster) -> None:
        cluster.gateway.submit(b"order").add_done_callback(lambda future: future.result())
        cluster.active.send_acknowledgement(1, 70)
        for _ in range(50):
            asyncio.get_running_loop()._selector.time_s += 0.1
            cluster.gateway.submit(b"order").cancel()

        assert read_confirmed_sequence(cluster.gateway, cluster.active) == 1

    run_script_in_virtual_time(script)
