"""Upgrades a real cluster of an earlier release by the changelog's steps, and compares its data.

Both arguments are unpacked release archives. The first failed check ends the run with status 1,
and leaves the cluster's files in the printed directory.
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
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any
from urllib.request import urlopen

JAVA_OPTIONS = ["--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"]
HOST = "127.0.0.1"


def check(condition: bool, description: str, detail: object = "") -> None:
    if not condition:
        sys.exit(f"FAILED: {description}\n{str(detail)[:4000]}")
    print(f"ok: {description}", flush=True)


class Cluster:
    """A loopback cluster whose commands and nodes run the release in `home`."""

    def __init__(self, home: Path, directory: Path, replica_count: int, first_port: int) -> None:
        self.home = home
        self.directory = directory
        self.first_port = first_port
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.run_command(
            f"init --retention keep --replicas {','.join([HOST] * replica_count)}"
            f" --ingresses {HOST},{HOST} --relays {HOST},{HOST}"
        )
        ports = itertools.count(first_port, 10)
        config = directory / "cluster.toml"
        text = re.sub(
            r"(?m)^base_port = \d+", lambda _: f"base_port = {next(ports)}", config.read_text()
        )
        text = re.sub(r"(?m)^# slack = .*", 'slack = "25ms"', text)
        config.write_text(re.sub(r"(?m)^# pin_threads = .*", "pin_threads = false", text))
        self.nodes: list[str] = re.findall(r'(?m)^name = "(\w+-\d)"', text)
        self.replicas = self.nodes[:replica_count]
        for replica in self.replicas:
            self.run_command(f"log create {replica}")

    def run_program(
        self, command: Sequence[object], stdin: str = "", statuses: Sequence[int] = (0,)
    ) -> str:
        result = subprocess.run(
            list(map(str, command)),
            input=stdin,
            capture_output=True,
            text=True,
            cwd=self.directory,
            timeout=240,
            env={**os.environ, "PYTHONPATH": str(self.home / "python")},
        )
        if result.returncode not in statuses:
            sys.exit(
                f"FAILED: {command} exited with {result.returncode}\n"
                f"{result.stdout[-3000:]}{result.stderr[-3000:]}"
            )
        return result.stdout

    def run_command(self, arguments: str, stdin: str = "", statuses: Sequence[int] = (0,)) -> str:
        return self.run_program([self.home / "bin/bilbrook", *arguments.split()], stdin, statuses)

    def start_process(self, name: str, arguments: str, java_options: str = "") -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [self.home / "bin/bilbrook", *arguments.split()],
                cwd=self.directory,
                stdout=log,
                stderr=log,
                env={**os.environ, "BILBROOK_JAVA_OPTIONS": java_options},
            )

    def start_nodes(self, names: Sequence[str]) -> None:
        options = f"@{self.home}/jvm/shared-host.options @{self.home}/jvm/shared-host-node.options"
        for name in names:
            self.start_process(name, f"node --name {name}", options)

    def start_cluster(self) -> None:
        self.start_nodes(self.nodes)
        self.run_command("status --wait 120s")

    def stop_processes(self, names: Sequence[str], signal_number: int = signal.SIGTERM) -> None:
        processes = [self.processes.pop(name) for name in names if name in self.processes]
        for process in processes:
            process.send_signal(signal_number)
        for process in processes:
            process.wait()

    def stop_cluster(self) -> str:
        """Stops the ingresses and relays, then the followers, and returns the last leader."""
        self.stop_processes([name for name in self.processes if name not in self.replicas])
        leader = self.get_leader()
        self.stop_processes([name for name in self.replicas if name != leader])
        self.stop_processes([leader])
        return leader

    def get_leader(self) -> str:
        for _ in range(60):
            if leader := json.loads(self.run_command("status --json", statuses=(0, 1))).get(
                "leader"
            ):
                return str(leader)
        sys.exit("FAILED: no replica leads")

    def restore_backup(self, backup: str) -> None:
        for replica in self.replicas:
            shutil.rmtree(self.directory / "data" / replica / "log")
            self.run_command(f"log restore {replica} {backup}")

    def submit_payloads(self, payloads: Sequence[str], options: str = "") -> list[dict[str, Any]]:
        """Returns the acknowledgements, each with its payload. A busy host can refuse orders."""
        lines = "".join(json.dumps({"payload": payload}) + "\n" for payload in payloads)
        output = self.run_command(f"submit --credentials acme.credentials {options}", lines, (0, 1))
        outcomes = zip(map(json.loads, output.splitlines()), payloads, strict=True)
        result = [
            {**outcome, "payload": text} for outcome, text in outcomes if "sequence" in outcome
        ]
        check(
            len(result) > len(payloads) / 4,
            f"{len(result)} of {len(payloads)} acknowledged",
            output,
        )
        return result

    def read_feed(self, options: str = "--no-follow", firm: str = "acme") -> list[str]:
        """Returns the lines of `tail` without the late mark, which differs between reads."""
        output = self.run_command(f"tail --credentials {firm}.credentials --from 1 {options}")
        return re.sub(r'"late":(true|false),?', "", output).splitlines()

    def run_engine(self) -> list[str]:
        """Runs the example engine until the feed is stable, and returns the feed."""
        self.start_process("engine", "example-engine --credentials engine.credentials")
        previous, feed = None, self.read_feed()
        while feed != previous:
            time.sleep(8)
            previous, feed = feed, self.read_feed()
        check(self.processes["engine"].poll() is None, "the example engine runs")
        self.stop_processes(["engine"])
        return feed


def check_feeds_equal(actual: list[str], expected: list[str], description: str) -> None:
    differences = [pair for pair in itertools.zip_longest(actual, expected) if pair[0] != pair[1]]
    check(not differences, f"{description}: {len(expected)} identical records", differences[:3])


def check_acknowledgements(feed: list[str], acknowledgements: list[dict[str, Any]]) -> None:
    records = [json.loads(line) for line in feed]
    check([record["sequence"] for record in records] == list(range(1, len(feed) + 1)), "no gap")
    missing = [
        outcome
        for outcome in acknowledgements
        if records[outcome["sequence"] - 1]["payload"] != outcome["payload"]
    ]
    check(not missing, f"{len(acknowledgements)} acknowledged orders are in the feed", missing[:3])


def create_crossing_orders(pair_count: int) -> list[str]:
    return ["SELL 1 4200", "BUY 1 4200"] * pair_count


def check_trades(feed: list[str]) -> None:
    payloads = [json.loads(line).get("payload", "") for line in feed]
    expected = min(payloads.count("SELL 1 4200"), payloads.count("BUY 1 4200"))
    trade_count = sum(payload.startswith("TRADE") for payload in payloads)
    check(trade_count == expected, f"one trade for each of {expected} pairs", trade_count)


def run_documented_programs(cluster: Cluster, manual_home: Path) -> None:
    """Runs the programs of the manual in `manual_home` with the cluster's current libraries."""
    text = "".join(path.read_text() for path in sorted(manual_home.glob("docs/**/*.md")))
    programs = re.findall(r"(?s)```(java|python)\n(import .*?)```", text)
    check(len(programs) >= 3, f"the manual has {len(programs)} programs")
    for language, source in programs:
        path = cluster.directory / f"program.{'py' if language == 'python' else 'java'}"
        path.write_text(source)
        launcher = [sys.executable]
        if language == "java":
            launcher = ["java", *JAVA_OPTIONS, "-cp", f"{cluster.home}/lib/*"]
        output = cluster.run_program([*launcher, path, "acme.credentials"])
        check(output != "", f"a {language} program prints {output[:70]!r}")


