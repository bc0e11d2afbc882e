"""The faults of a run."""

import shutil
import signal
import time
from dataclasses import dataclass, replace
from pathlib import Path

from cluster import HOST_INDICES, get_address, processes, recorder, run_on, wait_until
from record import DISTRIBUTORS, MEMBERSHIP_INSTANCES, PUBLISHERS, RELAY_ZONES, ROSTER_NODES


@dataclass
class Fault:
    """`targets` are processes, or hosts for a cut. P5's clock stops for receivers that depend on `outage`."""

    action: str
    targets: list[str]
    outage: str = ""
    duration_s: float = 4

    def __str__(self) -> str:
        return f"{self.action} {','.join(self.targets)} for {self.duration_s} s"

    def can_overlap(self, other: "Fault") -> bool:
        """Two faults of disks would lose the data of a roster majority."""
        has_common_target = bool(set(self.targets) & set(other.targets))
        return not has_common_target and not all(fault.action.endswith("-disk") for fault in (self, other))

    def apply(self, delay_s: float = 0) -> None:
        """Returns when the fault has ended."""
        time.sleep(delay_s)
        start_time = time.time()
        for target in self.targets:
            self.begin(target)
        time.sleep(max(0, start_time + self.duration_s - time.time()))
        for target in self.targets:
            self.end(target)
        fields = {"action": self.action, "targets": self.targets, "outage": self.outage, "start_time": start_time}
        recorder.add_event("fault", name=str(self), **fields)

    def begin(self, target: str) -> None:
        if self.action == "cut":
            drop_packets(target, [f"{side} port{HOST_INDICES[target]}" for side in ("iif", "oif")])
        elif self.action == "cut-from-roster":
            addresses = ",".join(map(get_address, ROSTER_NODES))
            drop_packets(target, [f"oif port{HOST_INDICES[target]} ip saddr {{{addresses}}}"])
        elif self.action == "reload":
            processes[target].send_line("reload")
        elif self.action == "pause":
            processes[target].signal_tree(signal.SIGSTOP)
        else:
            processes[target].stop(signal.SIGTERM if self.action == "terminate" else signal.SIGKILL)
        if self.action == "erase-disk":
            Path(target, "roster.redb").unlink()
        elif self.action == "restore-disk":
            shutil.copy(f"{target}.backup", Path(target, "roster.redb"))

    def end(self, target: str) -> None:
        if self.action.startswith("cut"):
            run_on("router", "nft", f"delete table inet {target}")
        elif self.action == "pause":
            processes[target].signal_tree(signal.SIGCONT)
        elif self.action == "reload":
            studio = processes[target]
            report_count = len(studio.reports)
            studio.send_line("go-live")
            wait_until(lambda: {"event": "resumed"} in studio.reports[report_count:], "the studio's reload")
        else:
            processes[target].start()


def drop_packets(target: str, conditions: list[str]) -> None:
    """The rules of each `target` have a table of their own, so that cuts can overlap."""
    rules = "".join(f"{condition} drop; " for condition in conditions)
    run_on("router", "nft", f"table inet {target} {{ chain cut {{ type filter hook forward priority 0; {rules}}}; }}")


def back_up_roster() -> None:
    for name in ROSTER_NODES:
        processes[name].signal_tree(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copy(Path(name, "roster.redb"), f"{name}.backup")
        processes[name].signal_tree(signal.SIGCONT)


def list_faults(has_studio: bool) -> list[Fault]:
    """Returns the faults of the nodes, and of those clients that run."""
    relays = [*RELAY_ZONES, "enrolled"]
    faults = [Fault(action, [relay]) for relay in relays for action in ("kill", "pause", "cut", "terminate")]
    publishers = [name for name in PUBLISHERS if name in processes]
    for action, roster_node in zip(("kill", "pause", "cut"), ROSTER_NODES, strict=True):
        faults += [
            Fault(action, ["relay-1", "relay-2", "enrolled"] if action == "pause" else ["relay-3", "relay-4"]),
            Fault(action, [roster_node]),
            Fault(action, [other for other in ROSTER_NODES if other != roster_node]),
            Fault(action, DISTRIBUTORS[:1] if action == "pause" else DISTRIBUTORS[1:]),
            Fault(action, DISTRIBUTORS),
            *(Fault(action, [name]) for name in publishers),
        ]
    faults += [
        # The removal is confirmed meanwhile, so these must stop releasing keys.
        Fault("cut-from-roster", DISTRIBUTORS[:1], "", 8),
        Fault("cut-from-roster", DISTRIBUTORS, "", 8),
        Fault("cut-from-roster", publishers, "roster", 8),
        Fault("cut-from-roster", [*publishers, *DISTRIBUTORS], "roster", 8),
        Fault("erase-disk", ["roster-1"]),
        Fault("restore-disk", ["roster-2"]),
        Fault("kill", relays),
        Fault("kill", ROSTER_NODES),
        Fault("kill", publishers, "", 0.2),
        Fault("cut", ["viewers"], "viewers"),
    ]
    client_faults = [
        Fault("kill", ["steady-0"], "steady-0", 0.2),
        Fault("pause", ["steady-1"], "steady-1", 12),
        Fault("pause", ["chromium"], "chromium", 12),
        *(Fault(action, [party], party) for party in ("source", "reporter") for action in ("kill", "pause", "cut")),
        Fault("pause", ["call-pages"], "call-pages"),
        *(Fault(action, [name]) for name in MEMBERSHIP_INSTANCES for action in ("kill", "pause", "cut")),
    ]
    if has_studio:
        faults = [replace(f, action="reload") if (f.action, f.targets) == ("kill", publishers) else f for f in faults]
    return faults + [fault for fault in client_faults if fault.targets[0] in processes]
