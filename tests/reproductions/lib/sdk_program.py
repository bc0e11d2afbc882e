"""Runs the example `sdk_driver` of crates/sdk-check, and records its output lines."""

import subprocess
from pathlib import Path

from calls_party import BINARY, abort_setup, get_time, start_thread, wait_until

SDK_DRIVER = Path(BINARY).parent / "examples/sdk_driver"
if not SDK_DRIVER.exists():
    abort_setup(f"{SDK_DRIVER} is missing; run `cargo build --example sdk_driver`")


class Program:
    def __init__(self, host: str, *arguments: str) -> None:
        command = ["ip", "netns", "exec", f"rep-{host}", str(SDK_DRIVER), *arguments]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8", bufsize=1
        )
        assert self.process.stdin and self.process.stdout
        self.stdin, self.stdout = self.process.stdin, self.process.stdout
        self.lines: list[tuple[float, str]] = []
        self.results: dict[str, str] = {}
        start_thread(self.read_lines)

    def read_lines(self) -> None:
        for line in self.stdout:
            self.lines.append((get_time(), line.strip()))
            request_id, _, result = line.strip().partition(" ")
            self.results[request_id] = result

    def send_command(self, *fields: str) -> None:
        self.stdin.write("|".join(fields) + "\n")

    def run_request(self, request_id: str, *fields: str, timeout_s: float = 40) -> str:
        self.send_command(request_id, *fields)
        wait_until(lambda: request_id in self.results, timeout_s)
        return self.results.get(request_id, "no result")

    def list_lines(self, text: str) -> list[str]:
        return [line for _, line in self.lines if text in line]

    def wait_for_line(self, text: str, count: int = 1, timeout_s: float = 10) -> None:
        if not wait_until(lambda: len(self.list_lines(text)) >= count, timeout_s):
            abort_setup(f"no line with {text!r} after {timeout_s} s: {self.lines[-3:]}")
