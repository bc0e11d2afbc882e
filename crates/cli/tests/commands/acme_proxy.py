"""A proxy for Pebble that refuses one request. Usage: PORT AUTHORITY_PORT PATH_PREFIX RETRY_AFTER_S.

With RETRY_AFTER_S 0, it instead refuses the first such path for good, as an authority that has lost the account.
"""

import ssl
import sys
from http.client import HTTPSConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

port, authority_port, path_prefix, retry_after_s = sys.argv[1:]


class Handler(BaseHTTPRequestHandler):
    has_refused = False
    lost_path = None

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.path.startswith(path_prefix) and retry_after_s == "0" and Handler.lost_path in (None, self.path):
            Handler.lost_path = self.path
            status, headers = 400, []
            content = b'{"type": "urn:ietf:params:acme:error:accountDoesNotExist", "status": 400}'
        elif self.path.startswith(path_prefix) and retry_after_s != "0" and not Handler.has_refused:
            Handler.has_refused = True
            status, headers = 429, [("Retry-After", retry_after_s)]
            content = b'{"type": "urn:ietf:params:acme:error:rateLimited", "status": 429}'
        else:
            context = ssl.create_default_context(cafile="tls.pem")
            context.verify_flags &= ~ssl.VERIFY_X509_STRICT
            connection = HTTPSConnection("127.0.0.1", int(authority_port), context=context)
            # Pebble builds its URLs from the header Host, so they lead to this proxy.
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            status, content = response.status, response.read()
            headers = [header for header in response.getheaders() if header[0] != "Transfer-Encoding"]
        self.send_response_only(status)
        for header in headers:
            self.send_header(*header)
        self.end_headers()
        self.wfile.write(content)
        self.wfile.flush()
        self.connection.unwrap()

    do_GET = do_HEAD = do_POST = forward_request


server = ThreadingHTTPServer(("127.0.0.1", int(port)), Handler)
server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
server_context.load_cert_chain("tls.pem", "tls.key")
server.socket = server_context.wrap_socket(server.socket, server_side=True)
print("listening", file=sys.stderr, flush=True)
server.serve_forever()
