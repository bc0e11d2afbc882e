//! An editor's publisher.

mod event;
mod notes;

use std::time::Duration;

use blindrelay_client_core::audience::{BroadcastInfo, Caption};
use blindrelay_client_core::{PublisherConfig, PublisherEvent, PublisherNode, PublisherState, TrustHolder};
use blindrelay_e2ee::OutgoingFrame;
use blindrelay_proto::{Bootstrap, Entropy, Reachable, Role, Signer, SubscriberId, UnixTime, codec};
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

use self::event::{QuestionReport, StatusReport, StudioEvent, get_state_name};
use crate::access::read_manifest;
use crate::credential::open_credential;
use crate::desk::Desk;
use crate::driver::{Driver, export_tunnel_methods};
use crate::packer::FramePacker;

/// Viewers' handshakes share the thread with the media, so a turn runs them for at most this long.
const MAX_JOB_DURATION: Duration = Duration::from_millis(4);

/// Opens a publisher's credential, as the constructor of `Desk` opens a reporter's. Throws the name of a state.
#[wasm_bindgen(js_name = openStudio)]
pub fn open_studio(credential_text: &str, passphrase: &str, manifest_text: &str) -> Result<Desk, String> {
    open_publisher_desk(|| open_credential(credential_text, passphrase), manifest_text)
}

/// Returns the unlocked credential of `studio`. It must never be stored.
#[wasm_bindgen(js_name = exportKey)]
pub fn export_key(studio: &Desk) -> js_sys::Uint8Array {
    Zeroizing::new(codec::encode(&studio.signer)).as_slice().into()
}

/// Like `openStudio`, with a result of `exportKey` instead of the passphrase of the stored `credential_text`.
#[wasm_bindgen(js_name = resumeStudio)]
pub fn resume_studio(credential_text: String, key: Vec<u8>, manifest_text: &str) -> Result<Desk, String> {
    let key = Zeroizing::new(key);
    open_publisher_desk(|| Ok((codec::decode(&key).map_err(|_| "damaged-credential")?, credential_text)), manifest_text)
}

fn open_publisher_desk(
    open_signer: impl FnOnce() -> Result<(Signer, String), &'static str>,
    manifest_text: &str,
) -> Result<Desk, String> {
    let desk = Desk::open(open_signer, manifest_text, |role| matches!(role, Role::Publisher(_)))?;
    let roster = desk.trust.manifest().map_or(&[][..], |manifest| &manifest.roster);
    let gateway_count = roster.iter().filter(|node| node.list_gateways().next().is_some()).count();
    if gateway_count > roster.len() / 2 { Ok(desk) } else { Err("no-roster-gateway".into()) }
}

/// One broadcast. After any other call, call [`advance`](Self::advance) and then drain [`poll_event`](Self::poll_event).
#[wasm_bindgen]
pub struct Publisher {
    node: PublisherNode,
    driver: Driver,
    packer: FramePacker,
    /// The renditions of the picture that `send_picture` sends.
    renditions: Vec<OutgoingFrame>,
}

export_tunnel_methods!(Publisher);

#[wasm_bindgen]
impl Publisher {
    /// Starts a publisher that waits until the previous one has stated its end, unless that is the incarnation `predecessor_number`.
    #[wasm_bindgen(constructor)]
    pub fn new(studio: &Desk, predecessor_number: Option<f64>, has_web_transport: bool) -> Self {
        let mut driver = Driver::new(&Bootstrap::default(), has_web_transport);
        let config = PublisherConfig { signer: studio.signer.clone(), trust: studio.trust.clone(), audit: None };
        let predecessor_number = predecessor_number.map(|number| number as u64);
        let mut node =
            PublisherNode::new_successor(config, predecessor_number, driver.get_now(), Entropy::from_system());
        node.enable_audience_summary();
        Self { node, driver, packer: FramePacker::default(), renditions: Vec::new() }
    }

    /// Adopts the site's manifest if it is the organization's, and newer than the publisher's.
    #[wasm_bindgen(js_name = mergeManifest)]
    pub fn merge_manifest(&mut self, manifest_text: &str) {
        let organization = *self.node.trust().organization();
        if let Some(trust) = read_manifest(manifest_text).filter(|trust| *trust.organization() == organization) {
            self.node.merge_trust(&trust);
        }
    }

