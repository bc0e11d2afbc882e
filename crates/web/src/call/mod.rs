//! Either party of a call.

mod event;
mod receipts;

use blindrelay_client_core::chat::{AirMessage, Chat, ItemId, is_chat_frame};
use blindrelay_client_core::{CallEnd, CallEvent, CallNode, CallState, RelayBudget, TrustHolder};
use blindrelay_proto::{Bootstrap, Now};
use wasm_bindgen::prelude::*;

use self::event::PartyEvent;
pub use self::event::get_refusal_name;
use self::receipts::Receipts;
use crate::access::read_manifest;
use crate::driver::{Driver, export_tunnel_methods};
use crate::event::Event;
use crate::media::MediaConverter;
use crate::packer::FramePacker;

/// A source, or a reporter's line. After any other call, call [`advance`](Self::advance) and then drain
/// [`poll_event`](Self::poll_event).
#[wasm_bindgen]
pub struct CallParty {
    pub(crate) node: CallNode,
    driver: Driver,
    converter: MediaConverter,
    packer: FramePacker,
    chat: Chat,
    receipts: Receipts,
    /// Whether a call has come in, and is neither accepted nor over.
    is_unanswered: bool,
}

export_tunnel_methods!(CallParty);

#[wasm_bindgen]
impl CallParty {
    /// Adopts the site's manifest if it is the organization's, and newer than the party's.
    #[wasm_bindgen(js_name = mergeManifest)]
    pub fn merge_manifest(&mut self, manifest_text: &str) {
        let organization = *self.node.trust().organization();
        if let Some(trust) = read_manifest(manifest_text).filter(|trust| *trust.organization() == organization) {
            self.node.merge_trust(&trust);
        }
    }

    /// Connects the call that rings at a reporter.
    #[wasm_bindgen(js_name = acceptCall)]
    pub fn accept_call(&mut self) {
        self.node.accept_call(self.driver.get_now());
    }

    /// Ends or declines the call. A reporter goes on listening.
    #[wasm_bindgen(js_name = hangUp)]
    pub fn hang_up(&mut self) {
        self.node.hang_up(self.driver.get_now());
    }

    /// Hangs up, and then closes the links. An unanswered caller is not declined, and so keeps dialing.
    pub fn stop(&mut self) {
        if self.is_unanswered { self.node.abort(CallEnd::Stopped) } else { self.node.stop(self.driver.get_now()) }
    }

    /// Sends a packet of mono Opus. Without a connected call it is dropped.
    #[wasm_bindgen(js_name = sendAudio)]
    pub fn send_audio(&mut self, timestamp_us: f64, packet: Vec<u8>) {
        let _ = self.node.send_frame(self.driver.get_now(), self.packer.pack_audio(timestamp_us, packet));
    }

    /// Pads later audio packets to `length` bytes, which is what the encoder makes from now on.
    #[wasm_bindgen(js_name = setAudioLength)]
    pub fn set_audio_length(&mut self, length: usize) {
        self.node.session_mut().set_max_audio_length(length);
    }

    /// Lets the other party send VP8 on request.
    #[wasm_bindgen(js_name = acceptVp8)]
    pub fn accept_vp8(&mut self) {
        self.chat.accepts_vp8 = true;
    }

    /// Returns whether the other party has permitted VP8, and asks it if this call has not.
    #[wasm_bindgen(js_name = requestVp8)]
    pub fn request_vp8(&mut self) -> bool {
        self.chat.request_vp8()
    }

    /// Sends an H.264 or VP8 picture, and returns whether the call has taken it.
    #[wasm_bindgen(js_name = sendPicture)]
    pub fn send_picture(&mut self, timestamp_us: f64, is_keyframe: bool, picture: Vec<u8>, is_vp8: bool) -> bool {
        self.packer.is_vp8 = is_vp8;
        self.node
            .send_frame(self.driver.get_now(), self.packer.pack_picture(timestamp_us, is_keyframe, picture))
            .is_ok()
    }

