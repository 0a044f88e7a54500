#!/usr/bin/env python3
"""Takes jobs in every state through real upgrades, rollbacks and restores.

Usage: scripts/check-upgrades.py LAST OLDER [CHECK...]

LAST is the launcher of a release at cluster format 5, and OLDER of one at format 4.
It uses eight ports from 7600 up.
"""

import json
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

NEW = str(Path(__file__).resolve().parent.parent / "tidewater")
LAST, OLDER, *CHOSEN = sys.argv[1:]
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


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[int, subprocess.Popen[bytes]] = {}
        self.batches: list[str] = []
        self.views: dict[str, object] = {}
        self.open_leases: list[Any] = []
        self.added_at: dict[str, float] = {}
        self.is_restored = False

    def start(self, program: str, node: int, *flags: str) -> None:
        words = f"server --id {node} --listen {address(node)} --memory 512MB --disk-quota 300MB"
        place = ["--data", f"{self.folder}/{node}", "--join", ",".join(map(address, NODES))]
        with (self.folder / f"{node}.log").open("a") as log:
            command = [program, *words.split(), *place, *flags]
            self.running[node] = subprocess.Popen(command, stderr=log)

    def stop(self, *nodes: int) -> None:
        for node in nodes:
            self.running[node].terminate()
        for node in nodes:
            assert self.running.pop(node).wait() == 0, f"node {node} failed"

    def tool(self, *words: str, program: str = NEW) -> subprocess.CompletedProcess[str]:
        command = [program, *words, "--servers", address(min(self.running))]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def must(self, *words: str, program: str = NEW) -> str:
        result = self.tool(*words, program=program)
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
        wait_for("it is founded", lambda: self.tool("init", program=program).returncode == 0)
        wait_for("all are ready", self.are_ready)

    def roll(self, program: str, node: int, *flags: str) -> None:
        wait_for("it may stop", lambda: not self.tool("node", "ok-to-stop", str(node)).returncode)
        self.stop(node)
        self.start(program, node, *flags)
        wait_for("all are ready", self.are_ready)

    def await_format(self, version: int) -> None:
        wait_for(f"format {version}", lambda: self.call("stats").get("format_version") == version)

    def await_status(self, words: str) -> None:
        wait_for(f"status says {words}", lambda: words in self.tool("status").stdout)
        wait_for(f"stats say {words}", lambda: words in self.call("stats").get("format_wait", ""))

    def check_refusal(self, program: str, node: int) -> None:
        self.start(program, node)
        assert self.running[node].wait(30) == 1
        del self.running[node]
        assert "run a newer Tidewater" in (self.folder / f"{node}.log").read_text()[-2_000:]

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
        self.must("policy", "set", f"{batch}.remembered", "t", "--remember", "1h", program=OLDER)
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
            assert self.call("dead/redrive", {"queue": f"{batch}.dead"})["redriven"] == EACH
            self.finish(f"{batch}.dead")
        self.check_counts(unfinished_states=3, dead_states=0)

    def check_new_features(self) -> None:
        """Uses what OLDER lacks, in a queue that the earlier release made."""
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


def rolling(cluster: Cluster) -> None:
    cluster.found(LAST)
    for node in NODES:
        cluster.add_jobs()
        if node == NODES[-1]:
            cluster.await_status(f"waits for node {node} to")
        cluster.roll(NEW, node)
    cluster.await_format(6)
    cluster.add_jobs()
    cluster.check_refusal(LAST, 4)


def rollback(cluster: Cluster, *flags: str) -> None:
    cluster.found(LAST)
    cluster.add_jobs()
    if not flags:
        cluster.must("node", "hold-format")
    for node in NODES:
        cluster.roll(NEW, node, *flags)
    cluster.add_jobs()
    cluster.await_status("format 5, and is held by")
    for node in NODES:
        cluster.roll(LAST, node)
    cluster.add_jobs()
    for node in NODES:
        cluster.roll(NEW, node, *flags)
    cluster.await_status("format 5, and is held by")
    cluster.must("node", "raise-format")
    cluster.await_format(6)


def one_stop(cluster: Cluster) -> None:
    cluster.found(OLDER)
    cluster.add_jobs()
    cluster.stop(*NODES)
    for node in NODES:
        cluster.start(NEW, node)
    wait_for("all are ready", cluster.are_ready)
    cluster.await_format(6)


def dead_member(cluster: Cluster) -> None:
    cluster.found(OLDER)
    cluster.start(OLDER, 4)
    cluster.add_jobs()
    cluster.running.pop(3).kill()

    def is_replaced() -> bool:
        dead = json.loads(cluster.must("node", "list", "--json"))["nodes"][2]
        return not dead["replicas"] and "control" not in dead["roles"]

    time.sleep(30)
    wait_for("node 3's replicas have moved", is_replaced)
    cluster.stop(1, 2, 4)
    for node in (1, 2, 4):
        cluster.start(NEW, node)
    wait_for("the rest are ready", cluster.are_ready)
    cluster.await_status("format 5, and waits for node 3 to")
    cluster.add_jobs()
    cluster.check_refusal(OLDER, 3)
    cluster.must("node", "remove", "3", "--wait")
    cluster.await_format(6)


def dead_voter(cluster: Cluster) -> None:
    cluster.found(OLDER)
    cluster.add_jobs()
    cluster.running.pop(3).kill()
    time.sleep(5)
    cluster.add_jobs()
    cluster.stop(1, 2)
    (cluster.folder / "3").rename(cluster.folder / "lost")
    for node in NODES:
        cluster.start(NEW, node)
    wait_for("all are ready", cluster.are_ready)
    cluster.await_format(6)


def mistaken_roll(cluster: Cluster) -> None:
    cluster.found(OLDER)
    cluster.stop(3)
    cluster.start(NEW, 3)
    wait_for("status says why", lambda: "format 4 is too old" in cluster.tool("status").stdout)
    cluster.add_jobs()
    assert cluster.tool("node", "ok-to-stop", "1").returncode == 1
    cluster.stop(1)
    cluster.start(NEW, 1)
    assert cluster.running[2].wait(30) == 1
    cluster.start(NEW, 2)
    wait_for("all are ready", cluster.are_ready)
    cluster.await_format(6)


def restore(cluster: Cluster, program: str) -> None:
    cluster.found(program)
    cluster.add_jobs()
    backup = f"{cluster.folder}/backup"
    cluster.must("backup", backup, program=program)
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
    "rolling": rolling,
    "rollback-command": rollback,
    "rollback-flag": lambda cluster: rollback(cluster, "--hold-format"),
    "one-stop": one_stop,
    "dead-member": dead_member,
    "dead-voter": dead_voter,
    "mistaken-roll": mistaken_roll,
    "restore-last": lambda cluster: restore(cluster, LAST),
    "restore-older": lambda cluster: restore(cluster, OLDER),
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
            for process in cluster.running.values():
                process.kill()
                process.wait()
    print(f"{name}: passed", flush=True)


subprocess.run([NEW, "--version"], check=True)
for check in CHOSEN or CHECKS:
    run(check)
