"""A members' site in front of `blindrelay membership serve`. See docs/membership.md.

GET /briefing is the URL that members bookmark: it redirects a logged-in member to the current link.
POST /webhook takes the payment system's events, such as
{"type": "subscription.ended", "created": 1799500000, "email": "ada@example.org"}.

It listens on loopback, behind a proxy that logs members in and sets X-Forwarded-Email, as oauth2-proxy does.
That proxy must replace any such header of a client. In a site with its own login, take the address from the session.
"""

import hmac
import json
import os
import re
import sys
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

MEMBERSHIP_URL = os.environ.get("MEMBERSHIP_URL", "http://127.0.0.1:7480")
MEMBERSHIP_TOKEN = os.environ["MEMBERSHIP_TOKEN"]
WEBHOOK_SECRET = os.environ["WEBHOOK_SECRET"].encode()
MAX_EVENT_LENGTH = 65536
STATUS_BY_EVENT_TYPE = {
    "subscription.started": "active",
    "subscription.renewed": "active",
    "subscription.ended": "lapsed",
}
# The token must not pass through a proxy from the environment.
OPENER = build_opener(ProxyHandler({}))


def call_service(operation: str, body: dict[str, str | int]) -> dict[str, str]:
    """Returns the service's response, which has the key "code" after any failure."""
    headers = {"Authorization": f"Bearer {MEMBERSHIP_TOKEN}", "Content-Type": "application/json"}
    request = Request(f"{MEMBERSHIP_URL}/v1/members/{operation}", json.dumps(body).encode(), headers)
    result: dict[str, str]
    try:
        with OPENER.open(request, timeout=30) as response:
            result = json.load(response)
    except HTTPError as error:
        result = json.load(error)
    except OSError:
        result = {"code": "unconfirmed"}
    return result


class Handler(BaseHTTPRequestHandler):
    timeout = 30

    def do_GET(self) -> None:
        if self.path.partition("?")[0] != "/briefing":
            return self.send_text(HTTPStatus.NOT_FOUND, "There is no such page.")
        email = self.headers.get("X-Forwarded-Email")
        if not email:
            return self.send_text(HTTPStatus.UNAUTHORIZED, "Log in to watch.")
        # The proxy sends UTF-8, and http.server decodes headers as ISO 8859-1.
        result = call_service("link", {"email": email.encode("latin-1").decode(errors="replace")})
        if "link" in result:
            return self.send_text(HTTPStatus.SEE_OTHER, "", location=result["link"])
        if result["code"] in ("member_lapsed", "unknown_member"):
            return self.send_text(HTTPStatus.FORBIDDEN, "Start or renew your membership to watch.")
        self.send_text(HTTPStatus.SERVICE_UNAVAILABLE, "Try again in a moment.")

    def do_POST(self) -> None:
        body = self.read_body()
        if self.path != "/webhook" or body is None:
            return self.send_text(HTTPStatus.BAD_REQUEST, "This is not an event.")
        expected_signature = hmac.new(WEBHOOK_SECRET, body, "sha256").hexdigest()
        if not hmac.compare_digest(self.headers.get("X-Signature", "").encode(), expected_signature.encode()):
            return self.send_text(HTTPStatus.UNAUTHORIZED, "The signature is wrong.")
        event = json.loads(body)
        if status := STATUS_BY_EVENT_TYPE.get(event["type"]):
            # The event's own time, and not that of its arrival, makes repeated and late deliveries harmless.
            result = call_service("status", {"email": event["email"], "status": status, "event_time": event["created"]})
            if "code" in result:
                # The payment system then delivers the event again.
                return self.send_text(HTTPStatus.SERVICE_UNAVAILABLE, result["code"])
        self.send_text(HTTPStatus.NO_CONTENT, "")

    def read_body(self) -> bytes | None:
        """Returns None if the body is malformed or exceeds MAX_EVENT_LENGTH. http.server does not decode chunks."""
        if self.headers.get("Transfer-Encoding", "").lower() != "chunked":
            length = self.headers.get("Content-Length", "")
            return self.rfile.read(int(length)) if length.isdecimal() and int(length) <= MAX_EVENT_LENGTH else None
        body = b""
        while match := re.match(rb"[0-9A-Fa-f]+", self.rfile.readline(MAX_EVENT_LENGTH)):
            chunk_length = int(match[0], 16)
            if len(body) + chunk_length > MAX_EVENT_LENGTH:
                break
            body += self.rfile.read(chunk_length)
            self.rfile.readline(MAX_EVENT_LENGTH)
            if chunk_length == 0:
                return body
        return None

    def send_text(self, status: HTTPStatus, text: str, location: str | None = None) -> None:
        self.send_response(status)
        self.send_header("Content-Type", "text/plain; charset=utf-8")
        # A cache would keep the link, which is a secret and changes after a lapse.
        self.send_header("Cache-Control", "no-store")
        if location:
            self.send_header("Location", location)
        self.end_headers()
        self.wfile.write(text.encode())


if __name__ == "__main__":
    server = ThreadingHTTPServer(("127.0.0.1", int(os.environ.get("SITE_PORT", "8000"))), Handler)
    print(f"listening on port {server.server_port}", file=sys.stderr, flush=True)
    server.serve_forever()
