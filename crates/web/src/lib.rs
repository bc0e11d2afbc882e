//! The viewer for browsers. The scripts in `player/` supply its connections, and decode and present its frames.
//!
//! The protocol is that of every other viewer: [`ViewerNode`] behind a
//! [`TunnelRouter`].

mod access;
mod clock;
mod event;
mod media;

use blindrelay_client_core::tunnel::{Carrier, TunnelId, TunnelRouter};
use blindrelay_client_core::{TrustHolder, ViewerConfig, ViewerEvent, ViewerNode};
use blindrelay_mpegts::Program;
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Entropy, Node, Now, Outbox, Trust};
use wasm_bindgen::prelude::*;

use self::access::{read_access, read_manifest};
use self::clock::Clock;
use self::event::Event;
use self::media::{MediaConverter, read_program};
#[doc(hidden)]
pub use self::media::{read_audio_config, read_video_codec};

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_performance_ms() -> f64;
}

/// One viewer. After any other call, call [`advance`](Self::advance) and then drain [`poll_event`](Self::poll_event).
#[wasm_bindgen]
pub struct Viewer {
    node: ViewerNode,
    /// The site's manifest, until a relay has supplied one. Before that it must not displace the ticket's relays, which
    /// may be newer.
    site_trust: Option<Trust>,
    router: TunnelRouter,
    clock: Clock,
    outbox: Outbox,
    converter: MediaConverter,
    reported_carrier: Option<Carrier>,
    reported_renditions: Vec<u8>,
    program: Option<Program>,
    reported_program: Option<Program>,
}

#[wasm_bindgen]
impl Viewer {
    /// Starts a viewer from the text of a ticket and that of the site's manifest. Throws the name of a state if they
    /// are unusable.
    #[wasm_bindgen(constructor)]
    pub fn new(ticket_text: &str, manifest_text: &str, has_web_transport: bool) -> Result<Self, String> {
        let (access, site_trust) = read_access(ticket_text, manifest_text)?;
        let mut clock = Clock::default();
        let now = read_clock(&mut clock);
        let mut entropy = Entropy::from_system();
        let carrier = if has_web_transport { Carrier::WebTransport } else { Carrier::WebSocket };
        let router = TunnelRouter::new(carrier, &access.bootstrap, entropy.fork());
        let config = ViewerConfig { access, trust: None, zone: None, last_position: None };
        let mut node = ViewerNode::new(config, now, entropy);
        node.require_gateways();
        Ok(Self {
            node,
            site_trust: Some(site_trust),
            router,
            clock,
            outbox: Outbox::default(),
            converter: MediaConverter::default(),
            reported_carrier: None,
            reported_renditions: Vec::new(),
            program: None,
            reported_program: None,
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

    /// Reports that `tunnel` has connected.
    #[wasm_bindgen(js_name = handleOpened)]
    pub fn handle_opened(&mut self, tunnel: u32) {
        self.router.handle_opened(read_clock(&mut self.clock).instant, TunnelId(tunnel));
    }

    /// Reports that `tunnel` has failed or closed.
    #[wasm_bindgen(js_name = handleClosed)]
    pub fn handle_closed(&mut self, tunnel: u32) {
        self.router.handle_closed(read_clock(&mut self.clock).instant, TunnelId(tunnel));
    }

    /// Processes a WebTransport datagram or a WebSocket message of `tunnel`.
    #[wasm_bindgen(js_name = handleMessage)]
    pub fn handle_message(&mut self, tunnel: u32, message: &[u8]) {
        let now = read_clock(&mut self.clock);
        self.router.handle_message(now.instant, TunnelId(tunnel), message, |source, datagram| {
            self.node.handle_datagram(now, source, datagram);
        });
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

    /// Ends the session, which frees one of the ticket's devices.
    pub fn leave(&mut self) {
        self.node.leave(read_clock(&mut self.clock));
    }

    /// Runs the timers, and returns the milliseconds until they are next due.
    pub fn advance(&mut self) -> Option<f64> {
        let now = read_clock(&mut self.clock);
        self.node.advance(now, &mut self.outbox);
        if let Some(trust) = self.site_trust.take_if(|_| self.node.trust().manifest().is_some()) {
            self.node.merge_trust(&trust);
            self.node.advance(now, &mut self.outbox);
        }
        self.router.update_directory(self.node.trust());
        self.router.route_outbox(now.instant, &mut self.outbox);
        self.outbox.clear();
        let timeout = find_earliest([self.node.poll_timeout(), self.router.poll_timeout()])?;
        Some((timeout - now.instant).as_secs_f64() * 1000.0)
    }

    /// Returns the next event, or `undefined`. `player/src/messages.d.ts` declares the events.
    #[wasm_bindgen(js_name = pollEvent)]
    pub fn poll_event(&mut self) -> Result<JsValue, JsValue> {
        Ok(serde_wasm_bindgen::to_value(&self.take_event())?)
    }
}

impl Viewer {
    fn take_event(&mut self) -> Option<Event> {
        if let Some(action) = self.router.poll_action() {
            return Some(action.into());
        }
        while let Some(event) = self.node.poll_event() {
            let event = match event {
                ViewerEvent::Frame(frame) => {
                    self.program = read_program(&frame).or(self.program);
                    self.converter.convert_frame(frame)
                }
                ViewerEvent::State(state) => Some(state.into()),
                ViewerEvent::Gap { frame_count } | ViewerEvent::VideoGap { frame_count } => {
                    Some(Event::Gap { frame_count: frame_count as f64 })
                }
                ViewerEvent::RelayChanged { address } => Some(Event::Relay { address: address.to_string() }),
                _ => None,
            };
            if event.is_some() {
                return event;
            }
        }
        if let Some(program) = self.program
            && self.reported_program.replace(program) != Some(program)
        {
            return Some(Event::Tracks { has_audio: program.audio.is_some(), has_video: program.video.is_some() });
        }
        let carrier = self.router.carrier();
        if self.reported_carrier.replace(carrier) != Some(carrier) {
            return Some(Event::Carrier { name: carrier.into() });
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

fn read_clock(clock: &mut Clock) -> Now {
    clock.convert_readings(read_performance_ms(), js_sys::Date::now())
}
