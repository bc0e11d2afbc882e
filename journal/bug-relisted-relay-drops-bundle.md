# Listing a running relay again lost frames

Found by a model tester of broadcasts. On a network without loss, viewers lost three frames just after the push.

**Cause.** A feed leaves out the bundles that came from its subscriber. When the publisher moved from a child to its new parent,
the parent's first own bundle therefore followed a gap on that link. The child dropped it as incomplete, in favour of a copy from
the publisher, which never came.

**Fix.** A relay drops such a bundle only if it would also leave a gap in the cache, by the signed frame counts.

**Cost.** Computed: one comparison of frame counts for each incomplete bundle.

**Tests.** `crates/relay/tests/node/sources.rs`.
