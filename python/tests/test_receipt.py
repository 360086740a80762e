"""A firm's stored receipt reveals a rollback of every node of a real cluster."""

import asyncio
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from test_cluster import PROJECT_DIRECTORY, TEST_TIMEOUT_S, run_cluster, submit_until_acknowledged

from bilbrook import Credentials, Gateway, ServiceError


async def trade_until_receipt(credentials: Credentials, receipt: str) -> str:
    async with asyncio.timeout(TEST_TIMEOUT_S), Gateway(credentials, receipt=receipt) as gateway:
        while gateway.receipt == receipt:
            await submit_until_acknowledged(gateway, b"order")
    return gateway.receipt


async def log_on_until_loss_is_reported(directory: Path, gateway: Gateway) -> None:
    command = [PROJECT_DIRECTORY / "bin/bilbrook", "status", "--config", directory / "cluster.toml"]
    logon = asyncio.create_task(gateway.__aenter__())
    output = b""
    async with asyncio.timeout(TEST_TIMEOUT_S):
        while b"Leader: none" not in output or b"log recover" not in output:
            output = (await asyncio.to_thread(subprocess.run, command, capture_output=True)).stdout
            assert not logon.done()
    logon.cancel()


def test_receipt_of_earlier_process_reveals_rollback(tmp_path: Path) -> None:
    directory = tmp_path / "cluster"
    with run_cluster(directory) as cluster:
        receipt = asyncio.run(trade_until_receipt(cluster.credentials, ""))
    shutil.copytree(directory / "data", tmp_path / "snapshot")
    # `local` creates the key for certificates of 0.3.0, and the old key's receipt is then ignored.
    (directory / "certificates/ca.receipt.key").unlink()
    for file in directory.glob("certificates/ingress-*.key"):
        file.write_text(re.sub("-----BEGIN BILBROOK.*", "", file.read_text(), flags=re.DOTALL))
    with run_cluster(directory) as cluster:
        receipt = asyncio.run(trade_until_receipt(cluster.credentials, receipt))
        with pytest.raises(ServiceError, match="the receipt is damaged"):
            asyncio.run(trade_until_receipt(cluster.credentials, receipt[:-8]))

    shutil.rmtree(directory / "data")
    (tmp_path / "snapshot").rename(directory / "data")

    with run_cluster(directory) as cluster:
        gateway = Gateway(cluster.credentials, receipt=receipt, logon_timeout_s=None)
        asyncio.run(log_on_until_loss_is_reported(directory, gateway))
