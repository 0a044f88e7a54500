#!/usr/bin/env python3
"""Takes jobs in every state from an earlier release to this one, on real nodes.

Usage: scripts/check-upgrades.py OLD [CHECK...]

OLD is the launcher in a built checkout of that release. It uses eight ports from 7600 up.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from typing import Any

HOME = Path(__file__).resolve().parent.parent
NEW = str(HOME / "tidewater")
OLD, *CHOSEN = sys.argv[1:]
OLD_HOME = Path(OLD).resolve().parent
FORMAT = 7
STOP_SECONDS_MAX = 15
ADVICE = "Stop every node and start them all on this release"
NODES = (1, 2, 3)
HOUR_MS = 3_600_000
SOON_MS = 30_000
BACKLOG = 3_000
EACH = 10
FACTS = ("payload", "headers", "enqueued_at_ms")
HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def address(node: int, offset: int = 0) -> str:
    return f"127.0.0.1:{7598 + 2 * node + offset}"


def wait_for(what: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)


def job(queue: str, number: int, **more: object) -> dict[str, object]:
    name = f"{queue}-{number}"
    return {"queue": queue, "id": name, "type": "t", "payload": name * 200, "headers": {"name": name}, **more}


def client_commands(folder: Path) -> dict[str, list[str]]:
    """Runs the programs in upgrade-clients/ with the earlier release's libraries."""
    programs, tools = HOME / "scripts/upgrade-clients", HOME / "client/js/node_modules"
    compiler = [tools / ".bin/tsc", "-p", OLD_HOME / "client/js", "--typeRoots", tools / "@types"]
    subprocess.run([*compiler, "--outDir", folder / "js"], check=True)
    (folder / "js/package.json").write_text('{"type": "module"}')
    native, http = (",".join(address(node, offset) for node in NODES) for offset in (0, 1))
    java = f"{os.environ['JAVA_HOME']}/bin/java"
    python = ["env", f"PYTHONPATH={OLD_HOME}/client/python/src", sys.executable, "-B"]
    return {
        "java": [java, "-cp", f"{OLD_HOME}/build/lib/*", f"{programs}/Client.java", native],
        "node": ["node", f"{programs}/client.mjs", http, f"{folder}/js/index.js"],
        "python": [*python, f"{programs}/client.py", http],
    }