def run_journaling_firm(cluster: Cluster, source_home: Path, order_count: int) -> None:
    """Runs the example firm of `source_home`, which continues the journal of an earlier run."""
    sources = sorted(source_home.glob("examples/journaling-firm/src/**/*.java"))
    if not sources:
        return
    class_path = f"{cluster.home}/lib/*:classes"
    cluster.run_program(["javac", "-cp", class_path, "-d", "classes", *sources])
    (cluster.directory / "orders.txt").write_text("".join(f"J{i}\n" for i in range(order_count)))
    arguments = ["com.example.JournalingFirm", "journal.credentials", "orders.txt", "journal.txt"]
    output = cluster.run_program(["java", *JAVA_OPTIONS, "-cp", class_path, *arguments])
    payloads = re.findall(r'"payload":"(J\d+)"', "".join(cluster.read_feed()))
    check(0 < len(payloads) == len(set(payloads)), f"no repeated order: {output.strip()}")


def list_firms(cluster: Cluster) -> list[dict[str, Any]]:
    firms = json.loads(cluster.run_command("firm list --json"))
    return [{**firm, "roles": sorted(firm["roles"])} for firm in firms]


def list_monitoring_names(cluster: Cluster) -> set[str]:
    """Returns the keys of `status --json`, and the metric names of the running nodes."""
    names = set(re.findall(r'"(\w+)" ?:', cluster.run_command("status --json", statuses=(0, 1))))
    for index, node in enumerate(cluster.nodes):
        if node in cluster.processes:
            with urlopen(f"http://{HOST}:{cluster.first_port + 10 * index + 1}/metrics") as reply:
                names.update(re.findall(r"# TYPE (\w+)", reply.read().decode()))
    return names


