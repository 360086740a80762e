"""Upgrades a trading cluster of the previous release node by node, as the manual describes.

Both arguments are unpacked release archives. The Java and Python clients of both releases trade and
read the feed throughout. The first failed check ends the run with status 1, and leaves the
cluster's files in the printed directory.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any

from check_upgrade import Cluster, check, check_acknowledgements, check_feeds_equal, check_trades

PYTHON_CLIENT = Path(__file__).resolve().with_name("upgrade_client.py")
ORDERS_PER_STEP = 50
STEP_TIMEOUT_S = 60


class Clients:
    """The running clients of the release in `home`, whose firms' names start with `label`."""

    def __init__(self, cluster: Cluster, home: Path, label: str, rate: int) -> None:
        self.cluster = cluster
        self.home = home
        self.label = label
        self.payloads: list[str] = []
        self.stop_event = threading.Event()
        for language in ("java", "python"):
            cluster.run_command(f"firm add {label}-{language} --cancel-on-disconnect=yes")
        command = [str(home / "bin/bilbrook")]
        credentials = ["--credentials", f"{label}-java.credentials"]
        recording = ["--from", "1", "--record", f"{label}.recording"]
        self.processes = {
            "submit": self.start_client("submit", *command, "submit", *credentials, "--rate=9999"),
            "tail": self.start_client("tail", *command, "tail", *credentials, *recording),
            "python": self.start_client(
                "python", sys.executable, str(PYTHON_CLIENT), f"{label}-python.credentials", label
            ),
        }
        self.writer = threading.Thread(target=self.write_orders, args=(rate,), daemon=True)
        self.writer.start()

    def start_client(self, name: str, *command: str) -> subprocess.Popen[str]:
        path = self.cluster.directory / f"{self.label}-{name}"
        with (
            path.with_suffix(".out").open("w") as output,
            path.with_suffix(".log").open("w") as log,
        ):
            return subprocess.Popen(
                command,
                cwd=self.cluster.directory,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=log,
                text=True,
                env={**os.environ, "PYTHONPATH": str(self.home / "python")},
            )

    def write_orders(self, rate: int) -> None:
        stream = self.processes["submit"].stdin
        assert stream is not None
        orders = itertools.cycle(["SELL 1 4200", "BUY 1 4200", *[self.label] * 18])
        while not self.stop_event.wait(0.01):
            payloads = list(itertools.islice(orders, max(1, rate // 100)))
            self.payloads += payloads
            stream.write("".join(json.dumps({"payload": text}) + "\n" for text in payloads))
            stream.flush()

    def read_lines(self, name: str) -> list[str]:
        return (self.cluster.directory / f"{self.label}-{name}.out").read_text().split("\n")[:-1]

    def count_sequences(self) -> list[int]:
        return [sum('"sequence"' in line for line in self.read_lines(it)) for it in self.processes]

    def await_progress(self) -> None:
        targets = [count + ORDERS_PER_STEP for count in self.count_sequences()]
        deadline = time.monotonic() + STEP_TIMEOUT_S
        while any(a < b for a, b in zip(self.count_sequences(), targets, strict=True)):
            exited = [name for name, it in self.processes.items() if it.poll() is not None]
            if exited or time.monotonic() > deadline:
                sys.exit(f"FAILED: the {self.label} clients make no progress; exited: {exited}")
            time.sleep(0.5)

    def stop_trading(self) -> list[dict[str, Any]]:
        """Returns every outcome of both gateways, each with its payload."""
        self.stop_event.set()
        self.writer.join()
        for name in ("submit", "python"):
            self.processes[name].communicate(timeout=STEP_TIMEOUT_S)
            check(self.processes[name].returncode in (0, 1), f"the {self.label} {name} client ends")
        pairs = zip(self.read_lines("submit"), self.payloads, strict=True)
        outcomes = [{**json.loads(line), "payload": text} for line, text in pairs]
        return outcomes + [json.loads(line) for line in self.read_lines("python")[:-1]]

    def check_readers(self, feed: list[str]) -> None:
        """Compares both readers with `feed`, and resumes Python's position with the new library."""
        self.processes["tail"].send_signal(signal.SIGTERM)
        self.processes["tail"].wait()
        lines = [re.sub(r'"late":(true|false),?', "", line) for line in self.read_lines("tail")]
        check_feeds_equal(lines[: len(feed)], feed, f"the {self.label} tail")
        result = json.loads(self.read_lines("python")[-1])
        expected = [json.loads(line).get("payload", "") for line in feed[: len(result["feed"])]]
        check_feeds_equal(result["feed"], expected, f"the {self.label} Python reader")
        arguments = ["acme.credentials", "--position", json.dumps(result["position"])]
        output = self.cluster.run_program([sys.executable, PYTHON_CLIENT, *arguments])
        check(int(output) == len(expected) + 1, f"the {self.label} position resumes", output)


def check_rolling_upgrade(
    cluster: Cluster, new_home: Path, rate: int, clients: list[Clients]
) -> None:
    old_home = cluster.home

    def await_trading(description: str) -> None:
        cluster.run_command("status --wait 120s")
        for each in clients:
            each.await_progress()
        check(cluster.processes["engine"].poll() is None, f"trading {description}")

    def restart_node(name: str, home: Path) -> None:
        cluster.stop_processes([name])
        command_home, cluster.home = cluster.home, home
        cluster.start_nodes([name])
        cluster.home = command_home
        await_trading(f"after {name} has started from {home.name}")

    def transfer_leadership(name: str) -> None:
        cluster.run_command(f"log transfer {name}")
        await_trading(f"while {name} leads")

    cluster.start_cluster()
    cluster.run_command("firm add acme")
    cluster.run_command("firm add engine --roles publisher,participant")
    cluster.start_process("engine", "example-engine --credentials engine.credentials")
    clients += [Clients(cluster, old_home, "old", rate), Clients(cluster, new_home, "new", rate)]
    await_trading("before the upgrade")
    cluster.run_command("log backup replica-1 old-backup")

    # Each release leads, and serves the clients, beside nodes of the other.
    for name in ("ingress-1", "relay-1", "replica-1"):
        restart_node(name, new_home)
    transfer_leadership("replica-2")
    transfer_leadership("replica-1")
    cluster.home = new_home
    cluster.run_command("firm add late")
    cluster.run_command("upgrade finalize", statuses=(2,))
    for name in ("replica-1", "ingress-1", "relay-1"):
        restart_node(name, old_home)
    transfer_leadership("replica-1")
    for name in reversed(cluster.nodes):
        restart_node(name, new_home)
    print(cluster.run_command("upgrade finalize"), end="")
    await_trading("at the new format level")
    transfer_leadership("replica-2")
    for name in ("ingress-1", "relay-1", "replica-2"):
        restart_node(name, new_home)

    outcomes = [outcome for each in clients for outcome in each.stop_trading()]
    acknowledgements = [outcome for outcome in outcomes if "sequence" in outcome]
    time.sleep(5)  # The engine and the sessions' leases end within that.
    acknowledgements += cluster.submit_payloads(["after the upgrade"] * 100, "--rate 100")
    feed = cluster.read_feed()
    check_acknowledgements(feed, acknowledgements)
    check_trades(feed)
    end_count = sum("session_end" in line for line in feed)
    check(end_count == 2 * len(clients), "each gateway had one session", end_count)
    for each in clients:
        each.check_readers(feed)
    logs = "".join(path.read_text() for path in cluster.directory.glob("*.log"))
    errors = re.findall(r".*(?:FormatException|OutOfBounds).*", logs)
    check(not errors, "no log has a decoding error", errors)
    cluster.run_command("log backup replica-1 old-backup")
    for source in ("old-backup", "data/replica-3"):
        cluster.run_command(f"verify {source}")
    # The certificates of 0.4.0 state no role, so the signers must be named.
    signers = ",".join(cluster.replicas)
    for source in ("old.recording", "new.recording"):
        cluster.run_command(f"verify {source} --ca acme.credentials --signers {signers}")
    cluster.run_command("deliveries --summary data/relay-1 data/relay-2")
    refusals = Counter(outcome["reason"] for outcome in outcomes if "sequence" not in outcome)
    check(not refusals, f"none of {len(outcomes)} orders is refused", refusals)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_home", type=Path)
    parser.add_argument("new_home", type=Path)
    parser.add_argument("--first-port", type=int, default=8700)
    parser.add_argument("--replica-count", type=int, choices=(3, 5), default=3)
    parser.add_argument("--rate", type=int, default=500, help="of each Java gateway, a second")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="bilbrook-upgrade-"))
    print(directory, flush=True)
    cluster = Cluster(
        options.old_home.resolve(), directory, options.replica_count, options.first_port
    )
    clients: list[Clients] = []
    try:
        check_rolling_upgrade(cluster, options.new_home.resolve(), options.rate, clients)
    finally:
        for process in (process for each in clients for process in each.processes.values()):
            process.kill()
        cluster.stop_processes(list(cluster.processes), signal.SIGKILL)
    shutil.rmtree(directory)
    print("The rolling upgrade holds.")


if __name__ == "__main__":
    main()