class Client:
    """A producer and a worker in one process, on the queue that has its name. Any failed enqueue ends it."""

    def __init__(self, name: str, command: list[str], folder: Path) -> None:
        self.name = name
        self.events, self.log = folder / f"{name}.events", folder / f"{name}.log"
        with self.events.open("w") as events, self.log.open("w") as log:
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=events, stderr=log)

    def times(self, event: str) -> dict[str, float]:
        lines = [line.split() for line in self.events.read_text().split("\n")[:-1]]
        return {number: float(at) for what, number, at in reversed(lines) if what == event}

    def longest_gap(self, event: str) -> float:
        return max(later - earlier for earlier, later in pairwise(sorted(self.times(event).values())))

    def end(self) -> None:
        self.process.communicate(timeout=90)
        assert self.process.returncode == 0, f"the {self.name} client failed"


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.programs: dict[int, str] = {}
        self.clients: list[Client] = []
        self.batches: list[str] = []
        self.unmarked_batches: set[str] = set()
        self.views: dict[str, object] = {}
        self.open_leases: list[Any] = []
        self.added_at: dict[str, float] = {}
        self.is_restored = False

    def start(self, program: str, node: int) -> None:
        self.programs[node] = program
        words = f"server --id {node} --listen {address(node)} --memory 512MB --disk-quota 300MB"
        place = ["--data", f"{self.folder}/{node}", "--join", ",".join(map(address, NODES))]
        with (self.folder / f"{node}.log").open("a") as log:
            command = [program, *words.split(), *place]
            self.running[node] = subprocess.Popen(command, stderr=log)

    def stop(self, *nodes: int) -> None:
        for node in nodes:
            self.running[node].terminate()
        for node in nodes:
            assert self.running.pop(node).wait() == 0, f"node {node} failed"

    def restart(self, program: str, *nodes: int) -> None:
        self.stop(*nodes)
        for node in nodes:
            self.start(program, node)

    def tool(self, *words: str, node: int | None = None) -> subprocess.CompletedProcess[str]:
        """Asks a node with its own release's command."""
        node = node or min(self.running)
        command = [self.programs[node], *words, "--servers", address(node)]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def must(self, *words: str) -> str:
        result = self.tool(*words)
        assert result.returncode == 0, result
        return result.stdout

    def call(self, path: str, body: object = None, method: str | None = None) -> Any:
        url = f"http://{address(min(self.running), 1)}/v1/{path}"
        data = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"}
        try:
            return json.load(HTTP.open(urllib.request.Request(url, data, headers, method=method)))
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)

    def are_ready(self) -> bool:
        try:
            return all(HTTP.open(f"http://{address(node, 1)}/readyz") for node in self.running)
        except OSError:
            return False

    def found(self, program: str) -> None:
        for node in NODES:
            self.start(program, node)
        wait_for("it is founded", lambda: self.tool("init").returncode == 0)
        wait_for("all are ready", self.are_ready)

    def format(self) -> Any:
        return self.call("stats").get("format_version")

    def await_upgrade(self) -> None:
        wait_for("all are ready", self.are_ready)
        assert self.format() == FORMAT

    def await_log(self, node: int, words: str) -> None:
        wait_for(f"node {node} logs {words}", lambda: words in (self.folder / f"{node}.log").read_text())

    def await_advice(self, node: int) -> None:
        wait_for("status says what to do", lambda: ADVICE in self.tool("status", node=node).stdout)
        self.await_log(node, ADVICE)
        assert not self.are_ready()

    def check_refusal(self, node: int) -> None:
        """The earlier release leaves an upgraded data directory alone."""
        self.restart(OLD, node)
        assert self.running[node].wait(30) == 1
        self.await_log(node, "run a newer Tidewater")
        self.start(NEW, node)
        self.await_upgrade()

    def start_clients(self) -> None:
        self.clients = [Client(*each, self.folder) for each in client_commands(self.folder).items()]
        wait_for("the clients work", lambda: all(len(each.times("ran")) > 100 for each in self.clients))

    def check_clients(self) -> None:
        """Every job that was saved has run. Java's are left to this script once its worker is refused."""
        for client in self.clients:
            client.end()
            left = client.times("saved").keys() - client.times("ran").keys()
            if client.name == "java":
                assert "upgrade this program" in client.log.read_text()
                deadline = time.monotonic() + 60
                while (jobs := self.poll("java")) or (left and time.monotonic() < deadline):
                    self.report(jobs, "complete")
                    left -= {each["payload"] for each in jobs}
            assert not left, f"{len(left)} of the {client.name} client's jobs never ran"
        # A job that ran just before the stop may come again when its lease ends.
        for client in self.clients:
            self.must("purge", "--queue", client.name)

    def send(self, path: str, items: list[Any], expected: str) -> None:
        for first in range(0, len(items), 100):
            reply = self.call(path, {path: items[first : first + 100]})
            assert {each["status"] for each in reply.get("results", [])} == {expected}, reply

    def lease(self, queue: str, count: int, wait_ms: int = 15_000) -> list[Any]:
        poll = {"queue": queue, "max": 100, "wait_ms": wait_ms, "lease_ms": HOUR_MS}
        jobs: list[Any] = []
        while len(jobs) < count:
            reply = self.call("leases", poll)
            assert reply.get("jobs"), f"{queue} gave {len(jobs)} of {count} jobs: {reply}"
            jobs += reply["jobs"]
        return jobs

    def report(self, jobs: list[Any], action: str, **more: object) -> None:
        self.send("outcomes", [{"lease": j["lease"], "action": action, **more} for j in jobs], "ok")

    def view(self, name: str) -> object:
        found = self.call(f"jobs/{name}")
        if "state" not in found:
            return found["error"]["code"]
        facts = [found.get(key) for key in (*FACTS, "error")]
        return [found["state"].replace("dispatched", "waiting"), *facts]

    def add_jobs(self) -> None:
        """Adds a queue for each state, and notes how its jobs look."""
        batch = f"b{len(self.batches)}"
        self.batches.append(batch)
        if self.format() < 6:
            self.unmarked_batches.add(batch)
        assert self.call(f"policies/{batch}.remembered/t", {"remember_ms": HOUR_MS}, "PUT")["remember_ms"]
        assert self.call(f"policies/{batch}.paused/t", {"paused": True}, "PUT")["paused"]
        schedule = {"every_ms": 1_000, "job": {"queue": f"{batch}.ticks", "type": "t", "payload": batch}}
        assert self.call(f"schedules/{batch}", schedule, "PUT")["next_at_ms"]
        self.added_at[batch] = time.time()
        self.send("jobs", [job(f"{batch}.soon", n, delay_ms=SOON_MS) for n in range(EACH)], "saved")
        endings: dict[str, dict[str, Any]] = {
            "failed": {"action": "fail", "error": "broke", "retry_in_ms": HOUR_MS},
            "dead": {"action": "fail", "error": "for good", "permanent": True},
            "snoozed": {"action": "release", "retry_in_ms": HOUR_MS},
            "remembered": {"action": "complete"},
            "completed": {"action": "complete"},
        }
        for state in ("waiting", "delayed", "replaced", "leased", "cancelled", "paused", *endings):
            queue = f"{batch}.{state}"
            delay = {"delay_ms": HOUR_MS} if state in {"delayed", "replaced"} else {}
            jobs = [job(queue, n, **delay) for n in range(BACKLOG if state == "waiting" else EACH)]
            self.send("jobs", jobs, "saved")
            if state == "replaced":
                newer = [{**each, "payload": "newer", "if_running": "run_again"} for each in jobs]
                self.send("jobs", newer, "duplicate")
            elif state == "leased":
                self.open_leases += self.lease(queue, EACH)
                self.report(self.open_leases, "extend")
            elif state == "cancelled":
                for each in jobs:
                    assert "error" not in self.call(f"jobs/{each['id']}", method="DELETE")
            elif state in endings:
                self.report(self.lease(queue, EACH), **endings[state])
            for each in jobs[:EACH]:
                name = str(each["id"])
                seen = self.views[name] = self.view(name)
                # The same error before and after an upgrade would otherwise pass as a kept job.
                is_gone = state in {"cancelled", "remembered", "completed"}
                assert (seen == "not_found") if is_gone else isinstance(seen, list), f"{name} is {seen}"

    def finish(self, queue: str, count: int = EACH, attempt: int = 1, wait_ms: int = 15_000) -> None:
        left = {f"{queue}-{n}" for n in range(count)}
        while left:
            jobs = self.lease(queue, 1, wait_ms)
            for each in jobs:
                name = each["id"]
                assert (each["payload"], each["headers"], each["attempt"]) == (name * 200, {"name": name}, attempt)
                left.remove(name)
            self.report(jobs, "complete")

    def poll(self, queue: str) -> Any:
        return self.call("leases", {"queue": queue, "max": 1_000, "wait_ms": 1_000})["jobs"]

    def check_schedule(self, batch: str) -> None:
        """Each second has made one job, before the upgrade and after it. A restore leaves one gap."""
        now, queue = time.time(), f"{batch}.ticks"

        def seconds() -> list[float]:
            return sorted(datetime.fromisoformat(each["id"].split("@")[1]).timestamp() for each in jobs)

        jobs = self.lease(queue, 1)
        while seconds()[-1] < now:
            jobs += self.lease(queue, 1)
        assert "error" not in self.call(f"schedules/{batch}", method="DELETE")
        while more := self.poll(queue):
            jobs += more
        self.report(jobs, "complete")
        assert {each["payload"] for each in jobs} == {batch}
        steps = [later - earlier for earlier, later in pairwise(seconds())]
        assert seconds()[0] <= self.added_at[batch] + 1, f"{batch} lacks its first ticks"
        assert 0 not in steps and len(steps) - steps.count(1) <= self.is_restored, steps

    def check_counts(self, unfinished_states: int, dead_states: int) -> None:
        stats, each = self.call("stats"), EACH * len(self.batches)
        assert (stats["unfinished"], stats["dead"]) == (unfinished_states * each, dead_states * each), stats

    def redrive(self, queue: str) -> None:
        letters: dict[str, object] = {"queue": queue}
        if queue.split(".")[0] in self.unmarked_batches:
            assert self.call("dead/redrive", letters)["skipped"] == EACH
            letters["keys"] = [self.call(f"jobs/{queue}-{n}")["key"] for n in range(EACH)]
        assert self.call("dead/redrive", letters)["redriven"] == EACH

    def check_jobs(self) -> None:
        for name, before in self.views.items():
            assert self.view(name) == before, f"{name} was {before}, and is {self.view(name)}"
        self.report(self.open_leases, "complete")
        for batch in self.batches:
            self.finish(f"{batch}.soon", wait_ms=SOON_MS + 15_000)
            assert time.time() >= self.added_at[batch] + SOON_MS / 1_000, "delayed jobs ran early"
            self.send("jobs", [job(f"{batch}.remembered", n) for n in range(EACH)], "duplicate")
            self.finish(f"{batch}.waiting", BACKLOG)
            assert not self.poll(f"{batch}.paused")
            self.call(f"policies/{batch}.paused/t", {"paused": False}, "PUT")
            self.finish(f"{batch}.paused")
            self.check_schedule(batch)
        self.check_counts(unfinished_states=4, dead_states=1)
        for batch in self.batches:
            assert self.call("retry-now", {"queue": f"{batch}.failed"})["retried"] == EACH
            self.finish(f"{batch}.failed", attempt=2)
            self.redrive(f"{batch}.dead")
            self.finish(f"{batch}.dead")
        self.check_counts(unfinished_states=3, dead_states=0)

    def check_new_features(self) -> None:
        """Uses what the first releases lack, in a queue that the earlier release made."""
        queue = "b0.waiting"
        assert self.call(f"policies/{queue}/t", {"keep_finished_ms": HOUR_MS}, "PUT")["keep_finished_ms"]
        marks = {"order_key": "k", "tenant": "acme", "priority": "high"}
        jobs = [job(queue, n, **marks) for n in range(EACH)]
        self.send("jobs", jobs, "saved")
        for sent in jobs:
            (got,) = self.lease(queue, 1)
            assert all(got[key] == sent[key] for key in ("payload", *marks)), got
            self.report([got], "complete", result=sent["id"])
            found = self.call(f"jobs/{got['id']}?queue={queue}")
            assert (found["state"], found["result"]) == ("completed", sent["id"]), found


