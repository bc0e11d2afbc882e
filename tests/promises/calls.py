"""A long call with video and text in both directions, and a series of calls that each send a text and a file."""

import filecmp
import itertools
import os
import random
import signal
import time
from pathlib import Path

from cluster import (
    BINARY,
    Process,
    is_finishing,
    processes,
    recorder,
    run_command,
    start_process,
    start_thread,
    write_to_pipe,
)
from record import MARKER, create_text
from viewers import OUTPUT_FLAGS, record_receiver

PEERS = {"reporter": "source", "source": "reporter"}


def start_calls() -> None:
    for name in ("calls", "files"):
        Path(name).mkdir()
        run_command(f"credential create reporter --name {name}")
        Path(f"{name}.key").rename(f"{name}/reporter.key")
        Path(name, "manifest").write_text(Path("manifest").read_text())
        run_command(f"-C {name} invite create source --output ../{name}.invite")
    for name, arguments in [("reporter", "-C calls call listen"), ("source", "call dial calls.invite")]:
        record_receiver(name, PEERS[name], [PEERS[name]])
        os.mkfifo(pipe_path := f"{Path.cwd()}/{name}.text")
        flags = ["--input-command", f"cd {Path.cwd()} && exec python3 -m encoder {name} 1", "--text-input", pipe_path]
        start_thread(
            send_texts, start_process(name, name, BINARY, *arguments.split(), *flags, *OUTPUT_FLAGS), pipe_path
        )
    arguments = "-C files call listen --json --video-kbps 0 --save-files inbox"
    start_process("inbox", "reporter", BINARY, *arguments.split())
    start_thread(send_files)


def stop_calls() -> None:
    """Hangs up the long call, whose exit codes then state whether every text has arrived."""
    for name in PEERS.keys() & processes.keys():
        processes[name].stop(signal.SIGINT)


def send_texts(process: Process, pipe_path: str) -> None:
    while not is_finishing.wait(random.uniform(0, 1)):
        text, pid = create_text("text"), process.child.pid
        is_in_call = process.list_values("state", "state")[-1:] in (["connected"], ["reconnecting"])
        if is_in_call and write_to_pipe(pipe_path, f"{text}\n"):
            recorder.add_event("text", pid=pid, peer=PEERS[process.name], text=text)


def send_files() -> None:
    for index in itertools.takewhile(lambda _: not is_finishing.is_set(), itertools.count()):
        path, text = Path(f"file-{index}"), create_text("text")
        path.write_bytes(MARKER * 100 + random.randbytes(300_000))
        arguments = f"call dial files.invite --json --send-file {path} --duration 60s --send-text"
        process = Process("file-source", "source", [BINARY, *arguments.split(), text])
        process.start()
        # Its exit is expected.
        process.is_stopping = True
        recorder.add_event("text", pid=process.child.pid, peer="inbox", text=text)
        process.reader.join()
        copy_path = Path("files/inbox", path)
        is_intact = filecmp.cmp(path, copy_path, shallow=False) if copy_path.exists() else None
        recorder.add_event("file", name=path.name, exit_code=process.child.returncode, is_intact=is_intact)
        time.sleep(2)