    /// Returns whether `url` is the gateway of a relay, and not that of a roster node or a key distributor.
    #[wasm_bindgen(js_name = isUplink)]
    pub fn is_uplink(&self, url: &str) -> bool {
        let relays = self.node.trust().manifest().map_or(&[][..], |manifest| &manifest.relays);
        relays.iter().flat_map(Reachable::list_gateways).any(|gateway| gateway.url == url)
    }

    /// Returns the URLs of the roster's gateways.
    #[wasm_bindgen(js_name = listRosterUrls)]
    pub fn list_roster_urls(&self) -> Vec<String> {
        let nodes = self.node.trust().manifest().map_or(&[][..], |manifest| &manifest.roster);
        nodes.iter().flat_map(Reachable::list_gateways).map(|gateway| gateway.url.clone()).collect()
    }

    /// Replaces the channel's running publisher.
    #[wasm_bindgen(js_name = takeOver)]
    pub fn take_over(&mut self) {
        self.node.replace_current_publisher();
    }

    /// Tells the viewers and the roster that the broadcast has ended, and then closes the links.
    pub fn stop(&mut self) {
        self.node.stop_with_roster_receipt(self.driver.get_now());
    }

    /// Tells the viewers with each later frame whether there is video.
    #[wasm_bindgen(js_name = setHasVideo)]
    pub fn set_has_video(&mut self, has_video: bool) {
        self.packer.has_video = has_video;
    }

    /// Sends a packet of mono Opus. During a pause it is dropped.
    #[wasm_bindgen(js_name = sendAudio)]
    pub fn send_audio(&mut self, timestamp_us: f64, packet: Vec<u8>) {
        let _ = self.node.send_frame(self.driver.get_now(), self.packer.pack_audio(timestamp_us, packet));
    }

    /// Adds an H.264 encoding of the next picture.
    #[wasm_bindgen(js_name = addRendition)]
    pub fn add_rendition(&mut self, rendition: u8, timestamp_us: f64, is_keyframe: bool, picture: Vec<u8>) {
        self.renditions.push(self.packer.pack_rendition(rendition, timestamp_us, is_keyframe, picture));
    }

    /// Sends the added renditions. During a pause they are dropped, and its end requests a keyframe.
    #[wasm_bindgen(js_name = sendPicture)]
    pub fn send_picture(&mut self) {
        let _ = self.node.send_renditions(self.driver.get_now(), std::mem::take(&mut self.renditions));
    }

    /// Tells the viewers of `rendition` to take another.
    #[wasm_bindgen(js_name = stopRendition)]
    pub fn stop_rendition(&mut self, rendition: u8) {
        self.node.stop_rendition(rendition);
    }

    /// Sets what all viewers are told. Throws the reason if a text is refused.
    #[wasm_bindgen(js_name = setInfo)]
    pub fn set_info(
        &mut self,
        title: String,
        start_time_ms: Option<f64>,
        accepts_questions: bool,
        shown_question: Option<String>,
    ) -> Result<(), String> {
        let mut info = BroadcastInfo::default();
        (info.title, info.accepts_questions, info.shown_question) = (title, accepts_questions, shown_question);
        info.start_time = start_time_ms.map(|time_ms| UnixTime((time_ms / 1000.0) as u64));
        self.node.set_info(info).map_err(|error| error.to_string())
    }

    /// Shows `text` from the newest frame on, and returns the ID of its `captionResult` event. Throws the reason if it is refused.
    #[wasm_bindgen(js_name = sendCaption)]
    pub fn send_caption(&mut self, text: String, duration_ms: u32) -> Result<f64, String> {
        let caption = Caption::new(text, Duration::from_millis(duration_ms.into()));
        self.node.send_caption(self.driver.get_now(), caption).map(|id| id as f64).map_err(|error| error.to_string())
    }

    /// Returns the unread questions, oldest first.
    #[wasm_bindgen(js_name = listQuestions)]
    pub fn list_questions(&self) -> Result<JsValue, JsValue> {
        let reports = (self.node.list_questions())
            .map(|question| QuestionReport { asker: question.asker.0, text: question.text.clone() });
        Ok(serde_wasm_bindgen::to_value(&Vec::from_iter(reports))?)
    }