    /// Tells the other party with each later frame whether there is video.
    #[wasm_bindgen(js_name = setHasVideo)]
    pub fn set_has_video(&mut self, has_video: bool) {
        self.packer.has_video = has_video;
    }

    /// Returns how long the link needs for the frames that it has not sent.
    #[wasm_bindgen(js_name = getBacklogMs)]
    pub fn get_backlog_ms(&mut self) -> f64 {
        self.node.get_backlog(self.driver.get_now().instant).as_secs_f64() * 1000.0
    }

    /// Asks the other party for a keyframe, and resumes its video there.
    #[wasm_bindgen(js_name = requireKeyframe)]
    pub fn require_keyframe(&mut self) {
        self.converter.require_keyframe();
        self.node.request_keyframe(self.driver.get_now());
    }

    /// Tells a studio's guest whether it is on air.
    #[wasm_bindgen(js_name = sendAirState)]
    pub fn send_air_state(&mut self, request: u32, is_on_air: bool) {
        self.chat.send_air_message(AirMessage::State { request, is_on_air });
    }

    /// Lets the studio that has sent `request` broadcast the frames from `start_timestamp_us` on.
    #[wasm_bindgen(js_name = confirmOnAir)]
    pub fn confirm_on_air(&mut self, request: u32, start_timestamp_us: f64) {
        self.chat.send_air_message(AirMessage::Confirmation { request, start_time_us: start_timestamp_us as u64 });
    }

    /// Queues `text` and returns its identifier. Throws the reason if it is refused.
    #[wasm_bindgen(js_name = sendText)]
    pub fn send_text(&mut self, text: String) -> Result<u32, String> {
        self.chat.send_text(text).map(|id| id.0).map_err(|error| error.to_string())
    }

    /// Offers a file and returns its identifier. Throws the reason if it is refused.
    #[wasm_bindgen(js_name = offerFile)]
    pub fn offer_file(&mut self, name: &str, length: f64) -> Result<u32, String> {
        self.chat.offer_file(name, length as u64).map(|id| id.0).map_err(|error| error.to_string())
    }

    /// Accepts an offered file.
    #[wasm_bindgen(js_name = acceptFile)]
    pub fn accept_file(&mut self, id: u32) {
        self.chat.accept_file(ItemId(id));
    }

    /// Tells the sender that the page shows a text.
    #[wasm_bindgen(js_name = confirmText)]
    pub fn confirm_text(&mut self, id: u32) {
        self.chat.confirm_text(ItemId(id));
    }

    /// Tells the sender that the page holds a verified file.
    #[wasm_bindgen(js_name = confirmFile)]
    pub fn confirm_file(&mut self, id: u32) {
        self.chat.confirm_file(ItemId(id));
    }

    /// Gives up a file that the browser cannot read or store.
    #[wasm_bindgen(js_name = abortFile)]
    pub fn abort_file(&mut self, id: u32) {
        self.chat.abort_file(ItemId(id));
    }

    /// Declines or withdraws a file.
    #[wasm_bindgen(js_name = cancelFile)]
    pub fn cancel_file(&mut self, id: u32) {
        self.chat.cancel_file(ItemId(id));
    }

    /// Returns the identifier, the start and the end of the bytes that `writeFile` can take now, or nothing.
    #[wasm_bindgen(js_name = getFileRequest)]
    pub fn get_file_request(&self) -> Vec<f64> {
        let request = self.chat.get_file_request();
        request.map_or_else(Vec::new, |(id, range)| vec![id.0.into(), range.start as f64, range.end as f64])
    }

    /// Queues the requested `bytes` of a file.
    #[wasm_bindgen(js_name = writeFile)]
    pub fn write_file(&mut self, id: u32, bytes: Vec<u8>) {
        self.chat.write_file(ItemId(id), bytes.into());
    }

    /// Runs the timers, and returns the milliseconds until they are next due.
    pub fn advance(&mut self) -> Option<f64> {
        while let Some((transfer, frame)) = self.chat.peek_frame()
            && self.node.send_reliable_frame(self.driver.get_now(), transfer, frame).is_ok()
        {
            self.chat.pop_frame();
        }
        self.driver.advance(&mut self.node)
    }

