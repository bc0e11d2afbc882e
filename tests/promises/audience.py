"""The publishers or the studio, their titles, captions and moderation, and the subscribers who ask questions."""

import itertools
import os
import random

from cluster import (
    BINARY,
    Process,
    is_finishing,
    poll_predicate,
    processes,
    recorder,
    start_process,
    start_thread,
    wait_for_log,
    write_to_pipe,
)
from record import PUBLISHERS, create_text
from viewers import add_subscriber, remove_subscriber, start_viewer, stop_viewer

ASKER_COUNT = 3
ASKER_TIMEOUT_S = 60
STUDIO_RECORDER = f"{os.environ['CHECKOUT']}/tests/promises/record-studio.mjs"

asker_numbers = itertools.count()


def start_publishers(has_standby: bool) -> None:
    """With `has_standby`, both have `--standby`, so that the one that was replaced waits again."""
    names = PUBLISHERS[: 1 + has_standby]
    start_process("encoder", "publisher", "python3", "-m", "encoder", "publisher", "3", *names)
    for name in names:
        os.mkfifo(f"{name}.captions")
        os.mkfifo(f"{name}.commands")
        arguments = f"publish --json --input udp://127.0.0.1:5000 {'--standby' * has_standby}"
        audience_flags = f"--questions --captions {name}.captions --moderation-input {name}.commands"
        start_process(name, name, BINARY, *arguments.split(), *audience_flags.split())
        wait_for_log("publisher", '"live"')


def get_live_publisher() -> Process:
    """Returns the first publisher unless the standby is live."""
    standby = processes.get("standby")
    return standby if standby and standby.list_values("state", "state")[-1:] == ["live"] else processes["publisher"]


def start_studio() -> None:
    start_process("publisher", "publisher", "node", STUDIO_RECORDER)
    wait_for_log("publisher", '"live"')


def start_audience() -> None:
    for process in (processes[name] for name in PUBLISHERS if name in processes):
        start_thread(send_captions, process)
        start_thread(send_commands, process)
    for _ in range(ASKER_COUNT):
        start_thread(ask_questions)


def send_captions(publisher: Process) -> None:
    while not is_finishing.wait(random.uniform(0.5, 2)):
        text, pid = create_text("caption"), publisher.child.pid
        if STUDIO_RECORDER in publisher.command:
            publisher.send_line(f"caption {text}")
        elif write_to_pipe(f"{publisher.name}.captions", f"00:00:00.000 --> 00:00:03.000\n{text}\n\n"):
            recorder.add_event("caption", pid=pid, text=text)


def send_commands(publisher: Process) -> None:
    def send_command(command: str) -> None:
        if STUDIO_RECORDER in publisher.command:
            publisher.send_line(command)
        else:
            write_to_pipe(f"{publisher.name}.commands", f"{command}\n")

    while not is_finishing.wait(random.uniform(1, 4)):
        show_commands = [f"show {number}" for number in publisher.list_values("question", "number")[-2:]]
        command = random.choice([f"title {create_text('title')}"] * 3 + ["hide", "close", *show_commands])
        send_command(command)
        if command == "close":
            is_finishing.wait(random.uniform(1, 8))
            send_command("open")


def ask_questions() -> None:
    while not is_finishing.wait(1):
        ask_question(f"asker-{next(asker_numbers)}", random.choice(["stay", "stay", "leave", "remove"]))


def ask_question(name: str, mode: str) -> None:
    """The asker stays until its question is received. Otherwise it leaves once that is queued, and may be removed."""
    add_subscriber(name)
    text, final_states = create_text("question"), {"received"} if mode == "stay" else {"received", "queued"}
    recorder.add_event("question", asker=name, text=text)
    start_viewer(name, name, flags=f"--ask '{text}' --captions --max-rendition 1")
    process = processes[name]
    poll_predicate(lambda: final_states & set(process.list_values("question", "question_state")), ASKER_TIMEOUT_S)
    stop_viewer(name)
    if mode == "remove":
        remove_subscriber(name)
