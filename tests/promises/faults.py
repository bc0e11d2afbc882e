"""The faults of a run."""

import shutil
import signal
import time
from dataclasses import dataclass
from pathlib import Path

from cluster import DISTRIBUTORS, HOST_INDICES, RELAY_ZONES, ROSTER_NODES, get_address, processes, recorder, run_on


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
        """Cuts share one chain of rules, and two faults of roster nodes could lose a majority's disks."""
        pair = (self, other)
        return not (
            set(self.targets) & set(other.targets)
            or all(fault.action.startswith("cut") for fault in pair)
            or all(fault.targets[0] in ROSTER_NODES for fault in pair)
        )

    def apply(self, delay_s: float = 0) -> None:
        """Returns when the fault has ended."""
        time.sleep(delay_s)
        start_time = time.time()
        for target in self.targets:
            self.begin(target)
        time.sleep(max(0, start_time + self.duration_s - time.time()))
        for target in self.targets:
            self.end(target)
        recorder.add_event("fault", name=str(self), action=self.action, outage=self.outage, start_time=start_time)

    def begin(self, target: str) -> None:
        if self.action == "cut":
            rules = (f"add rule inet router forward {side} port{HOST_INDICES[target]} drop" for side in ("iif", "oif"))
            run_on("router", "nft", ";".join(rules))
        elif self.action == "cut-from-roster":
            addresses = ",".join(map(get_address, ROSTER_NODES))
            run_on(
                "router",
                "nft",
                f"add rule inet router forward oif port{HOST_INDICES[target]} ip saddr {{{addresses}}} drop",
            )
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
            run_on("router", "nft", "flush chain inet router forward")
        elif self.action == "pause":
            processes[target].signal_tree(signal.SIGCONT)
        else:
            processes[target].start()


def back_up_roster() -> None:
    for name in ROSTER_NODES:
        processes[name].signal_tree(signal.SIGSTOP)
        time.sleep(0.1)
        shutil.copy(Path(name, "roster.redb"), f"{name}.backup")
        processes[name].signal_tree(signal.SIGCONT)


def list_faults() -> list[Fault]:
    """Returns the faults of the nodes, and of those clients that run."""
    relays = [*RELAY_ZONES, "enrolled"]
    faults = [Fault(action, [relay]) for relay in relays for action in ("kill", "pause", "cut", "terminate")]
    for action, roster_node in zip(("kill", "pause", "cut"), ROSTER_NODES, strict=True):
        faults += [
            Fault(action, ["relay-1", "relay-2", "enrolled"] if action == "pause" else ["relay-3", "relay-4"]),
            Fault(action, [roster_node]),
            Fault(action, [other for other in ROSTER_NODES if other != roster_node], "roster"),
            Fault(action, DISTRIBUTORS[:1] if action == "pause" else DISTRIBUTORS[1:]),
            Fault(action, DISTRIBUTORS),
            Fault(action, ["publisher"], "publisher"),
        ]
    faults += [
        # The removal is confirmed meanwhile, so these must stop releasing keys.
        Fault("cut-from-roster", DISTRIBUTORS[:1], "", 8),
        Fault("cut-from-roster", DISTRIBUTORS, "", 8),
        Fault("cut-from-roster", ["publisher"], "roster", 8),
        Fault("cut-from-roster", ["publisher", *DISTRIBUTORS], "roster", 8),
        Fault("erase-disk", ["roster-1"]),
        Fault("restore-disk", ["roster-2"]),
        Fault("kill", relays, "relays"),
        Fault("kill", ROSTER_NODES, "roster"),
        Fault("kill", ["publisher"], "publisher", 0.2),
        Fault("cut", ["viewers"], "viewers"),
    ]
    client_faults = [
        Fault("kill", ["steady-0"], "steady-0", 0.2),
        Fault("pause", ["steady-1"], "steady-1", 12),
        Fault("pause", ["chromium"], "chromium", 12),
        *(Fault(action, [party], party) for party in ("source", "reporter") for action in ("kill", "pause", "cut")),
        Fault("pause", ["call-pages"], "call-pages"),
    ]
    return faults + [fault for fault in client_faults if fault.targets[0] in processes]