def one_stop(cluster: Cluster) -> None:
    cluster.found(OLD)
    cluster.add_jobs()
    cluster.start_clients()
    began = time.monotonic()
    cluster.restart(NEW, *NODES)
    stopped = time.monotonic() - began
    cluster.await_upgrade()
    print(f"stopped after {stopped:.1f} s, and ready after {time.monotonic() - began:.1f} s")
    time.sleep(10)
    cluster.check_clients()
    for client in cluster.clients:
        for event in ("saved",) if client.name == "java" else ("saved", "ran"):
            gap = client.longest_gap(event)
            print(f"{client.name}: {len(client.times(event))} jobs {event}, with a gap of {gap:.1f} s")
            assert gap < STOP_SECONDS_MAX
    cluster.check_refusal(3)


def dead_member(cluster: Cluster) -> None:
    cluster.found(OLD)
    cluster.start(OLD, 4)
    cluster.add_jobs()
    cluster.running.pop(3).kill()

    def is_replaced() -> bool:
        dead = json.loads(cluster.must("node", "list", "--json"))["nodes"][2]
        return not dead["replicas"] and "control" not in dead["roles"]

    time.sleep(30)
    wait_for("node 3's replicas have moved", is_replaced)
    cluster.restart(NEW, 1, 2, 4)
    cluster.await_upgrade()
    cluster.start(OLD, 3)
    cluster.await_log(3, "stop every node and start them all on the newer release")
    cluster.add_jobs()
    cluster.restart(NEW, 3)
    cluster.await_upgrade()