    /// Returns the next event, or `undefined`.
    #[wasm_bindgen(js_name = pollEvent)]
    pub fn poll_event(&mut self) -> Result<JsValue, JsValue> {
        loop {
            if let Some(event) = self.driver.take_event().or_else(|| self.converter.take_tracks_event()) {
                return convert_event(&event);
            }
            if let Some(event) = self.chat.poll_event() {
                return convert_event(&PartyEvent::from(event));
            }
            if let Some(message) = self.chat.take_air_message() {
                return convert_event(&PartyEvent::from(message));
            }
            let Some(event) = self.node.poll_event() else { return Ok(JsValue::UNDEFINED) };
            if let Some(result) = self.handle_event(event) {
                return result;
            }
        }
    }
}

impl CallParty {
    pub(crate) fn new(has_web_transport: bool, create_node: impl FnOnce(Now) -> CallNode) -> Self {
        let mut driver = Driver::new(&Bootstrap::default(), has_web_transport);
        let mut node = create_node(driver.get_now());
        let mut budget = RelayBudget::default();
        budget.ignore_names();
        budget.require_gateways();
        node.set_relay_budget(budget);
        let receipts = Receipts::default();
        node.set_read_counter(receipts.create_read_counter());
        Self {
            node,
            driver,
            converter: MediaConverter::default(),
            packer: FramePacker::default(),
            chat: Chat::default(),
            receipts,
            is_unanswered: false,
        }
    }

    fn end_call(&mut self) {
        self.chat.end_call();
        self.packer.is_vp8 = false;
        self.converter = MediaConverter::default();
    }

    fn handle_event(&mut self, event: CallEvent) -> Option<Result<JsValue, JsValue>> {
        let event = match event {
            CallEvent::Frame(frame) | CallEvent::TransferFrame { frame, .. } => {
                let (now, had_refused) = (self.driver.get_now(), self.receipts.has_refused());
                self.receipts.record_frame(&frame);
                if self.receipts.has_refused() {
                    if !had_refused {
                        self.node.hang_up(now);
                    }
                    return None;
                }
                if is_chat_frame(&frame) {
                    self.chat.handle_frame(&frame);
                    return None;
                }
                return Some(convert_event(&self.converter.convert_frame(frame)?));
            }
            CallEvent::Gap { frame_count } => {
                return Some(convert_event(&Event::Gap { frame_count: frame_count as f64 }));
            }
            CallEvent::RelayChanged { address } => {
                return Some(convert_event(&Event::Relay { address: address.to_string() }));
            }
            CallEvent::State(state) => {
                let is_ended = matches!(state, CallState::Ended(_));
                self.is_unanswered &= !is_ended && !matches!(state, CallState::Connected { .. });
                if is_ended {
                    self.end_call();
                }
                if matches!(state, CallState::Ended(CallEnd::Session(_))) && self.receipts.has_refused() {
                    PartyEvent::CallState { name: "refused-input", is_ended, safety_code: None }
                } else {
                    state.into()
                }
            }
            CallEvent::Redialed { .. } => {
                self.end_call();
                self.receipts.start_call();
                return None;
            }
            CallEvent::Incoming { invite, .. } => {
                self.receipts.start_call();
                self.is_unanswered = true;
                PartyEvent::Incoming { invite: invite.to_string() }
            }
            CallEvent::BusyCaller { invite } => PartyEvent::BusyCaller { invite: invite.to_string() },
            CallEvent::KeyframeRequested => PartyEvent::KeyframeRequest,
            CallEvent::Bitrate { bits_per_second } => PartyEvent::Bitrate { bits_per_second: bits_per_second as f64 },
            CallEvent::AudioBitrate { bits_per_second } => {
                PartyEvent::AudioBitrate { bits_per_second: bits_per_second as f64 }
            }
            _ => return None,
        };
        Some(convert_event(&event))
    }
}

fn convert_event(event: &impl serde::Serialize) -> Result<JsValue, JsValue> {
    Ok(serde_wasm_bindgen::to_value(event)?)
}
