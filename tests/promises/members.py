"""A members' site: it sends repeated, delayed and concurrent events to two instances, and plays the links."""

import contextlib
import http.client
import itertools
import json
import random
import socket
import time
from pathlib import Path

from cluster import BINARY, is_finishing, processes, recorder, start_process, start_thread, wait_for_log
from namespaces import create_socket
from record import MEMBERSHIP_INSTANCES, NAME_SUFFIX, Event, compute_digest
from viewers import run_removal, start_viewer, stop_viewer

MEMBER_COUNT = 4
API_ADDRESS = ("127.0.0.1", 7480)
VIEWING_S = 8
# How far the wall clock of each instance is ahead.
CLOCK_OFFSETS_S = [40, -900]

viewer_numbers = itertools.count()


def start_members() -> None:
    # The program `faketime` fails after a kill that has left its semaphore, so only its library is used.
    library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    for name, offset_s in zip(MEMBERSHIP_INSTANCES, CLOCK_OFFSETS_S, strict=True):
        variables = [f"LD_PRELOAD={library_path}", f"FAKETIME={offset_s:+}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        start_process(name, name, "env", *variables, BINARY, "membership", "serve", "--link", "https://watch.invalid/")
        wait_for_log(name, "serving")
    for index in range(MEMBER_COUNT):
        member = Member(f"member-{index}")
        start_thread(member.send_requests, index % 2 == 1)
        start_thread(member.play_links)


def post_request(instance: str, path: str, body: Event) -> tuple[int, Event]:
    """Returns the status and the body of the response. Without one, the status is 0."""
    token = Path("membership.tokens").read_text().strip()
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    with (
        contextlib.suppress(OSError, http.client.HTTPException),
        contextlib.closing(http.client.HTTPConnection(*API_ADDRESS)) as connection,
    ):
        connection.sock = create_socket(instance, socket.SOCK_STREAM)
        connection.sock.settimeout(40)
        connection.sock.connect(API_ADDRESS)
        connection.request("POST", f"/v1/members/{path}", json.dumps(body), headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read())
    return 0, {}


class Member:
    def __init__(self, name: str) -> None:
        self.name = name
        self.sent_requests: list[Event] = []
        self.delayed_requests: list[Event] = []
        # The names of the links' files, in the order of their first responses.
        self.links: list[str] = []

    def draw_request(self) -> Event:
        """Returns an operation, with its `event_time` unless it is `link`."""
        source = random.choices(["new", "link", "repeated", "delayed"], [5, 3, 1, 2])[0]
        request: Event = {"operation": "link"}
        if source == "repeated" and self.sent_requests:
            return random.choice(self.sent_requests[-5:])
        if source == "delayed" and self.delayed_requests:
            self.sent_requests.append(request := self.delayed_requests.pop(0))
        elif source == "new":
            operation = random.choices(["active", "lapsed", "replace-link"], [5, 2, 2])[0]
            new_request, is_delayed = {"operation": operation, "event_time": int(time.time())}, random.random() < 0.25
            (self.delayed_requests if is_delayed else self.sent_requests).append(new_request)
            return request if is_delayed else new_request
        return request

    def send_request(self, request: Event) -> None:
        operation, start_time, instance = request["operation"], time.time(), random.choice(MEMBERSHIP_INSTANCES)
        fields = {"member": self.name, "start_time": start_time, **request}
        if operation == "remove":
            status = 200 if run_removal(self.name) else 0
            recorder.add_event("member_request", **fields, instance="", status=status, response={"status": "lapsed"})
            return
        is_status = operation in ("active", "lapsed")
        body: Event = {"email": self.name + NAME_SUFFIX, **({"status": operation} if is_status else {})}
        body |= {name: value for name, value in request.items() if name == "event_time"}
        status, response = post_request(instance, "status" if is_status else operation, body)
        if link := response.get("link"):
            response["link"] = f"link-{compute_digest(link.encode())}"
        recorder.add_event("member_request", **fields, instance=instance, status=status, response=response)
        if link and response["link"] not in self.links:
            Path(f"{response['link']}.ticket").write_text(link)
            self.links.append(response["link"])

    def send_requests(self, has_removals: bool) -> None:
        """With `has_removals`, `subscriber remove` runs beside the requests."""
        while not is_finishing.wait(random.choice([0, 0.5, 1.5, 3])):
            requests = [self.draw_request() for _ in range(random.choice([1, 1, 2, 3]))]
            requests += [{"operation": "remove"}] * (has_removals and random.random() < 0.15)
            # A request that waits at a paused instance overlaps the next ones.
            for thread in [start_thread(self.send_request, request) for request in requests]:
                thread.join(2)

    def play_links(self) -> None:
        """Plays the newest link, and sometimes an earlier one, which is void."""
        while not is_finishing.wait(0.5):
            if self.links:
                link = self.links[-1] if random.random() < 0.7 else random.choice(self.links[-4:])
                name = f"{self.name}-{next(viewer_numbers)}"
                start_viewer(name, link, flags="--manifest manifest --max-rendition 1")
                processes[name].reader.join(VIEWING_S)
                stop_viewer(name)