def dead_voter(cluster: Cluster) -> None:
    cluster.found(OLD)
    cluster.add_jobs()
    cluster.running.pop(3).kill()
    time.sleep(5)
    cluster.add_jobs()
    cluster.stop(1, 2)
    (cluster.folder / "3").rename(cluster.folder / "lost")
    for node in NODES:
        cluster.start(NEW, node)
    cluster.await_upgrade()


def roll_by_mistake(cluster: Cluster) -> None:
    """Leaves node 1 on the earlier release, with jobs and policies that only one other node has."""
    cluster.found(OLD)
    cluster.add_jobs()
    cluster.restart(NEW, 3)
    cluster.await_advice(3)
    cluster.await_log(1, "stop every node and start them all on the newer release")
    cluster.add_jobs()
    assert cluster.tool("node", "ok-to-stop", "2").returncode == 1
    cluster.restart(NEW, 2)
    cluster.await_advice(2)


def mistaken_roll(cluster: Cluster) -> None:
    roll_by_mistake(cluster)
    cluster.restart(NEW, 1)
    cluster.await_upgrade()


def mistaken_roll_undone(cluster: Cluster) -> None:
    roll_by_mistake(cluster)
    cluster.restart(OLD, 2, 3)
    wait_for("all are ready", cluster.are_ready)
    assert cluster.format() < FORMAT
    cluster.add_jobs()
    cluster.restart(NEW, *NODES)
    cluster.await_upgrade()


