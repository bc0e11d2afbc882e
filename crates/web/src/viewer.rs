//! The viewer.

use blindrelay_client_core::audience::AskError;
use blindrelay_client_core::{TrustHolder, ViewerConfig, ViewerEvent, ViewerNode};
use blindrelay_proto::{Entropy, Incarnation, Reachable, Trust, UnixTime};
use wasm_bindgen::prelude::*;

use crate::access::{read_access, read_manifest};
use crate::driver::{Driver, export_tunnel_methods};
use crate::event::Event;
use crate::media::MediaConverter;

/// One viewer. After any other call, call [`advance`](Self::advance) and then drain [`poll_event`](Self::poll_event).
#[wasm_bindgen]
pub struct Viewer {
    node: ViewerNode,
    /// The site's manifest, until a relay has supplied one. Before that it must not displace the ticket's relays, which
    /// may be newer.
    site_trust: Option<Trust>,
    driver: Driver,
    converter: MediaConverter,
    reported_renditions: Vec<u8>,
    reported_incarnation: Option<Incarnation>,
}

export_tunnel_methods!(Viewer);

#[wasm_bindgen]
impl Viewer {
    /// Starts a viewer from the text of a ticket and that of the site's manifest. Throws the name of a state if they
    /// are unusable. It prefers the relays of `zone`.
    #[wasm_bindgen(constructor)]
    pub fn new(
        ticket_text: &str,
        manifest_text: &str,
        has_web_transport: bool,
        zone: Option<String>,
    ) -> Result<Self, String> {
        let now = UnixTime((js_sys::Date::now() / 1000.0) as u64);
        let (access, site_trust) = read_access(ticket_text, manifest_text, now)?;
        let mut driver = Driver::new(&access.bootstrap, has_web_transport);
        driver.enable_standby_tunnels();
        let config = ViewerConfig { access, trust: None, zone, last_position: None };
        let mut node = ViewerNode::new(config, driver.get_now(), Entropy::from_system());
        node.require_gateways();
        node.report_successor_captions();
        node.predict_distributor(&site_trust);
        Ok(Self {
            node,
            site_trust: Some(site_trust),
            driver,
            converter: MediaConverter::default(),
            reported_renditions: Vec::new(),
            reported_incarnation: None,
        })
    }

    /// Returns whether a relay has supplied a manifest. Until then the viewer has no session, and can be replaced.
    #[wasm_bindgen(js_name = hasManifest)]
    pub fn has_manifest(&self) -> bool {
        self.node.trust().manifest().is_some()
    }

    /// Adopts the site's manifest if it is the organization's, and newer than the viewer's.
    #[wasm_bindgen(js_name = mergeManifest)]
    pub fn merge_manifest(&mut self, manifest_text: &str) {
        let organization = self.node.trust().organization();
        self.site_trust = read_manifest(manifest_text).filter(|trust| trust.organization() == organization);
    }

    /// Returns whether the gateway at `url` is in the viewer's zone, in which the viewer reaches no relay.
    #[wasm_bindgen(js_name = isReturnTarget)]
    pub fn is_return_target(&self, url: &str) -> bool {
        let mut relays = self.node.trust().iterate_viewer_relays();
        relays.any(|relay| {
            relay.list_gateways().any(|gateway| gateway.url == url)
                && self.node.is_return_target(relay.contact().address)
        })
    }

    /// Limits the video to `rendition`, or removes the limit. 0 stops the video.
    #[wasm_bindgen(js_name = setMaxRendition)]
    pub fn set_max_rendition(&mut self, rendition: Option<u8>) {
        self.node.set_max_rendition(rendition);
    }

    /// Resumes the video at the next keyframe, which a new decoder then accepts.
    #[wasm_bindgen(js_name = requireKeyframe)]
    pub fn require_keyframe(&mut self) {
        self.converter.require_keyframe();
    }

    /// Sends a question to the publisher, or returns the state that says why not.
    #[wasm_bindgen(js_name = askQuestion)]
    pub fn ask_question(&mut self, text: &str) -> Option<String> {
        let state = match self.node.ask_question(self.driver.get_now(), text).err()? {
            AskError::Text(_) => "invalid",
            AskError::Closed => "closed",
            AskError::Muted => "muted",
            _ => "too-frequent",
        };
        Some(state.to_owned())
    }

    /// Ends the session, which frees one of the ticket's devices.
    pub fn leave(&mut self) {
        self.node.leave(self.driver.get_now());
    }

    /// Runs the timers, and returns the milliseconds until they are next due.
    pub fn advance(&mut self) -> Option<f64> {
        let timeout_ms = self.driver.advance(&mut self.node);
        let Some(trust) = self.site_trust.take_if(|_| self.node.trust().manifest().is_some()) else {
            return timeout_ms;
        };
        self.node.merge_trust(&trust);
        self.driver.advance(&mut self.node)
    }

    /// Returns the next event, or `undefined`. `player/src/messages.d.ts` declares the events.
    #[wasm_bindgen(js_name = pollEvent)]
    pub fn poll_event(&mut self) -> Result<JsValue, JsValue> {
        Ok(serde_wasm_bindgen::to_value(&self.take_event())?)
    }
}

impl Viewer {
    fn take_event(&mut self) -> Option<Event> {
        if let Some(event) = self.driver.take_event() {
            return Some(event);
        }
        let incarnation = self.node.receiver_mut().get_incarnation();
        if std::mem::replace(&mut self.reported_incarnation, incarnation) != incarnation {
            return Some(Event::Incarnation);
        }
        while let Some(event) = self.node.poll_event() {
            let event = match event {
                ViewerEvent::Frame(frame) => self.converter.convert_frame(frame),
                ViewerEvent::State(state) => Some(state.into()),
                ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => {
                    Some(Event::Gap { frame_count: frame_count as f64 })
                }
                ViewerEvent::RelayChanged { address } => Some(Event::Relay { address: address.to_string() }),
                ViewerEvent::Info(info) => Some(info.into()),
                ViewerEvent::Caption(caption) => Some(caption.into()),
                ViewerEvent::Question(state) => Some(Event::Question { state: state.into() }),
                _ => None,
            };
            if event.is_some() {
                return event;
            }
        }
        if let Some(event) = self.converter.take_tracks_event() {
            return Some(event);
        }
        // The bitrates change with every bundle, so only a change of the list is reported.
        let numbers = self.node.renditions().iter().map(|rendition| rendition.number);
        if numbers.clone().eq(self.reported_renditions.iter().copied()) {
            return None;
        }
        self.reported_renditions = numbers.collect();
        Some(Event::Renditions { numbers: self.reported_renditions.clone() })
    }
}
