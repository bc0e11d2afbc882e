//! `publish`, `watch` and `call`: a client of the SDK between a source and a sink of frames.

mod answer;
mod audience;
pub(crate) mod call;
mod call_lines;
pub(crate) mod carrier;
mod chat;
mod distributor_warnings;
mod endpoint;
pub mod framing;
mod line_input;
pub(crate) mod publish;
mod publisher_metrics;
mod session;
mod short_link;
mod sink;
mod source;
mod totals;
mod transport_stream;
pub(crate) mod watch;

/// The help text on inputs and outputs.
pub const MEDIA_HELP: &str = "\
MPEG-TS, as OBS and ffmpeg send it, is detected on both inputs, and receivers write it as MPEG-TS again. Its video
streams are renditions, lowest first. Any other UDP datagram is one data frame. Other frames on standard input and
output have a 4-byte big-endian prefix: one byte for the kind (0 data, 1 audio, 2 video, 3 video keyframe) and
three for the length, at most 1 MiB.
Live input is dropped while a broadcast is paused and outside a call, and a link that is too slow drops its audio
and video or, in a broadcast, makes a pipe wait. A file waits, and the exit code is 0 only if all of it is confirmed.
Viewers cannot slow a publisher, so pace its input like a live source.";