def restore(cluster: Cluster) -> None:
    cluster.found(OLD)
    cluster.add_jobs()
    backup = f"{cluster.folder}/backup"
    cluster.must("backup", backup)
    cluster.stop(*NODES)
    for node in NODES:
        (cluster.folder / str(node)).rename(cluster.folder / f"lost-{node}")
    cluster.found(NEW)
    cluster.must("restore", backup)
    cluster.is_restored = True
    late = [{"lease": each["lease"], "action": "complete"} for each in cluster.open_leases]
    cluster.send("outcomes", late, "stale")
    # A job that was leased waits until its lease would have ended.
    for each in cluster.open_leases:
        assert cluster.view(each["id"]) == ["delayed", *(each[key] for key in FACTS), None]
        cluster.call(f"jobs/{each['id']}", method="DELETE")
        del cluster.views[each["id"]]
    cluster.open_leases = []


CHECKS: dict[str, Callable[[Cluster], None]] = {
    "one-stop": one_stop,
    "dead-member": dead_member,
    "dead-voter": dead_voter,
    "mistaken-roll": mistaken_roll,
    "mistaken-roll-undone": mistaken_roll_undone,
    "restore": restore,
}


def run(name: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            CHECKS[name](cluster)
            cluster.check_jobs()
            cluster.check_new_features()
        except Exception:
            subprocess.run(["tail", "-n", "25", *cluster.folder.glob("*.log")], check=False)
            raise
        finally:
            for process in [*cluster.running.values(), *(each.process for each in cluster.clients)]:
                process.kill()
                process.wait()
    print(f"{name}: passed", flush=True)


subprocess.run([NEW, "--version"], check=True)
for check in CHOSEN or CHECKS:
    run(check)
