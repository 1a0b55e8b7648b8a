#!/usr/bin/env python3
"""Prints the figures of where-the-time-goes.md for the checkout in the current directory.

A machine is one worker and one spool node, pinned to cores of their own. `bobbin-benchmark run` times the query, checks its rows against
DuckDB's and kills the rack. This script samples /proc meanwhile, and joins the samples with the query's report.
"""
import argparse
import json
import math
import os
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from pathlib import Path
from typing import Any

SAMPLE_INTERVAL_SECONDS = 0.05
SLOT_PARTS = ["cpu", "inputWait", "sync", "otherWait", "discarded", "memoryWait", "dispatch", "barrier"]
Json = dict[str, Any]
Sample = tuple[float, Counter[str]]


def run_command(*arguments: object) -> str:
    return subprocess.run([str(argument) for argument in arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def fetch_json(port: int, path: str) -> Any:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/api/v1/{path}") as response:
        return json.load(response)


def sample_ticks(pids_by_role: dict[str, list[int]], cores: list[int], samples: list[Sample], stop: threading.Event) -> None:
    """Appends the cumulative clock ticks of the machines' cores and processes. A killed process keeps its last value."""
    ticks_by_pid: dict[int, tuple[int, int]] = {}
    while not stop.wait(SAMPLE_INTERVAL_SECONDS):
        ticks: Counter[str] = Counter()
        for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name[:3] == "cpu" and name[3:] and int(name[3:]) in cores:
                ticks.update(total=sum(map(int, values[:8])), idle=int(values[3]), iowait=int(values[4]))
        for role, pids in pids_by_role.items():
            for pid in pids:
                try:
                    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                    ticks_by_pid[pid] = int(fields[11]), int(fields[12])
                except (FileNotFoundError, ProcessLookupError):
                    pass
                ticks.update({f"{role}_user": ticks_by_pid[pid][0], f"{role}_system": ticks_by_pid[pid][1]})
        samples.append((time.time() * 1000, ticks))


def subtract_samples(samples: list[Sample], start_millis: float, end_millis: float) -> Counter[str]:
    start, end = (min(samples, key=lambda sample: abs(sample[0] - millis))[1] for millis in (start_millis, end_millis))
    return end - start


def format_percentages(values: list[int], total: int) -> str:
    return "/".join(str(round(100 * value / max(total, 1))) for value in values)


def format_core_use(ticks: Counter[str]) -> str:
    spool_ticks = ticks["spool_user"] + ticks["spool_system"]
    return format_percentages([ticks["worker_user"], ticks["worker_system"], spool_ticks, ticks["iowait"], ticks["idle"]], ticks["total"])


def format_stage(stage: Json, report: Json, samples: list[Sample]) -> str:
    """Gives the first start and the end of 50%, 90% and all of the machines; the use of cores and slots; and the last saved attempt."""
    origin_millis = report["statistics"]["createdEpochMillis"]
    attempts = [attempt for attempt in report["attempts"] if attempt["stageId"] == stage["stageId"]]
    saved = sorted((attempt for attempt in attempts if attempt["state"] == "SAVED"), key=lambda attempt: attempt["endEpochMillis"])
    end_times = sorted({attempt["workerId"]: attempt["endEpochMillis"] for attempt in saved}.values())
    times = [min(attempt["startEpochMillis"] for attempt in attempts)]
    times += [end_times[math.ceil(share * len(end_times)) - 1] for share in (0.5, 0.9, 1)]
    slot_millis = [stage["slotTime"][f"{part}Millis"] for part in SLOT_PARTS]
    last = saved[-1]
    durations = [attempt["endEpochMillis"] - attempt["startEpochMillis"] for attempt in saved]
    has_failed = any(attempt["taskIndex"] == last["taskIndex"] and attempt["state"] == "FAILED" for attempt in attempts)
    kind = "duplicate" if last["speculative"] else "retry" if has_failed else "first"
    output_ratio = last["outputBytes"] / statistics.median(attempt["outputBytes"] for attempt in saved)
    return (
        f"s{stage['stageId']} n{len(saved)} " + " ".join(f"{(millis - origin_millis) / 1000:.2f}" for millis in times)
        + f" c{format_core_use(subtract_samples(samples, times[0], times[2]))} s{format_percentages(slot_millis, sum(slot_millis))}"
        + f" {kind} {durations[-1]}/{statistics.median(durations):.0f}ms x{output_ratio:.1f}"
    )


def measure_query(options: argparse.Namespace, faults: str, state_directory: Path) -> None:
    all_cores = sorted(os.sched_getaffinity(0))
    machine_cores = all_cores[: options.machines * options.cores]
    rates = [f"--set=fault-injection.task-{name}-rate=0.02" for name in ("failure", "straggler") if faults == "standard"]
    run_command(
        "bin/bobbin", "up", "--data", options.data.parent, "--state-dir", state_directory, "--port", options.port,
        "--internal-port", options.port + 1, "--workers", options.machines, "--spool-nodes", options.machines, "--racks", options.racks,
        "--worker-threads", options.cores, "--worker-memory", options.worker_memory, "--spool-capacity", "2GB", *rates,
    )
    try:
        pids_by_role: dict[str, list[int]] = {"worker": [], "spool": []}
        for node_directory in (state_directory / "nodes").iterdir():
            role, index = node_directory.name.split("-")[-2:]
            pid = int((node_directory / "pid").read_text())
            cores = all_cores[len(machine_cores) :]
            if role in pids_by_role:
                pids_by_role[role].append(pid)
                cores = machine_cores[(int(index) - 1) * options.cores : int(index) * options.cores]
            run_command("taskset", "--all-tasks", "--pid", "--cpu-list", ",".join(map(str, cores)), pid)
        samples: list[Sample] = []
        stop = threading.Event()
        threading.Thread(target=sample_ticks, args=(pids_by_role, machine_cores, samples, stop), daemon=True).start()
        output = run_command(
            "bin/bobbin-benchmark", "run", "shuffle", "--data", options.data, "--state-dir", state_directory,
            "--warm-ups", 2, "--passes", 1, "--faults", faults,
        )
        stop.set()
        query_id = next(query["queryId"] for query in fetch_json(options.port, "queries") if query["sql"].startswith("WITH scans"))
        report = fetch_json(options.port, f"queries/{query_id}")
    finally:
        run_command("bin/bobbin", "down", "--state-dir", state_directory)
    totals = report["statistics"]
    ticks = subtract_samples(samples, totals["createdEpochMillis"], totals["createdEpochMillis"] + totals["elapsedMillis"])
    client_time = next(line for line in output.splitlines() if line.startswith("Pass 1")).rpartition(": ")[2]
    print(
        f"{faults} {client_time} cpu {totals['cpuMillis'] / 1000:.0f}s read {totals['processedBytes'] / 1e9:.1f}GB",
        f"spooled {totals['spooledBytes'] / 1e9:.2f}GB spilled {totals['spilledBytes'] / 1e9:.1f}GB failed {totals['failedAttemptCount']}",
        f"duplicates {totals['speculativeAttemptCount']} recomputed {totals['recomputedTaskCount']} c{format_core_use(ticks)}",
    )
    for stage in report["stages"]:
        print(format_stage(stage, report, samples))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path, help="the output of `bobbin-benchmark generate freight`")
    parser.add_argument("--machines", type=int, default=14)
    parser.add_argument("--cores", type=int, default=2, help="of each machine; the other nodes share the remaining cores")
    parser.add_argument("--racks", type=int, default=7)
    parser.add_argument("--worker-memory", default="4GB")
    parser.add_argument("--port", type=int, default=18080)
    options = parser.parse_args()
    for faults in ("none", "standard"):
        with tempfile.TemporaryDirectory(dir=options.data.parent.parent) as directory:
            measure_query(options, faults, Path(directory) / "state")


if __name__ == "__main__":
    main()
