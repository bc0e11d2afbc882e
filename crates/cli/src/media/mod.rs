//! `publish`, `watch` and `call`: a client of the SDK between a source and a sink of frames.

mod answer;
pub(crate) mod call;
pub(crate) mod carrier;
mod endpoint;
pub mod framing;
mod position;
pub(crate) mod publish;
mod publisher_metrics;
mod session;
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
Frames are sent as they arrive, so the input must be paced like a live source. Input is dropped while a
broadcast is paused, and while a listener has no call. A link that is too slow makes standard input wait,
and drops synthetic and UDP frames.";
