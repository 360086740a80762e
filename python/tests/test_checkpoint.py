"""Runs the vectors of checkpoints that the Java client also runs."""

import json
from pathlib import Path

import pytest

from bilbrook.checkpoint import Checkpoint

VECTORS = json.loads((Path(__file__).parents[2] / "protocol/vectors/checkpoints.json").read_text())


@pytest.mark.parametrize("vector", VECTORS["cases"], ids=lambda vector: vector["name"])
def test_accepts_only_replica(vector: dict[str, str]) -> None:
    checkpoint = Checkpoint(bytes.fromhex(vector["checkpoint"]))
    ca_certificate = bytes.fromhex(VECTORS["caCertificate"])

    assert checkpoint.is_signed_under(ca_certificate) == (vector["signer"] == "replica")
    assert checkpoint.is_signed_under(ca_certificate, ["node-1"]) == (vector["signer"] != "invalid")
    assert not checkpoint.is_signed_under(ca_certificate, ["node-2"])
