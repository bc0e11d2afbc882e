//! What connects any client's state machine to the tunnels and the clocks of a browser.

use blindrelay_client_core::TrustHolder;
use blindrelay_client_core::tunnel::{Carrier, TunnelId, TunnelRouter};
use blindrelay_proto::time::find_earliest;
use blindrelay_proto::{Bootstrap, Entropy, Node, Now, Outbox};
use wasm_bindgen::prelude::*;

use crate::clock::Clock;
use crate::event::Event;

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_performance_ms() -> f64;
}

/// Reads the clocks of the browser through `clock`.
pub fn read_clock(clock: &mut Clock) -> Now {
    clock.convert_readings(read_performance_ms(), js_sys::Date::now())
}

pub struct Driver {
    router: TunnelRouter,
    clock: Clock,
    outbox: Outbox,
    reported_carrier: Option<Carrier>,
}

impl Driver {
    pub fn new(bootstrap: &Bootstrap, has_web_transport: bool) -> Self {
        let carrier = if has_web_transport { Carrier::WebTransport } else { Carrier::WebSocket };
        let router = TunnelRouter::new(carrier, bootstrap, Entropy::from_system());
        Self { router, clock: Clock::default(), outbox: Outbox::default(), reported_carrier: None }
    }

    pub fn enable_standby_tunnels(&mut self) {
        self.router.enable_standby_tunnels();
    }

    pub fn start_session_check(&mut self) {
        self.router.start_session_check();
    }

    pub fn is_session_check_pending(&self) -> bool {
        self.router.is_session_check_pending()
    }

    pub fn probe_tunnels(&mut self) {
        self.router.probe_open_tunnels();
    }

    pub fn get_now(&mut self) -> Now {
        read_clock(&mut self.clock)
    }

    pub fn handle_opened(&mut self, tunnel: u32) {
        self.router.handle_opened(read_clock(&mut self.clock).instant, TunnelId(tunnel));
    }

    pub fn handle_closed(&mut self, tunnel: u32) {
        self.router.handle_closed(read_clock(&mut self.clock).instant, TunnelId(tunnel));
    }

    pub fn handle_message(&mut self, node: &mut impl Node, tunnel: u32, message: &[u8]) {
        let now = self.get_now();
        self.router.handle_message(now.instant, TunnelId(tunnel), message, |source, datagram| {
            node.handle_datagram(now, source, datagram);
        });
    }

    /// Runs the timers, and returns the milliseconds until they are next due.
    pub fn advance(&mut self, node: &mut (impl Node + TrustHolder)) -> Option<f64> {
        let now = self.get_now();
        node.advance(now, &mut self.outbox);
        self.router.update_directory(node.trust());
        self.router.route_outbox(now.instant, &mut self.outbox);
        self.outbox.clear();
        let timeout = find_earliest([node.poll_timeout(), self.router.poll_timeout()])?;
        Some((timeout - now.instant).as_secs_f64() * 1000.0)
    }

    /// Returns the next action on a tunnel, or a change of the carrier.
    pub fn take_event(&mut self) -> Option<Event> {
        self.router.poll_action().map(Event::from).or_else(|| {
            let carrier = self.router.carrier();
            (self.reported_carrier.replace(carrier) != Some(carrier)).then(|| Event::Carrier { name: carrier.into() })
        })
    }
}

/// Exports the methods of `Client` in `player/src/driver.js` for a `$client` with the fields `driver` and `node`.
macro_rules! export_tunnel_methods {
    ($client:ident) => {
        #[wasm_bindgen]
        impl $client {
            /// Reports that `tunnel` has connected.
            #[wasm_bindgen(js_name = handleOpened)]
            pub fn handle_opened(&mut self, tunnel: u32) {
                self.driver.handle_opened(tunnel);
            }

            /// Reports that `tunnel` has failed or closed.
            #[wasm_bindgen(js_name = handleClosed)]
            pub fn handle_closed(&mut self, tunnel: u32) {
                self.driver.handle_closed(tunnel);
            }

            /// Starts to check whether a gateway still has one of the open tunnels.
            #[wasm_bindgen(js_name = startSessionCheck)]
            pub fn start_session_check(&mut self) {
                self.driver.start_session_check();
            }

            /// Returns whether no gateway has answered that check.
            #[wasm_bindgen(js_name = isSessionCheckPending)]
            pub fn is_session_check_pending(&self) -> bool {
                self.driver.is_session_check_pending()
            }

            /// Asks the gateway of each open tunnel for that answer, without running the client.
            #[wasm_bindgen(js_name = probeTunnels)]
            pub fn probe_tunnels(&mut self) {
                self.driver.probe_tunnels();
            }

            /// Processes a WebTransport datagram or a WebSocket message of `tunnel`.
            #[wasm_bindgen(js_name = handleMessage)]
            pub fn handle_message(&mut self, tunnel: u32, message: &[u8]) {
                self.driver.handle_message(&mut self.node, tunnel, message);
            }
        }
    };
}
pub(crate) use export_tunnel_methods;
