# The shipped site logged working tickets

A model that followed the operator's documents found it, with Caddy 2.6.2.

**How it showed.** A mail program turns a long link's `#` into `%23`. The site answered 500, and logged the whole ticket with the client's address. The logged ticket played.

**Cause.** The Caddyfile had no access log, but Caddy logs the request of every server error, and a path of over 255 bytes makes `stat` fail.

**Fix.** The Caddyfile excludes the HTTP loggers globally, which also covers the call page and any other site that an operator adds to it. The player's site answers such paths with 404.

**Rejected.** Only answering 404 for paths with `#`. A link that is escaped twice or has lost its `#` was still logged, as was any link of a second site.

**Test.** `tests/reproductions/operator/site-logs-no-ticket`.