def check_upgrade(cluster: Cluster, new_home: Path, failed_replica: str | None) -> None:
    old_home = cluster.home
    cluster.start_cluster()
    for firm in (
        "acme --gateways 2",
        "engine --roles publisher,participant",
        "journal",
        "limited --rate 100",
        "revoked",
    ):
        cluster.run_command(f"firm add {firm}")
    cluster.run_command("firm revoke revoked")
    acknowledgements = cluster.submit_payloads(create_crossing_orders(200), "--rate 500")
    # These fill more than one segment of 32 MiB.
    long_payloads = [f"{index:01000}" for index in range(45_000)]
    acknowledgements += cluster.submit_payloads(long_payloads, "--gateway 1 --rate 3000")
    run_journaling_firm(cluster, old_home, 300)
    cluster.run_command(f"log backup {cluster.get_leader()} running-backup")
    failed_name = cluster.get_leader()
    cluster.stop_processes([failed_name], signal.SIGKILL)
    if failed_replica:
        time.sleep(10)  # From 0.2.0 on, the others suspend it after 3 s.
    else:
        cluster.start_nodes([failed_name])
        cluster.run_command("status --wait 120s")
    acknowledgements += cluster.submit_payloads(create_crossing_orders(200), "--rate 500")
    old_feed = cluster.run_engine()
    check_trades(old_feed)
    check_acknowledgements(old_feed, acknowledgements)
    last = f"--to {len(old_feed)}"
    cluster.read_feed(f"{last} --record old.recording")
    old_firms = list_firms(cluster)
    print(cluster.run_command("status", statuses=(0, 1)))

    old_names = list_monitoring_names(cluster)
    cluster.run_command(f"log backup {cluster.stop_cluster()} old-backup")
    cluster.home = new_home
    ingresses = [name for name in cluster.nodes if name.startswith("ingress")]
    replicas = [name for name in cluster.nodes if name.startswith("replica")]
    cluster.run_command(f"certificate {' '.join(ingresses + replicas)}")
    if failed_replica == "empty":
        shutil.rmtree(cluster.directory / "data" / failed_name)
    cluster.start_cluster()

    check_feeds_equal(cluster.read_feed(), old_feed, "after the upgrade")
    print("removed from monitoring:", sorted(old_names - list_monitoring_names(cluster)))
    new_firms = [{key: firm[key] for key in old_firms[0]} for firm in list_firms(cluster)]
    check(new_firms == old_firms, "the firms are unchanged", (old_firms, new_firms))
    cluster.run_command("tail --credentials revoked.credentials --no-follow", statuses=(2,))
    new_acknowledgements = cluster.submit_payloads(create_crossing_orders(200), "--rate 500")
    check(new_acknowledgements[0]["sequence"] == len(old_feed) + 1, "the next sequence number")
    acknowledgements += new_acknowledgements
    check_trades(cluster.run_engine())
    run_documented_programs(cluster, old_home)
    run_journaling_firm(cluster, old_home, 600)
    cluster.run_command("submit --credentials acme.credentials --outcomes-from 1")

    failed_name = cluster.get_leader()
    cluster.stop_processes([failed_name], signal.SIGKILL)
    acknowledgements += cluster.submit_payloads(["after a failover"] * 100, "--rate 100")
    shutil.rmtree(cluster.directory / "data" / failed_name)
    cluster.start_nodes([failed_name])
    cluster.run_command("status --wait 120s")
    new_feed = cluster.read_feed("--no-follow --record new.recording")
    check_acknowledgements(new_feed, acknowledgements)
    cluster.run_command(f"log backup {failed_name} running-backup")
    for source in (
        "old.recording",
        "new.recording",
        "old-backup",
        "running-backup",
        "data/replica-1",
    ):
        # Before 0.4.0, a recording had format version 1, and no signature.
        is_signed = (cluster.directory / "old.recording").read_bytes()[8] > 1
        signers = (
            f" --signers {','.join(replicas)}" if source == "old.recording" and is_signed else ""
        )
        cluster.run_command(f"verify {source}{signers}")
        cluster.run_command(f"explain --source {source} 1 2")
    old_rows = cluster.run_command("orders old-backup").splitlines()
    new_rows = cluster.run_command("orders running-backup").splitlines()
    check_feeds_equal(new_rows[: len(old_rows)], old_rows, "orders of both backups")
    cluster.run_command("deliveries --summary data/relay-1 data/relay-2")

    for backup, expected in (("running-backup", new_feed), ("old-backup", old_feed)):
        cluster.stop_cluster()
        cluster.restore_backup(backup)
        cluster.start_cluster()
        cluster.run_command("halt")
        check_feeds_equal(cluster.read_feed(), expected, f"after restoring {backup}")
        cluster.run_command("resume")
        cluster.submit_payloads(["after a restore"] * 100, "--rate 100")

    cluster.stop_cluster()
    cluster.home = old_home
    cluster.restore_backup("old-backup")
    cluster.start_cluster()
    cluster.run_command("resume", statuses=(0, 2))  # 0.1.0 has neither the halt nor this command.
    check_feeds_equal(cluster.read_feed(), old_feed, "after going back")
    cluster.submit_payloads(["after going back"] * 100, "--rate 100")
    time.sleep(1)  # `--no-follow` can stop before the records of the last 250 ms.
    expected = cluster.read_feed()

    cluster.run_command(f"log backup {cluster.stop_cluster()} second-backup")
    cluster.home = new_home
    if "0.1.0" in cluster.run_program([old_home / "bin/bilbrook", "--version"]):
        cluster.restore_backup("second-backup")
    cluster.start_cluster()
    cluster.run_command("resume")
    check_feeds_equal(cluster.read_feed(), expected, "after a second upgrade")
    cluster.submit_payloads(["after a second upgrade"] * 100, "--rate 100")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_home", type=Path)
    parser.add_argument("new_home", type=Path)
    parser.add_argument("--first-port", type=int, default=8700)
    parser.add_argument("--replica-count", type=int, choices=(3, 5), default=3)
    parser.add_argument(
        "--failed-replica",
        choices=("stale", "empty"),
        help="one replica is down before the upgrade, and returns with this disk",
    )
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="bilbrook-upgrade-"))
    print(directory, flush=True)
    cluster = Cluster(
        options.old_home.resolve(), directory, options.replica_count, options.first_port
    )
    try:
        check_upgrade(cluster, options.new_home.resolve(), options.failed_replica)
    finally:
        cluster.stop_processes(list(cluster.processes), signal.SIGKILL)
    shutil.rmtree(directory)
    print("The upgrade holds.")


if __name__ == "__main__":
    main()
