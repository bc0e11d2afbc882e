# The example site refused chunked events and international addresses

A model found both by trying faults from other projects' public bug reports.

**How it showed.** A signed lapse with `Transfer-Encoding: chunked` got 400 on every retry, so the member kept a link. Active members such as `zoë@example.org` got 403 or 503.

**Cause.** Python's `http.server` decodes no chunks, and decodes headers as ISO 8859-1, while the login proxy sends UTF-8.

**Fix.** `examples/members_site.py` reads chunks, and decodes the address as UTF-8.

**Test.** `example_site_has_one_url_through_a_lapse_and_a_renewal`.
