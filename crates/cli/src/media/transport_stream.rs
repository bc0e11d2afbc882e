//! The conversion between the SDK's frames and the access units of MPEG-TS.

use blindrelay_client::{Frame, FrameDescription, OutgoingFrame, ReceivedFrame, Track};
use blindrelay_mpegts::{AccessUnit, CodecParameters};

pub fn convert_to_frame(unit: AccessUnit) -> OutgoingFrame {
    let track = if unit.parameters.picture.is_some() { Track::Video } else { Track::Audio };
    let mut frame = OutgoingFrame::from(Frame { track, is_keyframe: unit.is_keyframe, payload: unit.payload });
    frame.description = FrameDescription {
        presentation_time_us: Some(unit.presentation_time_us),
        codec_parameters: unit.parameters.encode(),
    };
    frame.rendition = unit.rendition.max(1);
    frame
}

/// Returns `None` for a frame that did not come from a transport stream.
pub fn convert_to_unit(received: &ReceivedFrame) -> Option<AccessUnit> {
    let ReceivedFrame { frame, description, .. } = received;
    if frame.track == Track::Data {
        return None;
    }
    Some(AccessUnit {
        rendition: received.rendition,
        is_keyframe: frame.is_keyframe,
        presentation_time_us: description.presentation_time_us?,
        parameters: CodecParameters::decode(&description.codec_parameters, frame.track == Track::Video)?,
        payload: frame.payload.clone(),
    })
}