    /// Tells `asker` that its question is received. Call it once that is stored.
    #[wasm_bindgen(js_name = confirmQuestion)]
    pub fn confirm_question(&mut self, asker: &[u8], text: &str) {
        if let Ok(asker) = asker.try_into() {
            self.node.confirm_question(SubscriberId(asker), text);
        }
    }

    /// Refuses or accepts the questions of `asker`.
    #[wasm_bindgen(js_name = setMuted)]
    pub fn set_muted(&mut self, asker: &[u8], is_muted: bool) {
        if let Ok(asker) = asker.try_into() {
            self.node.set_muted(SubscriberId(asker), is_muted);
        }
    }

    /// Returns how long the link needs for the frames that it has not sent.
    #[wasm_bindgen(js_name = getBacklogMs)]
    pub fn get_backlog_ms(&mut self) -> f64 {
        self.node.get_backlog(self.driver.get_now().instant).as_secs_f64() * 1000.0
    }

    /// Returns whether no relay has confirmed the result of `stop`.
    #[wasm_bindgen(js_name = hasUnconfirmedEnd)]
    pub fn has_unconfirmed_end(&self) -> bool {
        self.node.get_input_stats().has_unconfirmed_end
    }

    /// Returns whether the roster has not confirmed the result of `stop`.
    #[wasm_bindgen(js_name = hasUnrecordedEnd)]
    pub fn has_unrecorded_end(&self) -> bool {
        self.node.has_unrecorded_end()
    }

    /// Returns the gauges and totals.
    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&mut self) -> Result<JsValue, JsValue> {
        let status = self.node.get_status(self.driver.get_now());
        Ok(serde_wasm_bindgen::to_value(&StatusReport {
            uplink: status.uplink.map(Into::into),
            byte_count: status.input.byte_count as f64,
            audience: status.audience_summary.map(Into::into),
            queued_question_count: status.queued_question_count as f64,
            needs_distributors: status.needs_distributors(),
        })?)
    }

    /// Runs the timers and the viewers' handshakes, and returns the milliseconds until they are next due.
    pub fn advance(&mut self) -> Option<f64> {
        let start = self.driver.get_now().instant;
        while let Some(job) = self.node.poll_job() {
            let (result, now) = (job.run(), self.driver.get_now());
            self.node.handle_job_result(now, result);
            if now.instant >= start + MAX_JOB_DURATION {
                self.driver.advance(&mut self.node);
                return Some(0.0);
            }
        }
        self.driver.advance(&mut self.node)
    }

    /// Returns the next event, or `undefined`.
    #[wasm_bindgen(js_name = pollEvent)]
    pub fn poll_event(&mut self) -> Result<JsValue, JsValue> {
        if let Some(event) = self.driver.take_event() {
            return Ok(serde_wasm_bindgen::to_value(&event)?);
        }
        Ok(serde_wasm_bindgen::to_value(&self.take_event())?)
    }
}

impl Publisher {
    fn take_event(&mut self) -> Option<StudioEvent> {
        loop {
            return Some(match self.node.poll_event()? {
                PublisherEvent::State(state) => self.handle_state(state),
                PublisherEvent::KeyframeRequested => StudioEvent::KeyframeRequest,
                PublisherEvent::QuestionArrived => StudioEvent::Question,
                PublisherEvent::CaptionSent { id } => {
                    StudioEvent::CaptionResult { caption_id: id as f64, is_sent: true }
                }
                PublisherEvent::CaptionExpired { id } => {
                    StudioEvent::CaptionResult { caption_id: id as f64, is_sent: false }
                }
                PublisherEvent::Bitrate { bits_per_second } => {
                    StudioEvent::Bitrate { bits_per_second: bits_per_second as f64 }
                }
                _ => continue,
            });
        }
    }

    fn handle_state(&mut self, state: PublisherState) -> StudioEvent {
        let incarnation = self.node.get_incarnation();
        if incarnation.is_some() {
            // A superseded standby would go live again without the editor's action.
            self.node.take_over();
        }
        StudioEvent::PublisherState {
            name: get_state_name(state),
            is_ended: matches!(state, PublisherState::Ended(_)),
            incarnation_number: incarnation.map(|incarnation| incarnation.number as f64),
        }
    }
}
